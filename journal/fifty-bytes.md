# Fifty bytes a row

## The problem

With [one projection for a node](node-projection.md), an order of the real size took 28 bytes on the heap and 64 outside it, and more once a
query had read the segments. The aims, for one node with many such shards and 60 million suppliers on another, are 50 bytes a row apart from
dictionaries, 8 CPU-ms a shard for `spend`, and 4 for the mix without `export`. Nothing kept queries away from a node that had yet to build.

**The memory is met, at about 41 bytes. The CPU is not: `spend` takes 34 to 38 a shard, and the mix 20.** [The raw lines](../results/fifty-bytes.txt).

## What we changed

For memory:

- **A segment's columns are packed.** A code takes the bits that its range needs, in steps of the greatest common divisor. Columns in rough
  order count from the lowest of each block of 64, and a column of at most 256 values is written as places in a table. A projection's rows use the same steps and tables.
- **A segment's postings are its rows sorted by code,** packed too. They were hash chains, which only memtables need.
- **A key gets a projection only if its scans can repay one:** they must cost one cache miss for every 65,536 rows of their shards. One buyer's
  orders cost far less than that in the postings of real-size shards, and far more on `standard`. So the second projection, of 38 bytes a row, is gone where it was large.
- **What a large projection serves is shed** from the segments once no scan has read it there for a minute, however much memory is free.
- **A write finds its sorted row through the segment's own sequence numbers,** in 4 bytes a row and not 7.

For builds. An index is *large* on a node from 8 million rows.

- **Large builds are tasks of the node's scheduler,** at its lowest priority. Any build is given up if the writes that wait for it take a quarter of the columns' budget.
- **A node that lacks a large projection declines,** as a replica that is behind does, and the exchange asks another. The request says whether another is left, so a cluster that
  is cold all over is slower by two round trips, and no more. We have run this only in the simulation.

For speed:

- **A scan in order tries the projection first,** a slice at a time, and only a slice that overflows its page is read from the segments. Before, any scan that streamed rows for a long
  list read every segment once for each key batch: one `threeway` visited 309 million rows to find 324,000. The suppliers' side had the same fault.
- **A projection can test a Bloom filter,** so a filter no longer sends a scan by country back to the segments.
- **Rows come in the order of their keys,** so a row's place in the list needs no hash table. A bit for each key spares most look-ups among the added rows.
- **Each node gives only its part of a sorted join's candidates.** A few shards are asked first where the best rows end, and that bound goes to all. The try counts only if its
  last row is within the bound. It applies from four groups on, so the runs below did not use it, and it has not been timed.
- **Heaps from 12 GB have regions of 32 MB,** since at the real size most columns and lists of keys were over half of a region of 8. We did not time that by itself.

## Measured

Two virtual machines of 8 cores and 32 GB, one copy: `--profile full --order-shards 9` on one, which is all that its 24 GB of free disk hold, and the suppliers, the
buyers and the generator on the other. Both coordinate. The cache is off, three connections ask one query after another, and 2,000 writes a second run beside them. That is five times these
shards' share of the orders' writes, and a tenth of the suppliers'. CPU is the whole of both processes, divided by the queries. It includes the writes, which take about 0.3 cores, and one
rebuild on the suppliers' node, which ended during the first `spend`. It is one run, of c568d84 with bad0ac6. Plain loops checked 210 of the 11,291 answers, 30 of each kind, and none was wrong.

| | CPU-ms a query: orders' node | suppliers' node | both, for each of 9 shards | aim | p50 ms |
| --- | --- | --- | --- | --- | --- |
| `spend`, twice | 167, 180 | 176, 127 | **38, 34** | 8 | 168, 162 |
| `latest` | 31 | 49 | 8.9 | | 74 |
| `top` | 97 | 52 | 17 | | 101 |
| `buyer` | 3.4 | 2.7 | 0.7 | | 7 |
| `search` | 14 | 15 | 3.2 | | 28 |
| `threeway` | 233 | 399 | 70 | | 279 |
| `idle` | 671 | 744 | 157 | | 432 |
| the mix, twice | 95, 101 | 86, 86 | **20, 21** | 4 | |

