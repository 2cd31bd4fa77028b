# Group commit

## The problem

Each bulk made a call to every group that it touched, and an entry in that group's log. An entry costs three syncs and wakes about a dozen
threads, whatever its size. So 20,000 writes a second took 3.8 cores in the benchmark's bulks of 100 to 1,000, 5.8 in bulks of 100 and 10.5 in
bulks of 10. The aims were 4, 5 and 8, with bulk p99 under 100 ms.

## What we built

One class, `Batcher`, is used at both ends. What arrives while a batch is under way leaves as the next batch, when the earlier one has been
answered or has been under way for a set time. A lone writer that waits for each answer therefore never waits for a timer.

- **On the node that took the bulks,** those for one group become one request, with one id. The resending of
  [resending-writes.md](resending-writes.md) sees only that request, and is unchanged.
- **On the leader,** requests become the parts of one entry. Each part keeps its id and its own remembered outcome, so it may be resent in other
  company. Each term has its own batcher. The parts share one note on the timeline, and one hold.
- A shard takes all its writes of an entry in one step. Its commit records only a log index, so half an entry could not be replayed.
- A write no longer passes through a pool of threads on the leader. The network's thread hands it to the batcher.

Batches are never shared between groups, so a slow group holds up no other.

## How long to wait

Six virtual machines of 4 cores, `standard`, 20,000 writes/s and no joins. An experimental build changed its waits every 10 s by the wall clock,
within one run for each size. A figure is the mean of two such windows, and counts the nodes' whole processes. No answers were checked.

| waits at the leader and the sender | bulks of 100 to 1,000 | of 100 | of 10 |
| --- | --- | --- | --- |
| none: cores; bulk p50, p99 in ms | 3.7; 28, 51 | 6.2; 22, 48 | 10.3; 24, 77 |
| 10 and 5 ms | 3.3; 27, 51 | 4.9; 28, 62 | 6.8; 29, 50 |
| **25 and 15 ms** | **3.5; 29, 55** | **4.7; 33, 74** | **5.6; 39, 83** |

Both settings meet the aims. We took the longer waits because entries cost most on small nodes, and paid 5 to 10 ms at the median for that.

**A wrong turn.** We first compared separate runs of the old and the new build. They gave 3.8, 5.8 and 10.5 cores before, and after it 4.2, 5.9 and 6.4,
and in a second round 4.1, 5.8 and 6.0: no gain at all in bulks of 100, and two aims missed. In the second round merges alone took 0.7 to 1.3 cores. Merges come in
waves, and the machines' host had grown busier, which is why we went to alternating windows. A run that catches a wave can still miss the aims.

## What is left

One node's threads in bulks of 10, in hundredths of a core: merges 10, applying 10, the log's writer 8, checkpoints 7, the network 5, sending calls 4,
taking appends 3, HTTP 5, replicators 2. Two fifths of it is the shards' own work.

**Not built: one message for all the groups that two nodes share.** Here a node leads one group of each index, so it could at best halve the
network's and the sender's share, some 7% of the whole. It would need the groups' batches to leave in step, and replies that come in parts. It would gain
more where a node leads many groups, which we did not measure. Across relays, calls already travel together.

One effect is visible to clients: the 12 MB that an entry's updates may rewrite in a shard is now shared by the bulks in it.

## How we know

`ResendSimulationTest` gained stories in which three nodes send bulks for two shards, and asserts that entries were shared. We planted two bugs:
remembering only an entry's first part failed 92 of 100 seeds, and giving a shard its parts in the wrong order failed all.
`bin/cutline check` with kills, a pause, a partition and a kill of all nodes, at 8,000 writes/s, found no violation (seed 63958013).
