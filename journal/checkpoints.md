# When to checkpoint

## The problem

Every shard was flushed and committed every 30 s. On `standard` that is about 1,200 writes at a time, so most of the work did not depend on the
documents. In a profile of three nodes at 10,000 writes a second, checkpoints took 20% of the CPU, and the merges of their tiny segments another 20%.
After a load they also competed with the first queries, since only the pause between two shards gave way.

## What we chose

The log already makes a write durable. A checkpoint bounds only the log's size and the time to replay it, so `Checkpoints` goes by those:

| a replica is checkpointed when | why |
| --- | --- |
| its log has grown by 128 MB | A group replays on one thread. |
| a node's logs have grown by 96 MB a core, or by a quarter of the spare disk, and this one is among the longer | Many groups replay side by side. |
| its oldest unsaved entry is a second old for each shard of the node, from 30 s to 5 minutes | A commit takes some 15 CPU-ms, so this is about 1% of a core. |
| it has had no write for 25 s | It will not get cheaper, and the writes then lie in two places. |

An entry counts 2 KB more than its size, and an update counts the document that it rewrites, since a replay does that work again.
Each replica draws 70% to 100% of these limits anew each time. A group's replicas grow alike, and would otherwise all commit together.

A checkpoint's flush waits for a free core between two documents, as merges do. It holds three locks meanwhile: the group's files, the shard's upkeep
and a turn of memory. So `Deferrable` inherits priority: the flush stops giving way as soon as anybody queues for one of those. It also stops after 60 s,
or when the log has grown by half its limit again. A flush that memory asks for gives way to nothing.

A flush leaves out the rows that were superseded at or below the shard's floor, which every held cut keeps down.

An idle shard used to keep its last commit for ever, and with it the files that later merges had replaced. It now commits those merges within a minute.

## What we rejected

- **Flushes as tasks that hold a core of the scheduler.** One that blocks on a slow disk would keep that core from heavy queries.
- **The system's idle priority.** An unprivileged thread cannot raise itself again, so a writer that came to wait for it would wait behind all queries.
- **Five minutes for every node.** That was the first version. `failed_log_deletion_leaves_index_red.py` then could not be staged, and we saw that the fault check,
  whose rates are low, would hardly ever meet a checkpoint. With few shards the saving is nil in any case.

## What it gains and costs

Three nodes on four busy cores, `standard`, 10,000 writes a second, one profiled run each. The second build also has the smaller segments, whose flush costs
about as much for each document (11.6 CPU-µs in a load, against 13.0) and whose merge costs more.

| cores of one node | 886b2548, over 57 s | after, over 97 s |
| --- | ---: | ---: |
| flushes and commits | 0.20 | 0.04 |
| merges | 0.20 | 0.05 |

The second window is shorter than a cycle of checkpoints, so it flatters. [Longer runs](cheaper-writes.md) have the whole gain. Leaving out dead rows was not timed by itself. Nor was the gain to queries after a load.

**A crash takes longer to recover from.** A node that was killed just after loading one real-size shard, with some 45 MB to replay, was green 12.4 s after its start,
of which 4 s were the JVM's. A log can be three times that. An only replica whose log is damaged has up to five minutes of writes that are nowhere else.

With a heap of 3 GB and 20,000 writes a second on each node, memory asks for a flush about once a minute, which is before the log does.

## The thresholds at 10d010e9

A write is durable once it is in its group's log. A checkpoint commits the group's shards, so that the log before it can go. After a crash a node replays the rest.
A replica is checkpointed at the latest when:

- its log has grown by 128 MB
- the node's logs together have grown by 96 MB for each of `cutline.cores`, or by a quarter of the disk's spare room
- its oldest unsaved write is a second old for each shard on the node, but from 30 s to 5 minutes
- it has had no write for 25 s

Each log keeps 32 MB from before its checkpoint, so allow 250 MB of disk for each busy group.
