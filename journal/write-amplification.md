# Write amplification

## The problem

20,000 writes a second on `standard` were to take 2.6 cores with join indices alive, and took 3.6 or more. [Earlier profiles](cheaper-writes.md) were flat, but they were of the first minute after a load.
These two are of e3577a30, three nodes on four busy cores, 30 s each. The second came five minutes after the load, when segments had gathered garbage.

| % of the nodes' CPU | second minute, 20,000 offered, saturated | sixth minute, 10,000 a second |
| --- | ---: | ---: |
| merges, and rewrites of single segments | 9.5 | **25** |
| join indices: building or rewriting slabs | 6.4 | 11 |
| join indices: following | 2 | 8 |
| flushes and commits | 11 | none in the window |
| applying, and of that finding the old row | 13; 4.4 | 10; 3.2 |
| Raft's threads and the network's | 12 | 10 |
| HTTP | 3.3 | 2.1 |

So the largest part is copying rows that did not change. `standard` ends 12,000 rows a second out of 4 million, and a segment was rewritten at 20 to 32% of garbage.
At a share *g* that copies (1 − *g*) / *g* rows for each that it drops: 2.8 at a quarter, and 1 at a half. No faster codec would gain as much as that ratio.

## Garbage that grows fast waits for more

| option | |
| --- | --- |
| always wait for half | A real-size shard takes many hours to get there, and carries the room on disk and in the page cache all that time. |
| by the segment's age | It needs a clock and a record for each segment, and delays the room that one large deletion frees. |
| **by the rows that have ended and that readers may still see** | They are about the last 50 s of endings, so they give the rate with no state. A segment that loses a fiftieth in that time waits for 25 points more, which takes it ten minutes at most. |

Where writes stop, those rows become garbage and the old threshold holds again. It also holds with under 1 GB free. A cut that is held for long counts as such waiting too.
The price is room: such a segment has about a quarter of garbage on average, in place of an eighth, which scans without a join index pass over.

**A wrong first version** counted from the floor that merges go by. That floor stops at the last flush, which can be ten minutes back, so a slow trickle looked fast. `ShardLifeTest` showed it, by waiting for a merge that never came.

## Small flushes

A flush of `standard` has about 1,200 entries, and nearly a third of its time went into codes for texts. Few of its words come three times, so those codes save little, and the segment is merged within minutes.
A flush now leaves a column plain below 64 kB, where it had been 4. Merges code from 4 kB as before, and the format had plain texts already.
The largest sample was that of the shapes: 180 kB of copies of one. Equal neighbours are now kept once, with a count.

That stands in for using a column's vocabulary again, which would have needed a cache of them with its own memory, and a rule for when one has gone stale. Neither change was timed by itself.

## Measured

Eight minutes of 20,000 writes and 10 joins a second, on three nodes and eight cores. Two clusters of each build ran side by side, since a cycle of rewrites is too long for six runs in turn. [The raw lines](../results/write-amplification.txt) have the commands.
The second build also has [the cheaper bulks](quicker-loading.md#one-large-node). No request failed, and no checked answer was wrong.

| | e7b9e7d3 | fea84a9d |
| --- | --- | --- |
| the nodes' cores, of which the joins take about 0.3 | 4.19, 4.36 | 3.82, 3.79 |
| merging threads, CPU-s of the whole run | 327, 336 | 232, 229 |
| flushing threads, which also follow for join indices | 296, 311 | 260, 259 |
| garbage for each write, kB | 40, 41 | 34, 35 |
| p99 of joins, ms | 181, 202 | 128, 134 |
| p99 of bulks, ms | 124, 166 | 89, 89 |

**That is 11% less, and the aim of 2.6 cores is missed.** Merges fell by 30%, where the ratio above had promised more. We suppose that the rest are merges of young segments, which carry every tombstone for eleven minutes, but did not count them.
What is left, by threads: applying with Ratis's own 500 CPU-s, the join indices' upkeep 330, flushes 260, merges 230, the compiler 190 and the network 150.
Each of the first four pays for 480 tiny shards: an entry brings a shard one write, and a flush 1,200. One memtable and one segment for a group is the change that would reach all four.

## Idling, and term checks: not gained

Three idle nodes with join indices took about 0.3 cores, of which no part was over a seventh: control messages, cuts, each replica's upkeep, heartbeats, the walk over the disk, and the shards' tick.
On virtual machines half of that is the kernel's, for about 900 wakes and 450 packets a second on each node. These were weighed by reading, and none was built.

| | would save | why not |
| --- | --- | --- |
| stop Ratis's monitor of pauses, a thread for each replica | 40 wakes a second | It is what makes a leader resign after its own pause. |
| a longer sleep of the thread that applies | 10 wakes a second for each replica | Its 100 ms seem to be what makes up for a lost signal. |
| all replicas' upkeep at one tick | 50 wakes a second | `LeaderWatch` counts on the gap between two looks. |
| ask a bare quorum for its term, as small nodes do | a fifth of an entry's packets | Each check then sets a timer, which is a wake, and a follower that stutters would lengthen writes. |
| put the check on the append | two calls an entry | The check must be answered before the entry is appended, or a write whose sender has given up could pass a later one. |

One beat for each pair of nodes, with the followers' timers driven by it, is what would halve idling. It changes when elections begin, so it needs the fault checks over many seeds.
