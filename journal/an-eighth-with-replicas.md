# An eighth of Harborline, with three replicas

## The question

One machine of 32 cores and 128 GB holds one node's true share. It cannot hold two sets of three, each node with 32 GB of memory and of disk. So it cannot say:

- How long do three replicas of 250 million orders a node take to load, over a network?
- Do segments, slabs, the dictionary, logs and merges fit such a machine?
- What do a real network and a short page cache do to p99 at 300 joins a second, and while a node dies?

Six data nodes of 8 cores answer that, with one node that has no data and one client.

## What happened

It took 81 core-hours. Tuned by hand, it had a p99 of 394 ms at 200 joins a second, and refused 9% at 300. [These](../results/an-eighth.txt) are the raw lines. Each problem hid the next, and none had shown on one large machine.

1. **The join index was never built.** Joins by text had filled the room for dictionaries with the suppliers' own 30 million keys. The learner stopped, said nothing, and waited ten minutes. We found that only by reading the live heap.
   ec2fc1a0 gives join indices precedence, and warns.
2. **Then 50 joins a second collapsed it.** Nodes read 1.5 GB a second from disk, and bulks timed out. The page cache had 3 GB for 14 GB of segments, and the disks' read-ahead was 8 MB, which each look-up of an id or a name paid.
   We set 32 kB, and lowered `cutline.off_heap_memory` from about 12 GB to 10 in the same restart, so the two gains are not apart. **Neither is a fix.** Segments should be mapped for random reads, with long reads asking ahead for themselves.
3. **Then it was short of CPU,** at about 275 joins a second. On a node, 68% of the samples were in slabs: 26% in `Probe.keepRead`, with 17% in `Sight.of`, and 16% in unmerged rows. We suppose that `keepRead` is so dear because a task reads one of the node's two groups,
   so that each row's shard is tested and two replicas walk the same slabs. The benchmark on one machine always read all shards.

## Left open by the first run

- A join by text takes up to 100 s at this size. With a Bloom filter it scans the parts even where slabs exist, and builds their columns again. So a few declines can hold up everything.
- A replica builds its join index only once it is asked. After three queries, three of six had none.
- A build took 54 s on one node and 130 to 190 s on the others, which had `_id` among its columns. The first had no room to add `_id` later.
- A restarted node opens its ports after 20 s, while its shards still build their warm columns. Queries fail until there is a cut.
- `auto` gave 60 shards four groups, so four of the six nodes loaded orders.
- Not run: `export`, a rebuild, a return, faults below capacity, and each kind alone for its CPU.

## Wrong guesses

- That the index was being built and dropped again. Those builds were of projections by text, and the log does not tell the two apart.
- That the first collapse came only from two nodes that were still building. It happened again when all had finished.

## The second run: the question

The faults above were mended on one machine, which cannot show them. With default settings, does the same eighth now fit, build, restart and carry 300 joins a second, also while a node is away?
What does one stream between two machines carry? Six data nodes and a client answer that, and decide whether the whole is worth borrowing.

## The second run: what happened

It took 94 core-hours and six builds. The last one's figures are [below](#the-second-run-its-figures), and [these](../results/an-eighth-mended.txt) are the raw lines. The builds carried several changes each, so their gains are not apart here.
[The scan](join-index-scan.md), [fitting a node](fitting-a-node.md) and [sixteen sets](sixteen-sets.md) tell each one.

| what we saw | cause | mended by |
| --- | --- | --- |
| The heaviest `spend` took 24 ms, but every `buyer` 1 to 9 s. 77% of the CPU built columns. | Dictionaries, which cannot be evicted, took the cache's whole allowance, so it evicted everything else. | 25015f5c |
| At 100 joins a second, stalls of seconds hit all kinds. | One shard declined a `latest`, whose 96 keys then built a column in all 64 shards, for 12 s. | e05ca0e2 |
| After six idle minutes, 150 joins a second collapsed it at once. | The suppliers' replicas had dropped epochs that the workers still used. | d723631f |
| Two nodes ran out of heap. | Replaced dictionaries stayed reachable, and Bloom filters kept bitmaps outside the pool. We infer that these were the cause, and did not reproduce the deaths. | 977a560a, 3f41c388 |
| One replica in 192 had another digest for a numbering than its twins. | It had kept a buffer that a segment reuses, so some new keys were wrong. That could give wrong answers. | e265796c |

