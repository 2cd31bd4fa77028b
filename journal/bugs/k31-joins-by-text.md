# K31, K32 and K35: joins by text keys did not end, and got other queries refused

Seen in the runs at real size, and staged by a model on one node with 10 million orders, 1.5 million suppliers, three cores and a heap of 512 MB.
That is about a real node's heap for each order, but its segments are as large as a real node's.

**How it showed.** One run each. A light count ran beside every join.

| join | before | after |
| --- | --- | --- |
| by a computed key, beside a join index | had not ended after 40 s | 6.6 s |
| `spend`, at the first try | it or 11 counts got 429 | 3.1 s, and no count failed |
| six of `spend` at a named cut | a count took 10.8 s, and up to three failed | at most 0.09 s, and none failed |
| all orders to all suppliers at a named cut | 429, or had not ended after 40 s | 45 s |

`repro/fixed/joins_by_text_crowd_out_others.py` shows the refusals. No node ran out of heap, before or after, so the deaths of K32 are still not reproduced.

**Causes and fixes.**

| cause | now |
| --- | --- |
| Dictionaries filled the cache, so it dropped each column as soon as it was built. Every page of a scan built its segment's column again | Large columns that a scan has read in the last second go last, and stay up to an eighth of the cache, or 64 MB of a small one |
| Every core built a large column at once, each recorded at 32 bytes a row. The cache for named cuts took 191 MB of its 31 | Builds beyond an eighth of the cache take turns. Codes and hashes are recorded at their own sizes |
| The light queries' guarantee was only room that the heavy ones left free, and such builds took it | Light queries are counted, and have their guarantee whatever others hold |
| Heavy queries could be left less than it takes to spill | Before they fail they get 12% of the pool together, or 18% where that lies idle |
| The cache for named cuts never gave memory back | It gives way like the other cache |
| A worker kept uncharged tables for up to 32 batches of keys | They are charged, and dropped when memory is short. This has no test of its own |

**Tests.** `ColumnCacheTest.aFullCacheKeeps…` and `buildsForWhich…`, `MemoryPoolTest.queriesGetOnWhile…` and `aCacheInAPart…`.

**Cost.** Queries can overrun a crowded pool by the shares above. On a small heap the first scan of a large index builds on fewer cores.

**What failed.** With only the 12%, and the join index's keys in 43% of the pool, some of four or six such joins at once got 429, and the join of everything did after 93 s. With the 18% all were answered.

**Left.** A join at a named cut read its large segments whole for each batch of keys. It now gets one Bloom filter, and `repro/fixed/named_cut_reads_all_for_each_batch.py` counts under one visit for each order. It later got [a join index of its own](../joins-at-named-cuts.md), where that fits. Nothing was run at real size.
