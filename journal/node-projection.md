# One projection for all of a node's shards

## The problem

A [projection](join-cpu.md) is a copy of some columns, sorted by a key. It lived on the heap and ended at 16 million rows, which is two
shards of the real size. So at that size every key was looked up once in each shard, and a `spend` cost about 100 CPU-ms a shard. The
figures for `standard` hid this, because there one projection covered all of a node's groups.

## The design

A node now keeps one projection for each index and key, over all its shards of that index, up to 2^31 rows.

- **Rows are packed, outside the heap.** Each field takes the bits that its range needs, and a row's fields lie together. An order under
  its domain takes about 26 bytes, with its share of the table of keys and the entry by which a write finds it.
- **A row that ends is stamped** with a count of seconds. A row with no stamp is visible, and one stamped before the reader's cut is not.
  Only the rest need the exact number, which is in a side table. Sorted rows need no sequence number of their own, since no reader is older
  than they are. This replaces a bit set that was copied every second.
- **New rows go to a second run,** on the heap, as before. The whole is sorted afresh from the shards after a write for every eight rows, or
  about two million writes if that is sooner.
- **Any set of shards can be read.** Within a key, rows are in order of their shards. Where it is cheap, the table of keys has a range for
  each replication group. Otherwise a scan searches the key's rows for its own. A shard that arrived after the build is read from its
  segments, beside the projection, until the next one. So the sets of groups that were planned together (`ProjectionScopes`) are gone.
- **Long lists are divided among cores by key batch,** and no longer by shard, which would repeat every look-up. A cursor can only say "all
  batches before this one", so their results count in order (`KeyBatchOrder`).
- **Memory is charged to the pool before it is taken, and freed when the last scan lets go.** The collector has no reason to run for it.
- **The build adds nothing to the cache of columns.** It holds one column of one segment at a time. Once columns have taken a quarter of their
  budget, arrays and postings of a projected field that no scan has used for a minute are dropped. One that is wanted again is kept from then on.
- **Dictionaries hold UTF-8 in large arrays,** at about 24 bytes and the text, against 64 and the text. A segment's keywords are looked up from
  Lucene's bytes. The first 131,072 values stay as strings too, so that a column of few values makes no string for each row.

## At real size

`RealSizeBenchmark` (now [`NodeBenchmark`](../joinindex/src/test/java/io/cutline/shard/store/NodeBenchmark.java)) on one virtual machine of 8 cores and 32 GB, with a heap of 16: eight shards of 8.3
million orders, with domains drawn from 60 million. Ten minutes of writes lie on top, and the cut is behind the last. It times **only the store's scan of the orders**: looking up
the keys, the filter, visibility and the batches. It leaves out the suppliers, the wire and the aggregate. Each figure is the mean of six queries, all
checked by plain loops over the generator. Before (7789aef) and after alternated, two runs each. [The raw lines](../results/node-projection.txt).

| CPU-ms a shard | keys | before | after (5010d84, 4078aa1) |
| --- | --- | --- | --- |
| `spend` | 1.15 million | 133, 164 | 30, 22 |
| `top` | 600,000 | 114, 115 | 12, 9.4 |
| `buyer` | one | 0.13, 0.28 | 0.05, 0.04 |
| `search` | 30,000 | 5.4, 6.0 | 0.82, 0.75 |
| `threeway` | 1.15 million | 100, 141 | 25, 19 |
| `idle` | 3.3 million | 253, 332 | 71, 51 |
| these, weighted by their shares (no `latest`, no `export`) | | 87, 103 | 17, 13 |

| bytes a row | before | after (4078aa1) |
| --- | --- | --- |
| heap, after a full collection | 105, 104 | 28: 8 that an open shard takes, 16 in the cache (the dictionary, and what little was not shed), 4 uncounted |
| native memory | 63, 63 | 64: 26 by domain, 38 by buyer with `_id` |

The same scanning code differed by a quarter between its two runs, so trust no smaller difference. The cost is now paid for each key and hardly for each shard,
so it should fall with more shards on the node; we loaded only eight. The first queries after opening still took 29 to 46 s, in building columns. The two builds
then took 35 to 48 s and 47 to 73 s, one after the other, while scans went on from the segments. Until the shedding, the heap held 119 bytes a row.

## Whole queries

Two nodes and the generator on one such machine, one replica, before (c38936d) and after (feaaf43) alternating. On `standard` a node then has 240 shards. CPU is
all of the nodes' in 30 s, writes included.