The deaths left writes whose fate the client never learnt, so no answer on that data could be checked. We loaded afresh, and the last build then ran without a failed join.

We did not go on to the whole. The eighth went well only at its end, and there is budget for one try.

### Still open

- The kill's p99 of 441 ms. The surviving twins were up to 86% busy, and bulks waited over a second. We suppose that a process of 28 GB takes that long to close its sockets.
- A restarted node opens its ports while it is still slow: with its own clients, p99 was 2 s.
- Five of six nodes had full collections, some with the heap full, while the first joins ran beside the index's build. None had one later.
- `buyer` takes 8 to 10 µs a row. The whole has eight times the rows for each buyer, so that may set its p99.
- An export gave 0.64 million rows a second, where the aim is 3.
- On one machine, `slice` on four nodes of six cores was overloaded after a restart at fd5eced9, in two runs of three, and in none at cdba7ad3. A node of five cores collapsed after the supplier changes too.
  d02d024a rewrites slabs that lag sooner. Neither case was run again, and nobody bisected the first.
- A stall of 1.3 s on efd1de42 has no explanation. On `slice`, a join by two columns at a named cut ran for over 45 s, against 0.3 s at the newest cut. [Its key had no codes](named-cuts.md#a-join-key-does-not-fit).

### Wrong guesses

- That the stalls came from the wave of renumbering. It was nearly over, and in the last run a whole wave passed without one.
- That some call of a join was not hedged, since a kill was followed by a p99 of 1.3 s. The samples put that stall 14 s after the kill.

## The second run: its figures

500 million orders, all 60 million suppliers and 20 million buyers, with three replicas, on six virtual machines of 8 cores and 32 GB. The nodes had default settings, and the indices 12, 6 and 4 groups.
Each node had 30 shards of orders and a third of the joins, as one of 48 would. But the six also had all the suppliers and all the writes, which 48 would share. On the other hand a join asked two sets of replicas and not sixteen, and `buyer` returned an eighth of its rows.

Every figure is from [one run](../results/an-eighth-mended.txt) of [the script](../docs/internals/benchmark.md#full-size), after an hour's worth of supplier changes. Such machines differ in speed by up to a factor of two.
1,000 of the 89,418 answers were checked against plain loops, and all were right. Of those, 497 came within 600 ms of the pause, the kill or the restart.

This is the mix without `export`, beside 20,000 writes a second, over 900 connections. No join failed or was refused. The rows for faults leave out the 136 joins that were in the victim's own hands.

| joins a second | for | meanwhile | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 100 | 190 s | all suppliers are renumbered | 45 | 213 |
| 200 | 30 s | | 35 | 93 |
| 300 | 30 s, and later 59 | | 39 and 46 | **135 and 193** |
| 300 | 32 s | a node is paused for 15 s | 44 | 229 |
| 300 | 32 s | a node is killed | 67 | **441** |
| 300 | 32 s | it starts again | 54 | 2,052, or 190 without its own clients |

The nodes kept 20 of their 48 cores busy at 200 joins a second, and 25 at 300. Bulks had a p99 of 100 to 128 ms at that rate, 2.1 s around the pause and 1.2 s around the kill.
One `export` of 15 million rows took 24 s alone. Renumbering at 300 joins a second, higher rates and a rebuild have not been run.

### Time, memory and disk

| on a node with 290 million documents | measured |
| --- | --- |
| loading | 15.5 minutes |
| from the first join until the join index serves | 4 minutes. Joins wait meanwhile, or take minutes |
| disk | 12.5 GiB as loaded, 20.5 with the numberings and the saved join index, and 21.7 at most, of 23.7 |
| the join index | 6.3 GB off the heap, and 4.1 on it |
| cached columns off the heap | 2.7 GB |
| the process | up to 28.5 GiB resident, mapped files included |
