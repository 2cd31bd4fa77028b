# Joins that do not fit

Two million suppliers are charged 460 MB as a join table. On a 2 GB heap that fits once, and with nowhere to spill, a table
half as large again, or two at once, would be refused with 53200. The aim: a big join, grouping or sort always finishes; six at once finish too; light
queries do not wait for them; and no one node has to hold the whole driving side.

The figures are from `explosion` (20 million orders, 6 million suppliers, no replicas, no writes) on six nodes with 2 GB
heaps. Other jobs held the 32-core machine at a load of 90 to 130, and no cluster ran for more than three minutes, so the
compiler was still at work. Bytes can be trusted. Times are upper bounds, and only neighbours should be compared.

## Spilling (`5662b03`)

There is one mechanism. An operator takes a temporary file and writes *runs* of blocks into it. Each block's place and CRC
stay in memory, so the file has no format, and nothing in it is trusted. The file is unlinked as it is opened, so a killed
process leaves nothing. Spilling stops 1 GiB short of a full disk, because the shards share that disk, and a copy that
cannot write is dead.

Memory has two limits. What could go to disk is refused at three quarters, and the last quarter is kept for pages on their
way, which could not. An operator is always allowed a sixteenth of its query's budget. Otherwise the second table of a query
would get the crumbs of the first, and a light query would spill because a big one was running.

| operator | when it is refused memory |
| --- | --- |
| join | Both sides go into 32 partitions by key. The table's keys still reach the shards, as a Bloom filter. |
| aggregation | The groups' states go into 32 partitions, and each is merged alone, spilling again if need be. |
| sort | Sorted runs, merged 64 at a time. |
| limit for each group | Nothing. It now sorts by the group as well, and remembers one row. |

**Hot keys.** The textbook join partitions again and again, and keeps a second method for a key that no hash splits. I built
only the second method: a partition that is too large is loaded in pieces, and its input is read once for each piece, with
one bit a row to remember a match. That also covers joins with no key. It is quadratic past 32 times the memory, which on a
2 GB heap is a table charged 15 GB.

**DISTINCT aggregates** kept a set of seen values that could not be merged. Each now has an ordinary aggregation in front of
it to drop repeats, so it spills with no code of its own.

## Queueing (`a482e43`)

| way | trouble |
| --- | --- |
| reserve memory by the planner's estimate | only joined scans have one, and none says how many groups there will be |
| wait for memory when it runs out | the waiters hold memory, so they can deadlock; and they keep the places of light queries |
| only spill | each query still needs its pages, and 64 may run |
| **drop everything, queue, and start over** | some work is done twice |

Only the last was built. The cut makes it safe: a second run reads the same rows. A query that passes 1/32 of the node's
query memory moves to one of two places for big queries. If both are taken it goes on while the node is under half full, and
otherwise starts over in the queue for those places. A query that has given a row cannot start over, and spills instead.

The same move covers workers, which cannot spill. One batch joined many-to-many can make millions of groups there. A query
that is refused memory anywhere runs once more, sending workers only filters, so that all its growth is on the coordinator.
For the same reason a table is now broadcast only up to a sixth of `query_memory`.

Queries moved from virtual threads to pooled platform threads. They used to yield every millisecond, but joining two million
rows into one batch, or reading a file, has no place to yield at. I did not measure the two against each other.

## Dividing the join (`58df000`)

The usual way is to hash both sides across the workers. Then every worker holds rows from every other, and one death loses a
part of everything. It was not built. Here the driving side is divided by the shards that it comes from. Each *share* is a
whole query at the same cut: one node fetches those suppliers, pushes their keys, joins, and returns a partial aggregate or
its top rows, in one reply. No row passes between shares, so a share whose node stops answering pings is simply run again
on another, and failing that by the coordinator. A key that is in two shares fetches its orders twice.

It is right only if each output row stems from one row of the table. That holds for inner joins, and for left, semi and anti
joins with the table on the left. Other tables are fetched by every share, so they must be small, and plain scans: two
shares might see different rows of a `LIMIT`.

