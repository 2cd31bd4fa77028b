# Numbers for keys, on which replicas agree

## The problem

At the real size a `spend` sent a million keys to every worker, and each node passed over them many times. A spike showed a way out: each shard of the selective side numbers its keys in a
useful order, and sends a bitmap. It kept everything in one process's arrays, was given its order, and never changed an epoch. This entry is about the origin's side in the real store.
[The engine's side](join-index-engine.md) has its own. The aim was 18 CPU-ms over 64 shards of 937,500 suppliers, and 160 kB for a `spend`.

Figures are from [`OriginBenchmark`](../shard/src/test/java/io/cutline/shard/store/OriginBenchmark.java), on a machine that other work kept busy. Trust no difference in time under a third.
The current ones are in [docs/performance.md](join-index-numbers.md#numbering-60-million-keys).

## What a number names

| a number names | kB after an hour: `spend` | `top` | `idle` | |
| --- | --- | --- | --- | --- |
| a version of a row | 349 | 98 | 417 | The simplest. But every update leaves a hole, and an alias that each worker must learn and jump to |
| **a document, while it keeps its key** | 156 | 21 | 65 | |

Both were run on two shards. The first is the same code, less the test for an equal key in `Numbering.addWrites`.

The spike had the second, with columns that are overwritten and an undo log, which is where two of its traps lay. We took the second for the outside and the first for the inside. Each version has a *slot* that never
changes, so a cut is only a count of writes, and a list maps the later slots to numbers. The price is a numbering for each key column.

## Agreeing

An epoch is one log entry, `Write.Renumber`, which takes no sequence number, and names the epoch that it replaces. So any replica may propose one, and the second of two does nothing. Applying it only notes the sequence number.
Sorting and following happen later, from ordinary readers, while the shard's floor is held down. The write path does nothing else.

The numbers cannot be worked out again once merges have dropped the rows that were sorted. So they are stored: a file beside the segments, and the writes since in the commit. The file has the keys too, which makes it 46 bytes a row.
Without them a dead number could not be spelled, and each of 42 workers would make the origin read every key from Lucene. That took about 2.5 CPU-s a shard, against 0.05 from the file.

A replica that loses any of it declines, and proposes the next epoch. A name includes the digest of the sorted keys, and each set carries the digest of the later ones, since a group that has lost writes gives the same numbers again.

## Changing epochs

A change at the cut would make every worker fetch 4 MB at once, while queries wait. Instead both epochs follow the writes, and for 10 s sets are in the old one and name the new. A set's extent also reaches only to its own
highest number, so a new supplier holds up only the queries that select it.

## Filtering

Columns are bit planes over a sorted table of the shard's values, with the lowest and highest code of each 1,024 slots. That needs no Vector API and no limit of 256 values: the 257th adds a plane. A condition on one column is tried on
the table and never on rows, so it may be any expression that cannot fail. All else goes to the ordinary scan.

| tried, on 8 shards | `spend`, CPU-ms | `top` |
| --- | --- | --- |
| six passes over the whole bitmap | 35 | 11 |
| passes over the words in use | 32 | 8 |
| the first, when the order happened to begin with `country` | 19 | 13 |

We guessed that the passes were the cost. It was cache misses: with `country` third in the order, a hundred runs lie a hundred jumps apart, for the same bytes. The model of an order now prices the zones that a set touches.
It then chose `country, category, verified, rating`, as the spike had been told to.

A loop over 16 words for each plane was 1.6 times as fast as a loop over the planes of each word, and 2.6 times with planes laid out so. That helps only sets in no useful order, whose cost is on the workers, so neither is used.

The model takes columns to be even and independent, and any range to pass a third. So it overrates a narrow range: when a sixth of the scans asked for the largest 2% by `employees`, that displaced `rating`.
Their sets fell from 1,629 kB to 753, and `spend`'s rose from 146 to 484. It does not know how often a column changes.

## The first joins after a load

One node on four cores, with `standard` and 50 joins a second from the moment of the load, refused 328 of 1,000 joins with the join index, and none before it. [The refusals have gone since, and the delay has not](first-joins.md).

| tried | refused |
| --- | --- |
| joins wait up to 4 s for a small join index, which is built on every core (0664d425) | 498 of 787, against 444 without. Untrained, on three cores, at 40 joins a second |
| the build's helpers are tasks of the scheduler, so that flushes give way (ec9b7478) | 117, the same way at 20 joins a second |
| and its columns of text are left for a second build, and the wait is 1.5 s (295d9d37) | 29 so. But 326 of 1,000 in the first set-up, and 528 under a profiler |

We guessed that a build of 4 million rows takes a second or two. In cold code beside that load it took 10 to 23 s, so the joins waited and then went by their keys anyway. As heavy tasks its helpers got 5% of the CPU, against 19% as threads.
The compiler took a quarter, and queries two fifths. Leaving out the text is the one idea that looked promising, but a later column then waits behind the second build. Runs differed too much to show a gain, so all three were taken out.

Two things stay. The third scan of a small shard proposes an epoch that begins at its own cut, and waits for it, which saves a tick and a cut. And the loader fetches a slab's rows before it packs them, since a third of its samples were
cache misses there.

## The thresholds at 10d010e9

A shard numbers a key once joins have selected its rows by that key a few times, for at most eight keys. It sorts them anew after writes to 4 to 6% of its rows, or when filters come to use other columns, and the log names each
order of a large shard. An index's shards take turns, at about 300,000 rows a second. Numbers that no join uses are dropped after writes to a third of the rows.

Each key takes 22 bytes a row on disk beside its text, and twice that after a sort, until joins have run for some minutes. With five columns in use it takes about 10 bytes a row of `columns`, and a sort needs 48 more. All numberings have a third of that use's limit.
A replica that lacks the memory, or 1 KB of free disk for each row of the shard, does without, and joins are slower. So does one whose `numbering-` file is damaged at a start, until the next sort.

## Numbering 60 million keys

What all 64 shards of suppliers together spend to turn a filter into [numbers](../docs/architecture.md#one-join), an hour of writes after they were sorted. It is twice what 32 shards of the real size took on one thread of a busy machine,
with the CPU's caches emptied before each of 24 queries, and every answer checked. The last two columns were scaled from two shards. The program is [`OriginBenchmark`](../shard/src/test/java/io/cutline/shard/store/OriginBenchmark.java), with the arguments `DIR 32 24`.

| query | keys | kB | CPU-ms: mean, most | in no useful order: kB | CPU-ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| `spend` | 1,260,000 | 139 | 16, 32 | 2,356 | 82 |
| `top` | 600,000 | 21 | 11, 14 | 832 | 36 |
| `threeway`, without its buyers | 1,260,000 | 117 | 10, 18 | 1,401 | 46 |
| `idle` | 3,420,000 | 65 | 9, 15 | 3,635 | 37 |
| `search` | 36,000 | 104 | 11, 18 | 103 | 12 |
| a range of `employees`, which is not in the order | 1,430,000 | 1,867 | 95, 143 | 2,709 | 77 |

Testing 16,500 given numbers takes 4 CPU-ms, and fetching two columns for them 46. A shard takes 3 CPU-s to number the first time, 0.9 to renumber, and 0.05 to spell for a worker.
