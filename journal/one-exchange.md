# One exchange

## The problem

Query work went to other nodes in three ways, and each had its own timers and its own idea of when to give up.

| work | how it survived a failure | looked at its node |
| --- | --- | --- |
| a scan, or a range of one on a relay | `Exchange`: [cursors, hedges and a budget](scan-failover.md) | from 20 ms on |
| a task of a partitioned join | `JoinTaskCall`: two nodes in turn, then the coordinator | every 50 ms |
| a question to a view's owner | `ViewRun`: a watch of its own, then the query runs as usual | every 20 ms |

Only the first ran in the simulation. It kept its state in four booleans and two fields that could be null, and asserted nothing.
It also passed a refusal by an overloaded worker on to the next replica at once, and went round them for 15 s.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| share only the watch on a silent node | leaves three loops that retry, and an export's chunks would still be a second kind of paging |
| make a join task and a view's question into kinds of scan request | they need no fragment cache, relays or overflow, and the worker would have to know about plans and views |
| **one `Exchange` over a `Stage`, which says only where work can run and how to ask** | chosen |

A task is a stage and some cursors. It gives a page and the cursors that remain. `ScanStage` has a split for each group or range.
`RemoteWorkStage` has one split and a list of nodes: an export's chunks are its pages, and whatever is left unread at the end is run by the sender.
A join that cannot be resumed, and a view's question, have one cursor that is either done or not. What differs among them is three limits, and whether a task can be overdue.

The exchange has seven states, listed with their transitions. After each event it asserts that no shard is in two splits, and that every open
attempt began at its splits' present cursors. That is the whole of "each row once". It also asserts that no cursor goes back.

**This is not less code.** The join's and the view's loops went, and two interfaces and their documentation came. The gain is that one set of rules is tested and holds for all.

## Refusals

A retry after a refusal is paid from the budget that hedges use, and that budget is now earned by answers and not by requests. Where all refuse nothing is earned,
so each node may also be tried once in 100 ms for free. Work that has waited 2 s for the budget fails as overloaded. A hedge for a task that is only overdue goes
to no node that has a queue of its own.

`OverloadTest` (`-Dcutline.measure=true`) has 32 simulated workers of one core and 8 coordinators, with no admission in front, for 5 s. Here a worker refuses what would wait over 50 ms.

| clients | answered, before | requests, before | of which refused | answered, now | requests, now | of which refused | scans that failed, now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 1,584 | 18,638 | 0 | 1,528 | 18,161 | 0 | 0 |
| 32 | 1,505 | 43,594 | 24,927 | 1,977 | 25,942 | 3,082 | 0 |
| 128 | 1,402 | 97,729 | 79,510 | 1,927 | 27,498 | 4,594 | 53 |
| 512 | 1,548 | 290,151 | 270,124 | 1,554 | 43,615 | 16,318 | 1,089 |

Before, no scan failed: they all kept trying. [The counts of probes and hedges](peer-health.md) are apart.

## Choosing replicas

The choice is the same. It now keeps one object for each candidate in place of three maps of boxed numbers, and reads the clock once. In a loop on a busy machine, the best of eight rounds, in CPU time:

| nodes, groups | before | now |
| --- | --- | --- |
| 6, 6 | 1.9 µs | 1.1 µs |
| 64, 64 | 17.5 µs | 9.7 µs |
| 1,000, 480, with no relays | 206 µs | 99 µs |

That is too little to be the 7% of a small node's CPU that a profile once showed. Code that was not yet compiled, or a new choice for each hedge, may explain that. We did not profile it again.
Remembering a choice between scans was not built, since it would hold on to a node for a while after it turns suspect.

## The tail under faults

Simulated: six nodes, 300 scans a second of 2 ms, through a fault of 5 s and the 5 s after it, on ten seeds. Times are in ms.

| fault | p99, before | now | p99.9, before | now |
| --- | --- | --- | --- | --- |
| none | 8.3 | 8.0 | 12.1 | 13.1 |
| kill | 8.3 | 8.3 | 13.2 | 14.1 |
| pause | 8.5 | 8.6 | 20.8 | 20.9 |
| 300 ms slow | 8.6 | 8.8 | 21.0 | 21.0 |
| partition | 8.8 | 8.6 | 19.4 | 21.0 |

On real processes: `small` on six nodes that share one virtual machine of 8 cores with the generator, at 150 joins and 2,000 writes a second, with each fault for 10 s. Six pairs of runs of 7e7cd2e and de6ad87
alternated on three machines. These are the median and the range of p99, in ms. No query to a sound node failed, and the 2,000 or so answers that were checked in each run were right.

| | before | now |
| --- | --- | --- |
| the 10 s before any fault | 16 (14 to 121) | 22 (12 to 33) |
| around the kill | 27 (20 to 96) | 34 (20 to 59) |
| around the pause | 29 (18 to 102) | 27 (20 to 54) |
| around the slow node | 18 (15 to 40) | 20 (12 to 78) |
| around the partition | 17 (14 to 31) | 17 (12 to 60) |
| the whole run | 23 (20 to 71) | 25 (19 to 59) |

Each version was the better one around the kill in three pairs. Runs this noisy would hide a change of a quarter.

## Stragglers

We ran the fault check with every join partitioned (`-Dcutline.task_rows=10`) and one node's link narrowed to 3 Mbit/s. That node answers probes promptly, so it kept getting tasks, and
every join waited for it until admission refused others. The old code did the same.

Now, once half of a join's tasks have answered, one that has taken five times as long, and 400 ms, is overdue, and is hedged on the budget like a scan. If the hedge wins, that node is the second choice for 5 s.
A task that is merely much larger than the others is thus run twice. An export's later chunks were not hedged until [bug 222](bugs/222-export-waits-for-a-narrow-link.md). One run each, with seed 304:

| | queries refused | slowest join |
| --- | --- | --- |
| 7e7cd2e, before the one exchange | 567 | 25 s |
| 79c33f1 | 221 | 13 s |
| with stragglers hedged | 0 | 1.2 s |

## A last probe

Seed 3840 of `ExchangeTest` failed a scan whose three replicas had all been cut off for 9 s, but had come back 6 ms before. The trace showed why it did not know: each had a probe out that was sent
about 200 ms earlier and lost, and no other goes until that one times out after a second. The older code had the same rule. Now a scan that would fail for silence first sends
each silent replica a fresh probe, and waits 40 ms. The seed passes with that change alone, and so do seeds 0 to 24,999.

The gap shrinks from a second to 40 ms, and no timeout can close it. The test allows no gap at all, so a rare seed may still heal the network within those 40 ms.

## Wrong guesses

**Leaving out releases is what made a test slow.** We had stopped telling abandoned nodes to drop a small fragment, and `PartitionedJoinTest` took 82 s, waiting for sweeps. With the releases
back it took 90, and it now takes 5. The cause was elsewhere: a node that was new to a coordinator looked, by some microseconds, as if it were still on probation, and was sent shadow traffic. The releases stayed, since they are
as few as the hedges. Only a node that has itself reported a failure gets none, which took the other calls in the last row above from 19,521 to 2,066, together with wider gaps between probes.

## Left open

- Six cold nodes on 8 cores, strained and with relays, refuse 13 to 56 queries some 10 to 14 s into the fault check, beginning before its first fault. That happened in all three runs of the new code (seed 302), and
  in one of two of the old (303 but not 302). We did not find whether the exchange has a part in it.
- The work of a join task that is declined for lack of room no longer counts in the query's statistics.
- A fragment that shadow traffic leaves on a node waits for the sweep.