| driving rows | | one coordinator | in shares |
| --- | --- | --- | --- |
| about 600,000 (2 shares) | time | 0.45, 0.54 s | 0.40, 0.45 s |
| | most charged on a node | 136 MB | 68 MB |
| 2,000,000 (6 shares) | time | 2.06, 2.17, 2.36 s | 1.23, 1.24, 1.28 s |
| | CPU of all nodes | 6.7 to 7.5 s | 7.5 to 8.3 s |
| | most charged on a node | 466 MB | 86 MB |
| | bytes shipped | 112 MB | 113 MB |
| | orders visited (599,752 match) | 608,157 | 623,217 |
| 6,000,000 (6 shares) | time | 24.7 s, on a colder cluster | 6.6, 7.0 s |
| | most charged on a node | 477 MB, and 627 MB spilled | 366 MB, nothing spilled |

Shares take a tenth more CPU, and gain little at 600,000 rows. So a share has at least 250,000 rows, and smaller joins stay whole.

Six 2,000,000-key joins at once, timed to the last answer, with one client sending a light join through the first node:

| | through one node | through six | most charged on a node | light join, median |
| --- | --- | --- | --- | --- |
| undivided | 14.7 s; 4 started over, 154 MB spilled | 6.1, 8.4, 5.8 s | 579 MB | 73 to 189 ms |
| in shares | 11.5, 3.4 s; 4 started over | 12.2, 6.1, 6.1 s | 177 MB | 99 to 380 ms |

All finished with the same rows, and no node had a full collection. The first figure of each cell is from a colder cluster.
I had expected shares to win here too. Through six nodes they do not: the work was already spread, and they took a fifth
more CPU. The light join was never queued, but it was not fast either, and on a shared machine I cannot say how much of that is
ours. A p99 of 150 ms beside six big joins was not shown here; [later runs](key-explosion.md#on-quieter-machines) measured it.

In a separate run the benchmark sent eight such joins within two seconds. The last took 4.2 s, and DuckDB agreed with all eight.
A `GROUP BY` with 6 million groups spilled 226 MB and took 11.5 s.

## Checks

`RandomPlansTest` also runs with 2 kB and 30 kB of memory, and with shares of 2 and 20 rows. `BigJoinsTest` runs six
joins at once on real processes that must spill, with a worker paused and then killed.

| planted bug | caught by |
| --- | --- |
| a piece of a partition forgets earlier matches | `SpillingTest` |
| a spilled table's filter drops a NULL that matches NULL | `RandomPlansTest` |
| no queue for big queries; no second run after a refusal | `CrowdingTest` |
| a semi join divided by its right side; an anti join after the divided one | **nothing at first**; now `SharingTest` |

The comparison with PostgreSQL, run with 20 kB of memory and shares of 10 rows, found a bug that all of these had missed.
Three of 1,000 random joins failed with an internal error. A share was sent every table of its query, even the one that it
was helping to fill, and writing its part of EXPLAIN ANALYZE mixed the two up. No rows were wrong. A fourth ran into the
five-minute timeout. After the fix, and with 200 kB, all 1,000 agreed, but one still took minutes. A stack dump found it in
the quadratic case above: the query's other tables held its memory, so each piece got only the assured sixteenth.

That case came back the first time that `StrainedTest` ran with its default seed: with 16 kB, one join with a large
intermediate result ran for the whole five-minute timeout. My first guess was that larger pieces alone would cure it. The time
then moved to an aggregation that opened a file for every few groups, and to blocks of 512 bytes, each a system call or two.
Now an operator may hold a quarter of what its query has spilled so far, up to 512 kB, and blocks grow with that. The test is
unchanged and passes, though that join still takes most of a minute. At the default limits an operator had more room already.

## Limits

- A join is divided only if it ends the query, or an aggregate or a limit follows it. Under a full sort it is not.
- A partial result must fit one reply (35 MB with six shares on 2 GB heaps). If not, the coordinator does that share again itself.
  So it does with [joined rows](exports.md) that cannot come in stints: those of a left join, or of a share that has spilled.
- A share is hedged only when its node falls silent. A slow node sets the pace.
- A join that has spilled gives no row until it has read all its input, whatever the `LIMIT`.
- Two big queries that run for minutes make later big ones wait, if memory is short or they are to be divided.
