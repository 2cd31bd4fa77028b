# An old named cut was said to be 1 ms old

Found by a model's independent check of the promises. The code is in fd08bf64 too.

**How it showed.** With wrong wall clocks, 255 of 3,681 answers had too small an `age_ms`. All were at named cuts, and their rows were right (`repro/named_cut_looks_fresh.py`).

**The cause.** The age was the answering node's wall clock less that of the node which named the cut.

**The fix.** It is now at least the time since the node last asked the metadata's leader and was not told of the cut. That goes by the monotonic clock, as its peers correct it.

**The test.** `LateChangesTest.aNamedCutIsAtLeastAsOld…`. It costs nothing that was measured. The age may be too high by the length of a poll, or of a time out of touch.

**What is left.** Wall clocks still count for the time before a node started, and for the time before an earlier cut was named by its id. After a stop of every node nothing else could: two runs that differ only in the length
of the stop, with the wall clocks set to agree, look the same to every node. Where some peer stayed up, a restarted node could ask it. That was not built (`repro/named_cut_looks_fresh.py restart`).
