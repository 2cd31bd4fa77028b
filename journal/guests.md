# Small indices on every coordinator

## The problem

On six nodes with three replicas, a join makes 2.25 remote calls, and half of them read `suppliers`, which has 60,000 documents. Each
call costs two wake-ups at both ends, two socket writes and an encoding, and its round trip comes before the scan of `orders` can begin.
[Learners](learners.md) could already put a replica on every node, but only if an operator raised `number_of_replicas`.

## Options

| option | why not, or why |
| --- | --- |
| Every index under some size gets a learner on every node | A cluster with 1,000 tiny indices, most never joined, would run all their groups everywhere. A small index that takes 20,000 writes a second would cost every node those. |
| The planner raises its count of learners for such an index | It leaves groups with learners off its sets of nodes, and counts them in its balance. So a copy that is only a convenience would have moved voters. |
| A cache of rows on the coordinator | It would need a second way to follow writes and to be right at a cut. A learner has both. |
| **A node wishes for an index, and the metadata's leader grants *guests*** | Built. |

Only the last was built. The others were weighed by reading.

## How it works

`GuestDemand` counts a node's scans of each index that has at most 250,000 documents and is joined to one four times as large. After two
periods of 10 s with 200 scans each, and at most 40 writes a scan, the node wishes for it in its polls, and for five minutes more. The 40 is
an estimate: a saved call is worth about 15 copies of a write, the node has half the shards already, and the round trip counts too.

`Guests` grants a wish while the cluster has at most 16 nodes and is at rest, the index has three voters and under 256 MB on disk, and the node
has room. A guest is a learner like any other to Raft, to recovery and to queries. It is listed apart in `Learners` only so that the planner
can be shown a state without it, and so that health does not take it for a missing replica's stand-in.

A guest goes when its wish lapses, its index passes 512 MB, or its node is drained, lost or short of disk. A node that restarts has no wishes, so it loses its
guests and earns them again. Lowering `number_of_replicas` below 2 shows them to the planner, which removes learners before any voter. That keeps the rule on
which a deletion's fence rests.

## Measurements

Six nodes shared four cores, with 48 shards of `standard`. Guests were granted without any setting, and 13,586 of 13,586 answers were right. Remote scans
fell from 2.1 to 1.6 a join, where 1.15 was expected. Crowded nodes still asked others for what they had, so a guest now ignores its own queue.
The first queries on a cold guest took 1 to 2 s on that overloaded machine. The gain in CPU and latency was not measured.
