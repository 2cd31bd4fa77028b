# Aggregates that fell off the fast path

## The problem

One step away from `spend`, an aggregate over the same join cost 7 to 30 times as much. In each case something was done for every row that could be done for every group.
The set-up is that of [totals by subtraction](totals-by-subtraction.md). `spend` took 11 to 15 CPU-ms there. Each row has its own change, and the digest of each answer that was timed before stayed the same.
The join index got its classes meanwhile, which took `spend` to 7, so `reach` and the lower ends of the ranges are not these changes' alone.

| query | what cost | what was done | before, CPU-ms | after |
| --- | --- | --- | ---: | ---: |
| `matrix`, with `ROLLUP` | each row was joined to each grouping set, and its keys were spelled | the finest groups come first | 108 | 20 to 30 |
| `pivot`, twelve sums of a `CASE` | twelve conditions, on numerics, for each row | group by the month first | 168 | 35 |
| `spread`, with a median | a sort by comparisons, on one thread | a radix sort | 143 | 30 to 34 |
| `leaders`, the README's top five by name | every name went to every worker, and was hashed for each order | bounds, summed by label | 456 | 71 to 119 |
| `reach`, two distinct counts | groups by both arguments at once | the join is read once for each | 241 | 155 |
| `WHERE 0 = 1` above a `LIMIT` | the subquery ran | nothing runs | 14,300 | 1 |
| a left join by `_id` that is not read | the join ran | it is dropped | not timed | 203 to 221 |
| `a = b OR (a IS NULL AND b IS NULL)` | the join had no key | it is a null-safe key | not timed | 4 to 8 |

## Grouping sets

They are still a product with one row for each set. `EarlyAggregate` now takes such a product like any other join, and then looks at the join before it, so that workers group by tag.
Doing it in the binder was weighed and dropped: the algebra has no partial states, so `avg` and the variances would each have needed a formula.

## Pivots

[`PivotTotals`](../plan/src/main/java/io/cutline/plan/rewrite/PivotTotals.java) looks for the parts of the conditions that have few values: a field or period of a time, or a column that the samples say has few.
The other way was to share common subexpressions and give `CASE` a faster loop. By arithmetic that leaves about 8 ns for each column of the pivot, so it was not built. Ranges of a raw time, as in `at >= a AND at < b`, are not yet seen as few values.

A call around a function of a period, such as `extract(month FROM t) = 3`, is now evaluated once for each day of a batch too, in any query.

## The first groups by a label

The [threshold method](top-k.md) bounds each key's sum. A name is no key, so a group's bound is the sum of its members' bounds, and [`MemberGroups`](../exec/src/main/java/io/cutline/exec/coordinator/MemberGroups.java) must know which members share a name.
It sorts 36-bit hashes. Two groups that collide only get a higher bound, so no hash is trusted. A table of buckets without identities would have been quicker, but its fullest bucket of seven raises the bound on the rest sevenfold, where the fifth sum is only twelve times the threshold.

**What is left.** The coordinator still receives every member's labels, 30 MB at the real size. Origins could send the hashes alone. The bounds can be too loose where several suppliers share a popular key. If they prove nothing, workers now group by tag, and are sent no names.

## Two things that went wrong

- A prepared plan leaves its literals open, so `0 = 1` was pruned in the first two runs and under `EXPLAIN`, and took 1.8 s from the third on. A statement with such a condition is no longer prepared.
- The second step of a pivot is a pivot itself, and would have been rewritten for ever. Reading the code found that before it ran.

## What is left

A median and a distinct count still bring every value to the coordinator. At the real size that is 20 million for one `spread`. Counts by bucket in a first round would find the median's bucket, as a [deep offset](cliffs.md#a-deep-offset) does.
