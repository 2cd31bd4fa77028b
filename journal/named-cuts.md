# Named cuts

**The problem.** An analyst wants month end's numbers again in March. A cut lasted ten minutes, because holding one holds the shard's floor down: every later version stays in the segments, with its end on the heap.

## Where the rows stay

Only the last was built. The others were ruled out by arithmetic.

| option | why not |
| --- | --- |
| A lease that never ends | 12,000 superseded rows a second are 31 billion a month, nearly all of which the cut does not see |
| Merges keep the rows that a pin sees | Only the right versions stay. But every other scan loads and skips them, and each costs over 8 bytes of heap |
| Hard links to the commit's files | Simple, and fast to read. Once merges have rewritten the segments it is a second copy of the shard, most of it rows that never changed |
| **Merges move those rows to archives** | Chosen. The shard's own segments are as they would be without the pin |

An archive has the rows that were superseded between two pins, like a dead list of ZFS. So it needs no end versions: an earlier pin sees a prefix of it. When a pin goes, its archives pass to the one before, cut to that prefix.
It is listed in the shard's commit, which can fall between its writing and the end of its merge. So it names its source segment, and counts only for a reader that lacks that.

Two things were not obvious:

- The side table stored every end below the floor as "the floor". After a restart, a pin would have seen rows that were deleted before it. Ends that a pin can tell apart are now exact.
- Replicas merge at different times, so a row is in a segment on one and in an archive on another. A scan that resumes needs one order, and `Interleaving` merges the parts' batches by sequence number.

## Two entries, not one

With one entry, a follower could apply the writes after the cut, be cut off, merge, and meet the pin too late. It would then pass its lack on to every replica rebuilt from it. So a hold is logged first, and the cut taken afterwards.

That cannot work for the cut of an earlier answer, which the console names. There the hold comes late, so every replica is asked whether it still has the rows, and commits. One that is made later and fails the same check is rebuilt.

Queries ask for the pin's id, and not for a number. So a cut outlasts `accept-data-loss`, and a shard without the pin can only refuse.

## The metadata only lists it

The first plan released any pin that the metadata did not list, which would make a loss of the metadata delete month end. Each group now keeps a label with its pin, which names a state of the metadata that listed the cut.
If today's state descends from that one, the cut was deleted. If not it was forgotten, and is listed again. A cut that is "being made" is likewise completed if every group has it, since its acknowledgement may be what was lost.

Aliases and fields are frozen. With today's fields, `SELECT *`, a natural join or a bare name in a subquery could change its answer. The price is that a field which is mapped later can only be read from `_source`.

## Reading

Sharing the node's column cache would be faster on small data. But one query would put old keys into the join index's dictionary, and have every new segment build its columns and postings for an hour. So named cuts have a small cache of their own.

`PinBenchmark`: one shard of orders, of which 35% are rewritten after the pin. One thread's CPU-ms, first and second scan, one run each on a busy machine. Neither side has a projection.

| 8.3 million orders, 1 GB for the pins' cache | at the newest number | at the pin |
| --- | ---: | ---: |
| two columns | 154, 65 | 277, 74 |
| 5,000 keys, 1.4 million rows | 3,179, 55 | 2,191, 34 |
| two columns in order, as for an export | 76, 71 | 797, 574 |
| `_source` in order | 19,197, 22,417 | 14,318, 14,126 |

It kept 2.69 million versions in 127 MB, or 47 bytes each. The last row shows the noise. Interleaving costs 60 ns a row.
A real node's cache cannot hold all its shards' keys. With 8 MB for 2 million orders, the scan by keys took 750 ms each time: 0.37 µs for each order, matching or not. For 4 billion that is 25 CPU-minutes a batch of keys, by arithmetic.

| merges while 35% of 2 million orders are rewritten | CPU-s |
| --- | ---: |
| no pin | 7.5 |
| one pin | 6.9 |
| 24 pins, evenly among the writes | 23.6 |

A merge passes over its segment once more for each pin that it archives for. Splitting in two steps would cure that, and was not built.

`repro/checks/time_named_cuts.py` ran on the profile `small`, with three cold nodes on three busy cores. Medians of nine: naming 640 ms, listing 48 and deleting 190. Naming an earlier cut took 940, once.
Its four queries took 37 to 60 ms at the named cut, and 40 to 62 at the newest. Its effect on other queries was [timed with the snapshots](snapshots.md).

## A join key does not fit

On `slice`, a join by two columns ran for over 45 s at a named cut, and 0.3 s at the newest. The two columns were a false lead: an ordinary `spend` took 12 s. The dictionary of 3.75 million domains did not fit the cache, so the key had no codes.
Each batch of 65,000 keys then decoded every keyword of every segment, and the slow join merely had seven batches. The full dictionary also kept out the small ones.

