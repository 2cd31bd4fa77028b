# Replication, and how many shards share a log

## The problem

Each of 552 shards needs three copies, and a write must be on two disks before it is acknowledged. A bulk of 550 documents is
routed by id, so it touches over 300 shards. With a log for each shard, that is 300 entries and 900 fsyncs, 36 times a second.
Sharing a log makes it cheap, but shards that share one also share a leader, a thread and a placement.

## The library

This was measured before any of our code was written: three JVMs on ten shared cores, 300-byte writes, fsync on, no Lucene,
mostly single runs.

| | groups | writes/s | threads a JVM | cores | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Ratis 3.3.0 | 276 | 2,400 of 6,500 offered | 2,050 | 8.4 | 26,000 |
| JRaft 1.4.1 | 276 | 6,500 | 3,300 | 8.9 | 245 |
| MicroRaft 0.9, with a prototype log and transport | 276 | 6,500 | 45 | 1.8 | 7 |
| primary and backups, the data path only | | 6,500 | 32 | 0.25 | 7 |
| **Ratis 3.3.0** | **24** | 20,000 | 230 | 2.4 | 14 |

Only MicroRaft can afford a group for each shard. But we would have written its log and its snapshots, and 19 of 20,000 fuzzed
runs of it never fully recovered. Primary and backups is cheapest of all, but a paused backup blocks writes until it is evicted,
and fencing and promotion would have been ours. We took Ratis and gave up a group for each shard. [Ratis over our
transport](ratis.md) says what we had to replace in it after all.

## The number of groups

An index gets one group for each node, more if a group would have over 100 shards, and never more groups than shards. That
rule was a guess, and we measured it afterwards, with a property that set the number (0f97c97, since removed).

`small` (24, 8 and 2 shards) on three nodes at 10,000 writes a second, 30 s timed after 50 s, at ec54dac. Two runs each, on a
machine with a load average between 28 and 210 from other work. **Only the cores mean much**, and they rose with that load.

| groups an index, at most | for each node | groups that are written to | cores | threads a node | bulk p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | a third | 2 | 2.35, 2.35 | 108 | 58, 81 |
| **3** | **1** | 6 | 2.41, 3.15 | 152 | 56, 1,568 |
| 6 | 2 | 12 | 2.61, 2.96 | 208 | 68, 250 |
| 12 | 4 | 20 | 3.15, 4.55 | 285 | 82, 890 |
| 24 | a group for each shard | 32 | 3.90, 4.50 | 393, 439 | 99, 362 |

By the lower run of each, a group that is written to costs about 0.05 core at these 18 bulks a second, and ten threads on each
node that has a copy. The cost goes by bulks and not by documents: an entry passes through about a dozen threads however small it
is. On `standard`, with twice the bulks, a group for each shard would by that rate need some 50 cores and 2,800 threads a node.
We did not run that.

Going below one group a node saves little, and costs something else. A group applies its log on one thread, so that thread is
the limit of its shards. We ran `standard` once with two groups an index, at a load average of 100 to 200. It used 5.7 cores where
six groups had used 5.0, and its bulks queued for seconds; but the machine was far busier in that run, so it does not tell the
two apart. We have no run of `standard` with more groups.

We kept the rule. It is near the flat end of the curve, and every node has something to lead.

## What grouping costs

- **Growth is bounded.** Groups are fixed when an index is created, so one made on six nodes with three copies can use 18 at most.
  Splitting a group is not built. Two groups a node would double that, for about a tenth more CPU on writes.
- **Small indices pay as much as large ones.** Suppliers take 5% of the writes and half of the entries.
- **Shards fail together.** One damaged file has the copy of up to 100 shards rebuilt, and an election stalls them all. As nearly
  every bulk touches every group, a client would notice the loss of a node just as much without groups.

At Harborline's size, with more nodes than shards, the rule gives a group for each shard, and a node holds only a few copies.
