# Pauses, memory and the cost of writes

The set-up is that of [cold start](cold-start.md), and so is the warning: only neighbouring runs compare, and most options had one
run ([all of them](../results/runtime.txt)). **No collector setting beat the ones we had, and they stay.**

## How much of p99 is the collector?

We laid each join's first 10 ms over the six nodes' pauses, fitting the clocks' offsets by the slow joins, which flatters the overlap
a little. A node pauses for 13 ms every 1.2 s, 1% of the time. But 11% of joins meet some node's pause, and they are 55% of the
slowest hundredth. p99 was 34 ms, and 26 among the other joins. So 8 ms is all that a perfect collector could give. The slow joins
that met no pause were mostly `buyer` and `export`.

A node allocates 300 to 360 MB a second, no one place more than 8% of it, and about 15 MB a second survive. Copying them is two thirds of
a pause. The large survivors are columns and projections, which are flat arrays already; our profile could not weigh the small ones.

## Collectors

| | pauses of one node | p99 once warm, ms | at 1,200 joins/s, p99 |
| --- | --- | --- | --- |
| **G1 as it was**, two runs (one with -Xms3g) | 13 ms every 1.2 s | 26 to 39 by ten seconds; 34 | 48, 96 |
| G1, a young generation of 1.4 GB | 22 ms every 3 s, and failed evacuations | 35 to 38 | 43 |
| G1, a goal of 30 ms | 22 ms every 3 s; 6% of joins meet one | 34 | |
| the same, promoting at once (and the usual inlining) | 20 ms | 38 | |
| the same, merges and commits at low priority, small regions | 21 ms | 42 | |
| G1, a goal of 5 ms | 8 ms every 0.4 s; 25% of joins meet one | 36 | **358** |
| Parallel, 512 MB young | 25 ms every 1.2 s | 40 to 66 | |
| ZGC, two runs | none | 25 to 51; 26 to 35 | **3,152** |

ZGC took a tenth more CPU at 300 joins a second. At 1,200 its threads took 4 cores, allocations stalled and the cluster fell behind.

Not unloading classes cut the pause that ends marking from 11 ms to 1.5. That is one pause in ten, and we feared that dead compiled
code would pile up in a node that runs for months, so we left it.

## Pausing together

If all nodes pause at the same moment, a join meets one node's share of pauses and not six. G1 has no call for a young
collection, but eden can be used up with arrays that are never cleared: 500 MB in 1 ms. Our first try took 16 ms, since arrays
too large for a thread's buffer are cleared after all, and it went by wall clocks, which were up to 90 ms apart. The second went by
the arrival of every tenth or twentieth cut (e3de2d7).

The share of joins that met a pause fell from 15% to 3% with a beat of 2 s, and to 6% with 1 s. For p99, one long run changed mode every ten
seconds, with a young generation of at least 830 MB throughout:

| p99, ms | no beat | every second | every two |
| --- | --- | --- | --- |
| 300 joins/s, 16,000 joins each | 59 | 57 | 52 |
| 700 joins/s, 16,000 each | 94 | 95 | 71 |

Windows of one mode ranged from 34 to 85 ms, so this shows a gain no larger than the noise, on machines that were at their slowest. It
needs a private call of the JDK, and nodes that share a machine would all want its cores at once. We removed it (8d0f5c8). The beat of
two seconds deserves a run on a quiet machine.

## Memory

With a heap of 3 GB, a node had 360 MB of other memory and 260 of mapped segments. The JVM accounts for 250 of the 360: the collector's
tables 105, code 55, classes 65. The rest we put down to memory that was freed and that the C library kept. The other memory grew to
490 to 590 MB when the JVM was told of 24 cores.

- With four arenas and a trim every ten seconds (f872331), the largest node's heap and other memory came to 3,232 to 3,455 MB at the end, against
  3,559 to 3,659, in three pairs of short runs. They also differed in the drill, and a heap is not always full.
- [Checksums for blocks](rotting-files.md) read every file through its lasting mapping, which took the mapped part to 640 MB and the
  node to 4.08 GB. They now use a mapping that is closed at once (c662194), and it is 260 again.
- A projection's text grew by an eighth at a time, in arrays large enough to crowd out the young generation. It grows by half now, and
  its share of allocation fell from 5.3% to 2.6%.

## Writes

Writes alone, for 280 s at f872331 on the machines at their slowest, had a bulk p99 of 60 ms, and the largest node took 3.6 GB. They cost 4.5 to
5.5 cores by the half minute, but **7.4 in the first**, with the compiler and the merges after loading. When the machines were fast, it was 3.0 to 4.1.
The profile is flat: flushing and committing 21%,
applying 15, the log's writer 9, merging 9, keeping projections current 5, sockets 6. We had suspected parsing each document on three
copies, which is about 2%. Committing every 60 s instead of 30 might save a third of a core, and would double what a restart replays. We changed nothing.
