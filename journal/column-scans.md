# Column scans

## The problem

A join sends each node a list of keys, and the node must find their rows in 80 small shards, each of several segments and a
tail. An earlier spike measured Lucene's own queries at about 700 CPU-ms for one such join, and arrays with a node-wide
dictionary at 9. The same code must serve one key or 65,000, and a shard of 8,000 documents or of 8 million, in a 2 GB heap.

## What we built

- **One representation.** Every column is an array of *codes*: a number's own ordered bits, or a keyword's place in a
  dictionary that the node's shards share. Codes take four bytes where they fit. Each block of 64 rows knows its lowest and
  highest. So one loop serves every type, and tails and segments share it.
- **Built on first use, and from then on before a segment is served.** A tail's arrays catch up when a scan asks, so writes
  pay nothing for them.
- **Postings are chains** through the rows of each key, under a hash table. Unlike sorted lists they can be appended to, so
  the tail has them too. Without that, one key would cost a scan of every tail.
- **Everything can be dropped.** Arrays, postings and dictionaries share 40% of the heap. When a dictionary is full, further
  segments get no codes for that field and are read through Lucene: slow, but right. A dictionary that has grown to twice the
  rows cached under it is started afresh.
- **`ORDER BY .. LIMIT`** keeps ranges of blocks from all shards in one queue, by the best value each could hold.

## Measurements

`NodeBenchmark`, freshly loaded: CPU-ms on one node for 80 shards of 8,340 orders with 60,000 keys, including opening the
readers and looking up the keys. A whole query costs six times this. The machine was oversubscribed, by up to ten times, and
its cores share one cache. Each range is over our runs of that version, and is as wide as some of the gains; the rows visited are exact.

| scan | first version (916fb50) | rows visited | now (66c29de), huge pages | rows visited |
| --- | --- | --- | --- | --- |
| 2,000 keys, since a date | 3.3 to 7.9 | 85,000 | 1.9 to 2.9 | 167,000 |
| 50 keys, since a date | 0.9 to 2.3 | 6,000 | 0.5 to 0.6 | 57,000 |
| newest 100 for 2,000 keys | 1.8 to 4.3 | 6,000 | 1.2 to 1.7 | 7,000 |
| newest 100 for 50 keys | 2.6 to 7.6 | 230,000 | 1.2 to 1.7 | 105,000 |
| 600 keys and one status | 3.3 to 7.4 | 66,000 | 1.8 to 2.1 | 666,000 |
| one buyer, since a date | 0.5 to 1.5 | 300 | 0.4 | 600 |
| 20,000 keys alone (220,000 match) | 21 to 46 | 221,000 | 13 to 14 | 221,000 |

After two minutes of writes, with tails, small segments and dead rows, the seven took 3.2, 1.3, 1.9, 1.4, 3.1, 0.9 and 18 ms.
The cache then held 122 MB, and the whole heap 357 MB for 240 shards.

One shard of 8 million orders with 3.75 million possible keys, measured between the two versions: 2.0 ms for 2,000 keys since
a date, 0.8 ms for their newest 100, and 56 ms for 65,000 keys, which visited exactly the 153,000 rows that matched. Its
columns, postings and dictionary took 502 MB.

## Wrong guesses

**That fewer rows visited means less time.** The first version took postings whenever they held under half the rows. The
profile showed a cache miss at nearly every hot line, and a row reached through postings is a miss in each column, while a
scan streams. It walked the postings of `status = 'open'`, a tenth of the rows, and was slower than scanning all of them for
the keys. A posting row is now priced at 16 scanned rows, and a key look-up at 24; those two are estimates that we did not
tune. The exception is a scan that one list alone selects. It takes postings up to half the rows, since we promise that such
a scan visits at most twice its matches.

**That looking up 2,000 keys once a node is free.** It was a fifth of all scan time: table, string and bytes are three misses
in a row. The look-up now takes each step for all keys together, and keeps hashes beside the strings. Posting chains advance
in step for the same reason.

**That the key test should have no branch.** Nanoseconds a row, in a loop on its own, for 2,000 keys of 60,000:

| test | ns |
| --- | --- |
| range clamped by arithmetic, then a bit, no branch (the first version) | 2.0 |
| range check and bit, both branches | 3.6 |
| masked byte table, no branch / branch | 1.2 / 1.1 |
| masked bitmap, no branch / **branch** | 1.2 / **1.0** |

The cost was the range, not the branch. The low bits of a code now index the bitmap, and only hits are checked for range.

Transparent huge pages (`-XX:+UseTransparentHugePages`) took 20 to 60% off the larger scans in one side-by-side run (the other
side was also being profiled), and made
no clear difference to the small ones. Part of the gain in the first table is theirs.

## Tests

Besides the property test of [readers](readers-as-of-a-number.md), which draws random filters, lists, sorts and budgets, we
planted five bugs here. Four were caught: stopping at a tie with the bound, -0.0 unequal to 0.0, no range check behind the
bitmap, and a key list that ignores its dictionary's growth. The fifth, old postings that see keys appended later, needs a
race, and survived the threaded test. `PostingsTest` now holds old postings while the builder goes on, and catches it.

## What is left

The aim was 1 to 3 CPU-ms for a whole query, and we are at several times that. The profile is now flat: the scan loop is
under a fifth, and the rest is cache misses spread over some hundreds of small parts, the key look-up on each of six nodes,
and gathering the output. Tuning will not close that gap. One set of postings for the whole node, which the spike measured at
1.4 ms when built once, might. That became [projections](join-cpu.md).

Several shards of 8 million documents do not fit the budget of a 2 GB heap. They would evict and rebuild in turn. Moving codes
and dictionaries off the heap, into mapped files, is the way out. [Later](real-size.md) we moved the codes, and found that files would not do.
