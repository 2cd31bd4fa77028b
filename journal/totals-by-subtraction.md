# Totals over an outer or anti join, by subtraction

## The problem

`orders LEFT JOIN suppliers ... GROUP BY s.country` is what a BI tool writes first. A join index finds rows by their keys' members, so it cannot find the rows that have none. The join went by text:
workers grouped every order by its domain, and the coordinator joined those groups to a table of all the suppliers. `NOT IN` and `NOT EXISTS` with the large side outside sent a table to the workers, which made a string for each order.

Figures are CPU-ms a query, the median of 3 to 10 warm runs, on half of `slice` (16.5 million orders, 3.75 million suppliers), one node on three cores of a busy machine, with no writes. Each answer's digest was the same before and after.

| query | before | after | the inner join, for scale |
| --- | ---: | ---: | ---: |
| all orders, left-joined, by country | 12,800 | 401, and 208 with classes | 90 to 150, and 35 with classes |
| `strays`: 4.9 million orders, `NOT IN` 123,000 suppliers | 2,780 | 165 to 210 | |

Most of what is left is the plain scan of the orders, at 10 to 35 ns a row.

## The options

| option | verdict |
| --- | --- |
| The join index gives unmatched rows too, with a NULL tag | The best in the end: one pass, and any aggregate or none. Its layout was being replaced at the time, so it was not built |
| Group by key on the workers, and fetch each key's country by number | It is what a narrow window of time does, where the orders are the table. It costs about 0.6 µs an order, against 0.02 here |
| **Add up three terms:** the inner join, all the left rows, and minus the semi join | Built, as [`OuterJoinTotals`](../plan/src/main/java/io/cutline/plan/rewrite/OuterJoinTotals.java). It needs nothing new on a worker, and so works beside older nodes |

The semi join is needed beside the inner one because suppliers share keys. Filters, projections and further left joins above the join distribute over the terms, provided that they cannot fail on a row that is taken away again.

**A design that would have been wrong.** The first plan was to negate the terms' partial states, and merge them as usual. But a merge skips a state whose count is 0. Two terms can cancel in their counts and not in their sums,
and a spill between them would have dropped that sum. So each term gives results, and those are summed as plain numbers.

## What it does not cover

Counts, and sums and means of whole numbers, can be subtracted. A call on a column of the right side can be of any kind, since only one term has values for it. The rest still go by text: `min`, `max`, a median or a distinct count of
the left side's column, a sum of doubles, which would lose a small difference, and groups of doubles or numerics, which a cancelled row might spell.

If a node declines the numbers, the query is planned again as one join, since three by text would be worse.

## Rewrites that lead here

- **`NOT IN`** asked whether the subquery had a row "and the outer value is NULL" as one correlated question, which became a left join above the anti join. Where the subquery reads no outer row, both questions are now constants, and the condition sinks into the scan.
  Its search for a NULL among keys that the query had said were not NULL read all the suppliers, for 30 ms. Such a contradiction now reads nothing.
  A subquery that can fail keeps the old form: under turned knobs, the new one stopped before a division by zero that PostgreSQL reports.
- **`LEFT JOIN ... WHERE s.key IS NULL`** is an anti join.
- **A test that a key is not NULL** is dropped from a join by numbers. It had cost the origins 17 ms in place of 1.

## Tests

`rewrites.sql` is compared with PostgreSQL, also with numbers forced, and `RandomPlansTest` then subtracts wherever it can. `RealSizePlansTest` holds that each term goes by numbers at the real size.
