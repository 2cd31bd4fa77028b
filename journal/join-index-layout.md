# The join index on a worker: slabs

**The problem.** At the real size a `spend` names a million suppliers. A worker looked each one up in its projection and listed all its rows, and it
renewed that projection by sorting a second copy of all 286 million rows. A spike had shown another layout, at 21 CPU-ms a `spend`. It had fixed
columns, `int`s for keys, no merging and no change of epoch. 886b2548 has the projection that this one replaced.

All figures are from [`JoinIndexBenchmark`](../joinindex/src/test/java/io/cutline/joinindex/build/JoinIndexBenchmark.java) on five cores of a machine whose load was 80 to 175, so trust no difference under a tenth,
and no latency. The raw lines are in [results/join-index-worker.txt](../results/join-index-worker.txt). They end with the batches that operators take, and leave out the operators.

## What was built

One layout serves joins by numbers and lists of keys. A projection with no origin simply has only the slabs for keys with no number.

| choice | why |
| --- | --- |
| A key's id is its code in the field's own dictionary | The first plan was a second table of 60 million keys outside the heap. Scans of parts already fill that dictionary, so the text would have been held twice, and a build can take segments' codes as they are. It costs 2.8 GB of heap |
| Homes are by id, and a numbering is only a list of ids | A set in another epoch then needs no code of its own: each number is an alias. So both epochs answer, before, during and after the rewrite |
| No row leaves its slab at a change of epoch | A key whose supplier has gone gets an unnumbered slot at the front. Moving it would have meant rewriting two slabs at once, or copying a hot key's millions of rows to the heap. Small keys move later, through the tail |
| A cursor is a place in the sets | Homes never show, so nothing depends on how a replica has laid its rows out |
| Writes are read from the shards' parts, under a lease | The chain of changes kept every document on the heap for the length of a build |
| A new column, a new shard and a first build are one step | A shard joins as a new member, and its old one leaves. Shards take turns where room is short |
| Rows are packed as they are gathered | They took 4.4 GB, about what the runs do, and each slab frees its own as it is sorted. That takes 20 bytes of heap for each of its rows |

## What each idea gains

CPU-ms for one node's share, as the mean of 32 queries of each kind.

| | `spend` | `top` | `threeway` | `idle` | `search` | `export`, finding rows |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| the target | 30 | 20 | 50 | 40 | 13 | |
| the spike, on a quieter day | 21 | 13 | 33 | 25 | 9 | 84 |
| **as built** | **31** | **16** | **52** | **43** | **12** | **99** |
| without bit planes and stored homes | 78 | 46 | 274 | 126 | 12 | 102 |
| in no useful order (16 queries; the target for `spend` is 200) | 192 | 96 | 424 | 214 | 13 | 249 |

At a quarter of the size, switched in one JVM between queries:

| one change | `spend` | `threeway` | `idle` | kept |
| --- | ---: | ---: | ---: | --- |
| none | 12.5 | 18.6 | 15.5 | |
| no byte for each block of buyers | 11.9 | 23.4 | 15.8 | the byte |
| tied rows read one by one | 12.8 | 19.4 | 16.6 | read together |
| no jump over a long neighbour's rows | 12.4 | 19.3 | 15.4 | the jump, for the worst case |
| no fetching of every eighth value ahead | 12.1 | 19.1 | 15.5 | no fetching |
| raw addresses, with no checks | 11.6 | 18.6 | 15.3 | the checks |

The newest hundred rows of a `spend`'s suppliers take 6.8 CPU-ms. Tails are read first, and the sort's bound then rules out runs, blocks and words.

**The launcher's `-XX:MaxInlineLevel=6` made every read of native memory a chain of calls.** A `MemorySegment.get` took 6 to 8 ns and a direct
`ByteBuffer.getLong` 6, against 0.4 to 0.5. `-XX:+PrintInlining` says "too deep" for the JDK's own accessors, and `CompileCommand=inline` for their package did not help. Without
the flag `spend` went from 17.6 to 12.5 at a quarter of the size. The first guess had been cache misses, which is why three of the changes above gain nothing.

**No Vector API.** It needs an incubator module, which may cost the ahead-of-time cache its linked classes. That was not tried. Eight bit planes compare 64 rows
in one cache line with plain longs, and serve any width.

**The first change of epoch under load stopped all joins for 12 s.** Finding an ended row walked over every word of a hot key in its block, once for each
write that was carried over. With a bit for each word in which a key starts, the largest slab is rewritten in 3 s, and the slowest join beside that took 0.8 s, against 0.3 to 0.6 without it.
That run carries ten minutes of writes over. A node carries at most 30 s, unless an older cut is being read.

## Small shards

`standard` on one node of four cores, 80 joins and 8,000 writes a second, one run each, answers not checked. The whole of b95bb205 is compared, and not only this change.

| | busy cores | p50 ms | p99 ms | following writes | renewing |
| --- | ---: | ---: | ---: | ---: | ---: |
| 886b2548 | 2.05 | 17 | 127 | 2.8% of the CPU | 10.8% |
| b95bb205 | 1.73 | 13 | 69 | 9.0% | 6.3% |

Following through parts costs by the shard, and 480 shards had two writes each per visit. It has since been done half as often. Tails took 10%, three times what
runs did, partly because a block there has dozens of entries, so small sets are now chained by slot. Neither change was timed by itself.

## What joins by keys leave behind

On six machines with 250 million orders each, no join went by numbers in nine minutes. The joins that waited for the index had filled the dictionaries' room with the
suppliers' own domains, so learning stopped after 30 s. They had also had the orders' projection by text built three times, and 10 GB of columns cached. The benchmark has none of
those, and had fitted. Since then [`Precedence`](../joinindex/src/main/java/io/cutline/joinindex/build/Precedence.java) takes the room from them, a large projection waits about as long as its build would take, and a large shard is
numbered at its second scan, not its seventeenth. That has been tested only at a small size.

## Left open

- In an open loop, 100 joins a second took 2.3 of five contended cores, with a p99 of 183 ms. The target is 2.5 of eight, and 50 ms. It has not been run on a quiet machine.
- A slab is not divided, so a node's rows for one origin shard must be sorted on the heap: about 90 million with a heap of 16 GB. Beyond that, joins go by keys.
- Rows with a NULL key are not in the slabs, so a left join that keeps the large side goes by keys.
- Keys that are not text take about 32 bytes of heap each, where the old projection kept them outside it.
