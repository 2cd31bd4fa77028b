# Cliffs

## The problem

Tried from outside, four shapes of query were 16 to over 100 times slower than PostgreSQL. We wrote those and their relatives as
[47 queries](../harness/scripts/workloads/cliffs.sql) over 4 million events. At 48d38fed twelve of them did not end in 4 s.
The groupings among them have [an entry of their own](many-groups.md).

Times are milliseconds on four cores of a machine that others were loading, so only large differences mean anything. "Before" is the best of
up to four runs on three nodes with three copies. "After" is the median of five on three warm nodes with one copy, and PostgreSQL 15 had the same cores
and B-trees on the keys and on the time. [The results](../results/cliffs.txt) have every query. No answer differed.

| query | what was done | before | after | PostgreSQL |
| --- | --- | ---: | ---: | ---: |
| `LEFT JOIN … ON a = x OR b = x` | a hash join for each alternative, and the rows that meet none | over 4,000 | 13 | 7.7 |
| the same `OR` in a correlated count | a grouping may be copied for the alternatives | over 4,000 | 10 | 4.7 |
| `x IN (…) OR y IN (…)` | in `WHERE` it need not tell false from NULL | 625 | 178 | 241 |
| `EXISTS (big join)` in a select list | it is a `LIMIT 1`, which top-N pushdown serves | 954 | 4.6 | 2.1 |
| ten ranges joined to the events | the ranges filter the scan | 323 | 3.7 | 0.5 |
| 2,000 ranges that cover all the events | an index on the build side | over 4,000 | 118 | 688 |
| a count of the next minute's events | both | over 4,000 | 6.4 | 0.8 |
| `NOT EXISTS` an event of the same user just before | both | over 4,000 | 32 | 1,464 |
| `EXISTS` a later event | the greatest time settles it | over 4,000 | 3.4 | 12 |
| the latest event before each of 51 | buckets | over 4,000 | 12 | 0.4 |
| `OFFSET 500000` | the rows before it are only counted | 1,256 | 32 | 70 |
| the ten rows after `(at, id)` | an `OR` skips blocks too | 17 | 3.2 | 0.2 |
| `a = 1 OR b = 2` | the postings of both | 38 | 2.4 | 0.2 |
| a narrow range of a scattered number | postings, once they pay | 18 | 2.4 | 0.2 |
| `LIKE 'prefix%'` | the segment's sorted keywords | 167 | 5.0 | 161 |
| `at::date = …` | it implies a range | 80 | 4.0 | 119 |

## Joins on ranges

There is no new kind of join. The hash join asks `Candidates` for the rows that a row may match, and still tests each pair with the whole condition.
So the index and the filter need only never lose a match, they can ignore whether `<` is strict, and every kind of join, spilled or not, has them.

- **The index** (`RangeIndex`) sorts a key's rows by one bound, and keeps a tree of the other's greatest values. That one structure serves a point
  in intervals, intervals around points, and overlaps. It is built only once the join has tried four pairs for each row, so a join with short chains never pays.
  It holds abbreviated keys, one long for a value of any type, which sorts now use too.
- **The filter** (`RangeFilters`) gives the scan the union of the build side's ranges, 2,048 at most.
- **Buckets** (`BoundBuckets`). With one inequality a row meets half the table, and no index helps. But rows between two neighbouring bounds meet the
  same rows. So workers aggregate by bucket, or keep each bucket's first rows, and only those are joined.

Two other designs were weighed and not built. A sort-merge band join would send both sides to one node. Running the subquery once for each outer row,
as PostgreSQL does, costs us a round trip to every node for each.

**A wrong guess.** For `EXISTS (… s.code = m.code AND s.qty + 1 > m.id)` we took the greatest `qty + 1` of each code, which overflowed on a row whose code
nobody had asked for. A case written to look for that found it before the change landed. Beside a key, only a value that cannot fail is now treated so.

## A deep offset

Every slice of every node kept its best 500,010 rows, with all their columns. Sorting by abbreviated keys only took that from 1,256 ms to 686.
`DeepOffset` samples the first sort key, picks two values around the page, and has the shards count the rows before each. The counts prove the bounds or
drop them, so a bad sample costs time and never a row. It applies to a scan that is sorted by a column, and not to a join.

## Filters that few rows pass

A conjunct that the evaluator must test can now have a *prefilter*, which only finds the rows that may pass. A mistake that admits too much is then harmless.
A range of numbers gets postings only after scans that they would have spared have read the column eight times, which is about what the sort costs.
So `amount > 100` never takes that memory.

## Checks

`RangeJoinTest`, `ManyRowsTest` and `FewRowsTest` check rows against plain loops, and count pairs, rows sent and rows visited. The cases that are compared with PostgreSQL
have each new shape. A throwaway generator also aimed 4,158 statements at them, with NULLs, ties and the extremes of each type, and none differed.

## What is left

- **The first use of a column still reads all of it.** On 4 million rows a filter's first run took 40 to 270 ms, and that grows with the index.
  Segments keep only doc values, so nothing on disk can be searched. Points and terms for every field would mend it, and every write would pay. Reading
  a few rows' other columns straight from the segment would only move the wait to a later query. Neither was built.
- **A correlated `EXISTS` over a join** still joins all the rows of the keys that are asked about: 160 ms against 0.5.
- Five more of the 47 take over three times PostgreSQL's time and over 5 ms: 7 to 50 ms. Some read every row up to the bound, where a B-tree reads one.
- Buckets need one inequality, on a number or a time, and at most 20,000 rows on the build side. Beyond that half of all pairs are tried.
  Ranges of text are indexed by their first eight characters only, and do not filter the scan.
