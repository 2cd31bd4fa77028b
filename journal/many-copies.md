# Stopping and starting with many shard copies

**The problem.** An outside check found that a node with 700 shard copies never finished stopping in its 15 s, and that with some 600 the
last index took 70 to 90 s to return after a power loss.

All runs here are of three nodes on one overloaded machine, once each, so the times are rough. A slow disk was imitated by
adding 10 ms to every `fsync`.

## Stopping

The last checkpoint committed the shards one after another, each with several syncs, and the node waited for it without limit.
That checkpoint only shortens the next start. It now takes eight copies at a time, and the node closes its copies after 8 s whether or not
it has ended. A copy that is closed halfway keeps its previous checkpoint, as after a crash.

| 700 copies a node, all with uncommitted writes | SIGTERM to exit |
| --- | --- |
| before, fast disk | 8.4 s |
| before, slow disk | cut off at 15 s, still committing |
| after, slow disk | 9.0 s, with its copies closed |

## Starting

With little data and cores to spare, the last index answered 19 s after all nodes were killed and started, or 25 s with the slow disk.
With 600 copies, the slow disk, 85 s of 19,000 writes/s before the kill, and three cores for the three nodes, it took 54 s. Thread dumps
and the files' times showed three things. We did not measure their shares by removing each.

- **Checkpoints fall behind.** The regular round is also one shard after another, and its 22 s of pauses come on top of the syncs. After 85 s, 14
  of a node's 36 groups had had no checkpoint, though one is meant every 30 s. Their whole logs had to be checked and replayed.
- **Opening is bound by the CPU.** Copies open two at a time, with cold code, and each checks its log and its shards' files and starts a Lucene
  writer for every shard. One node was still opening copies about 30 s after its start.
- **The warm-up drill overlaps it.** The drill starts once the open shards hold enough documents, which is early in the opening, and it ran for its full 30 s.
  Its two named threads took under a second of CPU, so it may matter little. The JIT compiler took 9 s, for the drill and the opening together.

The first remedy would be to count a round's syncs against its pauses and overlap them. That
moves the tail of queries under load, so it should be measured on quiet machines first.

## Later: the round keeps time

`Checkpoints` now gives each shard's commit a slot in 25 s of the round, and pauses only for what is left of the slot. A group starts at its own slot whether or not the one before has
ended, up to eight at once, so on a fast disk the commits still come one by one, and on a slow one they overlap. The last checkpoint of a stopping node is the same round without
pauses. A test shows that a commit which hangs does not put off the next group. We did not time the tail of queries with and without this.

## Later still: timed on real machines

Three machines of 2 cores with 3 GB heaps; 12 indices of 50 shards, so 600 replicas a node; bulks as fast as they were taken, about 13,000 documents a second. Then all
three lost power. The time is from their start until the last index answered `count(*)` and took a bulk. The rows were never fewer than those acknowledged.
**Each is one run,** with no ahead-of-time cache.

| | written before | first index | last index |
| --- | --- | --- | --- |
| c8af770 | 1.2 million, in 90 s | 16 s | 57 s |
| with paced checkpoints | 1.2 million, in 87 s | 11 s | 45 s |
| the same, later, one node under a profiler | 3.2 million | 13 s | 67 s |
| with the three changes below | 1.3 million, in 107 s | 14 s | 30 s |

We had blamed cold code, and the compiler did take 20 s of CPU. But the profile showed two more things.

- **The JVM spent 20 of 45 s in handshakes with all its threads.** Closing a mapped file that threads may share needs one, at 9 ms each here. Two thirds of the 2,143 came from
  the threads that open shards: a new Lucene writer opens each segment for its fields and closes it again, and we checksummed it once more for that. It now gets mappings of its own thread.
  Most of the rest came from merges after flushes, which began a second after a shard had opened. The first flush by age now comes after 30 to 60 s.
- **Half of the samples in those threads were at the first touch of a mapped file,** which we take to be a cold disk. So four replicas open at once, or one for each core, where it was half as many.

We did not time the three apart. The time still grows with the number of segments and their size, since every file is checked before its shard serves.