In a profile of `spend`, the store's scan of the orders was about 53 CPU-ms, or **6 a shard**, where it had been 22 to 30. Its scan of the suppliers was about 60. The other 175 are sorting,
encoding and translating the keys and making a table of them. Nearly all of this is paid for each key and not for each shard, so 15 shards would hardly add to the total. With so few orders
the planner also lets them drive some queries, through a filter on the suppliers, which it would not do with 480 shards.

| the orders' node, after those runs and a full collection | MB | bytes a row |
| --- | --- | --- |
| the projection by domain | 1,841 | 24.5 |
| the heap, but for dictionaries | 1,218 | 16.2 |
| **together** | | **40.8** |
| dictionaries and translations, of 60 million domains, as the pool counts them | 3,189 | 42.5 |

While a projection is built again the old one serves on, so the peak is about 65 bytes a row, all of it charged to the pool. The process was at most 17 GB resident, mapped files included. The suppliers' node
kept 6.9 GB in projections by country, category and domain, which is over 100 bytes a supplier.

**Disk and loading needed no change.** On f5f98ea, 50 million orders loaded in 344 s into one node with the generator on the same 8 cores, at 32 CPU-µs a document. They took 13.3 GB, and at most 14.6
with the log and the merges. An order takes 265 bytes and a supplier 221. Most of that must be the source, whose values are all in columns too.

**Warming is slow.** The first query after the load took 41 s, filling dictionaries. Two builds of 45 s followed, since the first lacked a field that later queries read. The mix took two minutes more to settle.

## What failed

- **Small builds on the scheduler.** We first put every build there, and a missing small one beside the heavy queries. On `standard`, two nodes on one machine, a cold start then refused 5,690, 3,894 and
  5,379 queries, against 4,021, 3,041 and 3,482 on f5f98ea. We suspect that in a cold JVM most queries count as heavy, and that the build which would relieve them waits its turn. One build, switched between runs, then refused 5,544, 5,158 and 5,997 with small builds on the scheduler, and 3,867, 3,481 and 4,802 with them beside the merges. So they are back
  there. Warm, p99 was 39, 31 and 612 ms in the first three runs, against 110, 35 and 44. We did not find the cause of the 612.
- **Fetching each key's first row ahead of the scan,** in a tight loop so that the misses would overlap. `NodeBenchmark` on two shards took 15 to 18 CPU-ms for `spend` with it and 9 to 11 without, switched three times in one run.
- **The same trick in the build** gained little: 27 and 30 s for 75 million rows, against 29 to 42 before, and then 45 beside other work. It stayed.

## Tests

`PackingTest` and `PostingsTest` compare the packed forms with plain ones. `LargeProjectionTest`, `PagingTest`, `SampledBoundTest` and `ExchangeTest` cover the rules above.

Planted bugs that were caught: a projection for every key, a build that is never given up, a node that stays cold without room, no shedding, no rebuild for a new dictionary, places that do not start again from the top,
stamps settled early, a worker that never or always declines, a bound that is ignored, and a bound that is trusted. One was not: leaving out the guard against overflow in the common divisor.

`bin/cutline check --term-cap 40 -Dcutline.projections=random` found no violation with a kill, a pause, a partition, an emptied disk and a lost shard. It replayed 3,366 joins, in one run.

## What is left

- **A key costs too much before it reaches a scan,** as above. And each key that has orders still costs two cache misses in the projection, which only numbering the keys in a useful order would spare.
- **A field that one query reads widens a projection** for ten minutes or more. That took the suppliers' by country from 801 MB to 2,722. An `export` would likewise add `_id` to the orders', beyond the 50 bytes.
- A build takes one core, and on a node that is fully busy a twentieth of one.
- The columns and dictionaries that a first query needs are still built on its path, unless the node has been asked for them before its last commit.
