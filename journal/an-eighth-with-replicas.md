# An eighth of Harborline, with three replicas

## The question

One machine of 32 cores and 128 GB holds one node's true share. It cannot hold two sets of three, each node with 32 GB of memory and of disk. So it cannot say:

- How long do three replicas of 250 million orders a node take to load, over a network?
- Do segments, slabs, the dictionary, logs and merges fit such a machine?
- What do a real network and a short page cache do to p99 at 300 joins a second, and while a node dies?

Six data nodes of 8 cores answer that, with one node that has no data and one client.

## What happened

It took 81 core-hours. [Capacity](../docs/capacity.md) has the figures, and [these](../results/an-eighth.txt) are the raw lines. Each problem hid the next, and none had shown on one large machine.

1. **The join index was never built.** Joins by text had filled the room for dictionaries with the suppliers' own 30 million keys. The learner stopped, said nothing, and waited ten minutes. We found that only by reading the live heap.
   ec2fc1a0 gives join indices precedence, and warns.
2. **Then 50 joins a second collapsed it.** Nodes read 1.5 GB a second from disk, and bulks timed out. The page cache had 3 GB for 14 GB of segments, and the disks' read-ahead was 8 MB, which each look-up of an id or a name paid.
   We set 32 kB, and lowered `cutline.off_heap_memory` from about 12 GB to 10 in the same restart, so the two gains are not apart. **Neither is a fix.** Segments should be mapped for random reads, with long reads asking ahead for themselves.
3. **Then it was short of CPU,** at about 275 joins a second. On a node, 68% of the samples were in slabs: 26% in `Probe.keepRead`, with 17% in `Sight.of`, and 16% in unmerged rows. We suppose that `keepRead` is so dear because a task reads one of the node's two groups,
   so that each row's shard is tested and two replicas walk the same slabs. The benchmark on one machine always read all shards.

## Left open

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