| option | |
| --- | --- |
| A larger cache, or the node's own dictionary | It takes the join index's room, and 60 million domains would still not fit. Not built. |
| Always a Bloom filter, for one pass | Workers could no longer join, and would return every matching row. Not built. |
| **Each row's hash in place of its code** (`KeywordHashes`) | Chosen. Four bytes a row. Only the rows that pass are spelled, and `Spellings` remembers the last ones. |

Seconds for a query that is asked again, on one untrained node with three cores and a heap of 4 GB. One run each, and every answer agreed with the newest cut's.

| each row adds to the one before | `spend` | by two columns | one buyer |
| --- | ---: | ---: | ---: |
| 10d010e9 | 12.1 | 42.0 | 1.0 |
| hashes, and no postings for large segments | 0.7, and 8.5 after other queries | 22.6 | 0.11 |
| a large dictionary goes before any column does | 3.9 to 6.2 | 6.7, and 21.9 after other queries | 0.13 |
| what the running query asks for goes last, and dense reads decode a segment's keywords once | 2.1 to 4.1 | 6.4 | 0.07 |

The suppliers' dictionary did fit, and squeezed the hashes out. Then a cache that counts idleness in minutes kept the last query's columns. The first `spend` takes 10.6 s, from 15.7.
Builds for a named cut also give way to other queries, which those of the node's own cache cannot, since they hold a monitor.

**Still slow.** Joining all orders to all suppliers takes 55 s, since 16 million partial sums go to the coordinator by their text.
A node with 250 million orders needs 1 GB for the hashes alone, and builds whatever does not fit again for each batch of keys. By arithmetic that is minutes for 2 million keys. It was not run.

**What stands between that and the join index** (K31). On all of `slice`, with a heap of 6 GB on a busy machine, a warm `spend` at a named cut took 140 to 180 CPU-ms, and 1.8 to 4 s after a minute without one, which empties the cache.
The warm profile is flat: the suppliers' scan, the Bloom filter, the table of keys, and the collector have 10 to 20% each. So trimming cannot reach what a frozen copy costs a peer. By reading the code, the live index would take three things together. None was built, and a named cut got [an index of its own](joins-at-named-cuts.md) instead:

- Runs must keep the ended rows that a pin sees, and hide those born after it. An index that is built after the pin must read the archives too.
- The origins must give classes at the pin. A worker's log of classes reaches back seconds, and a numbering no further than its epoch, so the changed keys must come from comparing the two states. An hour changes 6% of the suppliers, and a month all of them.
- So an old cut needs classes of its own, about 4 bytes a key, and its sets then cut across the layout, as sets of numbers do.

## What the checks found

- After the scans, the benchmark's heap stayed 270 MB higher. An evicted column still referred to its field, and so to its dictionary. The second cache now leaves the parts altogether.
- `PinPropertyTest` failed on a write, and not on a pin. Snapshots had just made flushes keep overwritten tombstones, and in a flush of several segments such a one hid the newer row.
- The simulation lost an acknowledged cut in seeds 626 and 875. A sweep found it half made, it was completed, and the metadata was lost before the sweep looked there again. A sweep that spans a loss now does nothing.

## The fine print at 10d010e9

When a merge drops superseded rows, it first copies those that a named cut sees to files named `kept-*`. Versions that came and went between two cuts are not kept, and one that several see is kept once.
So a cut costs nothing at first, and at most one more copy of its indices. Those files take heap only while they are read.

The list has `kept_versions` and `kept_bytes` for each cut and each of its indices, and a total that counts shared versions once. They are for **one replica** of each shard, and `null` if a group does not answer within 5 s.
A cut can be deleted on a disk that is too full for writes.

A query at a named cut uses no join index or projection, and asks for none. It loads the columns that it needs into a cache of its own, which has a sixth of what [`columns`](../docs/operating/resources.md#memory) may have, is charged to `segments`, and is emptied a minute after the last such query.
So it costs by the size of its indices, and not by the rows that match. [The journal](named-cuts.md) has the times.

- `DELETE /{index}` gets 409 while a cut has the index.
- The `state` of a cut whose node died halfway is `making` or `deleting`. The metadata's leader completes or removes it, a minute later for the first. `DELETE` does so at once.
- If `accept-metadata-loss` forgets a cut, it is listed again from its shards once they have leaders. Should its name be taken, it gets a suffix. Until some group of an index has a leader, that index can be deleted.
- `accept-data-loss` keeps a cut wherever the surviving replica had it. Otherwise its `state` is `damaged`, `lost_shards` says where, and queries of those shards fail. So it is with a cut whose deletion the metadata has forgotten: delete it again.
- Backups and snapshots do not hold named cuts.