| | CPU-s before | after | p50 / p99 ms before | after |
| --- | --- | --- | --- | --- |
| `standard`, 300 joins and 20,000 writes a second | 85, 91, 87 | 80, 92 | 3.0 / 25, 4.3 / 31, 3.3 / 24 | 3.0 / 18, 3.5 / 19 |
| the same, on a machine that grew slower with each run | 100, 117 | 82, 100 | 5.9 / 53, 19 / 157 | 3.0 / 17, 3.9 / 27 |
| `slice`, 4 `spend` a second | 26, 29 | 22, 24 | 50 / 192, 57 / 223 | 47 / 175, 49 / 162 |
| `explosion`, 18 `aggregate` | 58, 57 | 56, 62 | 620 / 1,186, 658 / 1,260 | 585 / 968, 666 / 1,140 |

So `standard` costs the same, and its p99 is no worse. The second row ran "after" first, which flatters it. `slice` has only two shards a node, and gains a sixth. `explosion`
did not move, and we did not look at whether its keys went as a list, which a projection needs. We timed neither three replicas nor a node's death.

**The scan alone is slower on small shards.** `NodeBenchmark 240 8340 60000`, CPU-ms for one group of three, just after the load, one machine:

| scan | before, two runs | packed | packed, `malloc` on huge pages | packed, text by offset, huge pages (feaaf43) |
| --- | --- | --- | --- | --- |
| 2,000 keys, since a date | 0.52, 0.40 | 0.66 | 0.58 | 0.78 |
| newest 100 for 2,000 keys | 1.00, 0.67 | 0.97 | 0.91 | 1.28 |
| 600 keys and one status | 0.15, 0.13 | 0.15 | 0.19 | 0.20 |
| one buyer | 0.015, 0.016 | 0.026 | 0.028 | 0.018 |

These are noisy, but all lean one way. With eleven rows to a key, a filter on one column now fetches whole rows, where it read one narrow
array. A profile also showed a sixth of the time in comparing keys a character at a time, which 5010d84 replaced; this table was not taken again.
The loss is a few tenths of a millisecond in a join of about nine, writes included, and does not show in whole queries. We kept one layout.

## Where it differs from the experiment that it follows

A stand-alone experiment, on arrays of numbers, came first. It took 204 to 221 CPU-ms for the same list of text keys on 45 shards.

| it had | here | why |
| --- | --- | --- |
| a key's rows newest first | in order of shard | Scans of some shards need that order. With two rows to a key at real size the keys are the cost. Not measured against the other |
| an ended row found by key and date | by shard and sequence number, in 7 bytes a row | Dates can be equal, and a projection need have none |
| writes merged in, in one pass | built again from the shards | One way to build. It costs about a minute of one core for 67 million rows, every few hours at a node's share of the writes |
| arrays on the heap | native memory | It gets no huge pages unless they are asked for before it is touched, so large blocks are mapped directly. We expected a gain, and saw none beyond the noise on these virtual machines: `idle` took 74 CPU-ms a shard with them and 73 without |

## What failed

- We first let a scan of some groups pass over the other groups' rows, and test each one's shard. `KeyExplosionTest` failed: it visited just over
  twice the rows that matched, which is the most that is promised. Hence the search within a key.
- Text first lay in pages, behind a row number. That was four cache misses a value, and `buyer` took nearly twice as long. A row now holds the offset.
- Shedding first stopped as soon as columns were under a quarter of the budget again, which left about 28 bytes a row that nothing read.

## Tests

`-Dcutline.projections=on`, `off` and `random` force, forbid or drop them. `StrainedTest` runs its comparison with PostgreSQL in all three, and so
does `RandomPlansTest`. `ProjectionPropertyTest` now reads any set of shards, and checks that no native memory is left.

Planted bugs that were caught: stamps settled a second early, a search that skips one shard too many, a hash trusted in the dictionary, no shedding, and
a key batch counted after an overflow. One was not: with the worker ignoring the order of key batches, `RandomPlansTest` still passed, since that takes a
race that it seldom runs. `KeyBatchOrderTest` tests the rule by itself. `ScanTaskTest`, which a reviewer added, forces that race and catches it.

`bin/cutline check --term-cap 40` found no violation with `random` or `on` (a kill, a pause, a partition, an emptied disk and a lost shard; about 2,700 joins replayed in each), or
with `off` or `auto` (three of those faults). That is one run each.

## What is left

- **A key still costs 150 to 200 ns** on each node, for hashing its text and four cache misses. That is `spend`'s whole cost divided by its keys, and most of it is what sending
  dictionary numbers would remove. Keys from another node also still arrive as strings.
- **Scans in order do not use projections.** `export`, `latest` and the planner's samples read segments, so in the whole mix the arrays that they need stay.
- **Each key has its own projection,** with all the columns that its scans read. Two of them take more than the 50 bytes a row that we aimed at.
- A build takes one core, and holds the writes that arrive meanwhile. Nothing steers queries away from a node that has no projection yet.
- A rebuild needs room for the old and the new together. Without it the old one serves until it is twice as worn, and is then dropped first.
- One key batch is one thread's work, however many rows it has. If its result overflows a page, the scan goes on in order, from the segments.
