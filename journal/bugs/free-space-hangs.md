# A disk that hung on being asked for its free space stalled a thread that takes writes

Found by a model's test of the fix for [bug 40](40-bad-disk.md).

**Cause.** `WriteGate` asked the disk for each request, on a thread of the network.

**Fix.** `FreeSpace` keeps a reading for 20 ms. The next is taken on another thread, one at a time. Whoever sets it off waits up to 2 ms, and otherwise goes by the last.

**Test.** `FreeSpaceTest`. It was not staged again on a real disk.

**Cost.** On busy cores, the first write after a pause can go by a reading from before the pause.
