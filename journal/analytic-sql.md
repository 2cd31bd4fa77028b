# Arrays, windows, grouping sets and recursion

**The problem.** Analysts could not write "the top three suppliers in each country", drivers could not send a list as a parameter, and 23 of TPC-DS's 99
queries were refused. The new SQL had to give PostgreSQL's answers, count its memory, stop when cancelled, and leave the path of an ordinary join alone.

The options below were weighed on paper. Only the chosen one of each was built, and none was timed.

## Three new operators, and the rest by rewriting

| feature | what it became | the other way, and why not |
| --- | --- | --- |
| `unnest`, `generate_series` | `Expand`, which repeats a row for each value | a table function as a leaf of the plan: every lateral use would have needed a join on arrays |
| windows | a sort, and then `Window`, or `Rank` if there are only ranks | one operator: `row_number()` over a large table would have had to hold all of it |
| `WITH RECURSIVE` | `Recursive`, whose last round is a table like any build side | |
| grouping sets | a join with one row for each set, and one ordinary aggregation | a union of aggregations reads the input once for each set |
| `INTERSECT ALL`, `EXCEPT ALL` | counts on both sides, a join, and `generate_series` | numbering the repeats with a window sends every row to the coordinator |
| `string_agg`, percentiles, `mode` | functions of what `array_agg` gathers | four accumulators that each keep, spill and sort their values |
| `= ANY ($1)` | an `IN` list, once the parameter is known | a semi join with `unnest`, which a view could not patch |

Rewriting gave most of these the workers, spilling and failover for nothing. Views patch grouping sets without knowing of them, and decline a plan that has
any of the three operators. The price is that a row is aggregated once for each set, and that a median holds its whole group on the coordinator.

An array is a vector, so it has the codec and the sizes that vectors have. Its type is one of twelve more constants of `Type`, not a type with a parameter,
which left every switch and every message as it was. `real` is boxed, since no field has it, and so `DoubleVector` needed no type.

A frame's aggregate comes from a segment tree of the partial states that workers already send. So every aggregate works in every frame, and none needs an inverse.

A correlated recursive query was going to be refused, until it turned out that asyncpg sends one before its first array. The work table counts as reading a
variable of its own, and the existing rewriting of subqueries then carries the outer values through the rounds.

## What the comparisons with PostgreSQL caught

- In `SELECT max(qty) ... GROUP BY ROLLUP (qty)` the key and the argument were one column, so the total's maximum was NULL. The case also had a constant among
  its keys, and I first blamed that, took out code that was right, and only found the real fault when the answer was wrong in another way.
- `to_char(1.5, '999.')` drops the point in PostgreSQL, and all that follows it. We refuse that template. `S.99` puts its sign last, and so do we.
- The random queries with windows, and TPC-DS, found no wrong answer.

## What reading the code for memory caught

These were mended before the fuzzer first ran, so it has not been seen to find them.

- One number of 131,000 digits can be in the sums of 4,096 frames at once. A window now takes fewer frames at a time when its values are wide.
- `CUBE` of twelve keys is 30 tokens and 50,000 literals, and the plan cache charged by the token.
- An array takes some fifty times its text. A parameter is now charged before it is read, and a long literal is read by the query, not by the planner.
- Many rows can share one long array, whose hash was computed again for each.

## TPC-DS

The queries are the specification's templates, from `net.hydromatic:tpcds`, and the rows are from Trino's generator. DuckDB's extension, which has both, was not to be had.
That library leaves most of a template's blanks unfilled, so the test fills them with common values of the column beside each. At this small scale 30 of the 103
statements give no row, or only NULLs, and for those the test shows only that they run and find nothing.
