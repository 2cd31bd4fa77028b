# Many groups

## The problem

Groupings of a million keys had been reported as 20 to 50 times slower than DuckDB's. On four shared cores and 4 million rows we found 3 to over 18 times.
For 400,000 groups, 2.7 million partial rows travelled in 22 requests, and one thread merged them.

## What was done

1. **A worker's table may take four pages** while the node has memory to spare, since a group is several times larger in a table than on the wire.
   Before, a slice overflowed at about 100,000 groups, was thrown away, and was read again in pieces.
2. **A node merges its slices,** if they found repeats at all.
3. **A worker stops grouping** once it has 65,536 groups and nine rows in ten began one. It then sends a state for each row.
4. **The merge is partitioned** (`PartitionedGroups`) once it outgrows the cache. Rows wait for a round, in which idle cores first divide them by hash and then
   each fill a partition. Between rounds only the query's own thread runs, so charging, spilling and cancelling are as they were. The threads are the
   scheduler's (`CpuScheduler.forEach`), so on a busy node there are none.
5. **`KeyIndex`** keeps half the hash in its slot, which saves a cache miss, and compares whole numbers without asking their type.
6. **`count(DISTINCT x)`** dropped repeats twice, and now does it once. Calls with different arguments were grouped by all of them together, which made nearly every
   row a group. Over a plain scan each now has a reading of its own.
7. **A grouping that is used twice runs once,** if some use needs all of it anyway, as `n = (SELECT max(n) FROM t)` does. Otherwise each use keeps its copy,
   since a filter or a join's keys may leave that a few rows to read. A subquery with no grouping is still read for each use.

Long-lived threads, each with a queue for its partition, would overlap better than rounds. They were not built: each would have had to spill and fail by itself.

## Measured

Milliseconds, on a machine whose other 28 cores were busy; the same query moved by a half from one minute to the next. "Before" is 48d38fed, and the best
of up to four runs. "After" is a median of five, as in [the results](../results/cliffs.txt). So the comparison leans against the change.

| grouping of 4 million rows | before | after | PostgreSQL | DuckDB |
| --- | ---: | ---: | ---: | ---: |
| 400,000 scattered keys | 392 | 193 | 425 | 57 |
| 1 million close keys | 373 | 413 | 1,465 | 35 |
| 4 million close keys | 562 | 618 | 1,067 | 95 |
| two keys, nearly a group a row | 1,627 | 1,061 | 5,449 | 124 |
| 200,000 texts | 717 | 326 | 1,941 | 118 |
| `count(DISTINCT)` | 630 | 190 | 471 | 45 |
| the same by kind | 1,389 | 340 | 2,382 | 83 |
| two `DISTINCT` calls | over 4,000 | 408 | 5,257 | 177 |
| used twice | 1,072 | 310 | 2,276 | 77 |

**Close keys gained little or nothing.** Their best runs afterwards were 277 and 424. An array had already served them without a hash, and their rows are spread over the shards, so a
slice sees a key about once and nearly every row must travel. We had expected hashing to be the cost. Once it was cheaper, the largest items in the profile were clearing and copying
arrays as they double. We are still 2 to 12 times slower than DuckDB, which encodes and sends nothing. All nodes shared the four cores, so the parallel merge could gain less than it would on
machines of their own, and that was not measured.

## TPC-H

Profiles of the slowest queries led to four small changes.

- Several coded text keys are packed into one number, and doubles are added and multiplied in loops with no test, and checked afterwards. Query 1 went from about 215 to 140.
- A condition on one keyword is evaluated once for each code (`ByCode`), and `date_trunc` and its like once for each day of a batch (`ByPeriod`). Counting events by day went from 98 to 49.
- Whole numbers under the cap go as an exact list, where the costs, fitted to text, chose a Bloom filter. At first that also sent the table to the workers, and query 10 went from 140 to 235.
  With the list alone it took 97. Under the [new planner](join-order.md) the table is sent again, and it takes 170.
- Before a sort of which only each group's first row is wanted, rows that are already beaten are dropped (`GroupBestFilter`).

At scale 1, with these and the new order of joins, every query is faster than PostgreSQL's. The geometric mean is 1.73 times DuckDB's after two passes to warm up,
and 1.33 after about twenty, one run each. So the target of 1.5 is met only once the compiler has caught up. Before these four changes two passes gave 2.02. Query 18, a grouping of 1.5 million close keys,
is the worst, at seven times.
