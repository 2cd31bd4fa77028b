# A second run in place of more guards

## The problem

A subquery becomes a join, which computes it for more rows than reach it. [Many rounds of guards](bugs/14-guarded-subqueries.md) left eleven statements of `repro/guards/subqueries_past_their_guards.py` failing where PostgreSQL gives rows.
The last of them had to be undone: to guard against overflow made products of ordinary joins. Every guard is paid for by the statements that would not have failed.

## The options

Only the last was built. The others were weighed on paper.

| option | against it |
| --- | --- |
| More guards | Tried, and undone. |
| Errors as values: each row carries its error until something reads it | A failed join key must match every row. Every operator changes, and every query pays. |
| After a failure, plan again with every guard on | It keeps the guards' own limits: 32 parts of a domain, 50 conditions, and keys of a plain `EXISTS`. |
| After a failure, run each subquery once for each outer row | Exact, but most failures are real. One in the last of 200,000 rows would take 200,000 scans to meet again. |
| **After a failure, run each subquery as a join over just the rows that reach it, and halve those rows if it fails** | A second plan for each subquery. |

A join that succeeds is right, so only a failure needs doubting. A run for one row has the outer values as constants, and is what the same statement with literals would do. Only that can fail the statement.

Both plans come from the ordinary `Unnester`: over one empty row, with the outer columns left free, or over the rows that were given. So no rule about NULLs or `ANY` is written twice.

## What it must keep

- **Uses must agree** ([bug 9](bugs/09-copies-that-disagree.md)). A `WITH` query that may differ from run to run is *held*: computed when first read, and again only for other outer values. A subquery that holds such rows for its own outer values cannot
  be run for many rows at once. We first meant to find these in the finished tree. But `EXISTS` strips projections and limits, and would have reached below the held node. So the binder wraps them before anything reads them.
- **No row twice.** A statement whose subqueries can fail holds back 16 MB. To hold back everything would make an endless or enormous answer fail where it works. To subtract the rows already sent is unsound for a `LIMIT` or a sum of doubles.
- **A real error must come soon.** The second run brings every outer row to the coordinator, which over billions would take hours. So an `IN` or `EXISTS` that cannot fail stays a join and sends its keys. The run used to give up after the work of 5 million rows, which [failed sound statements](bugs/k59-new-field-stops-a-second-run.md).

## Numbers

One node on four shared cores, 200,000 rows, the second of two runs. Each time includes the first run.

| statement | outcome | seconds |
| --- | --- | ---: |
| a correlated aggregate behind a plain guard, for comparison | rows | 0.72 |
| a correlated aggregate that divides by zero in the last row | error | 0.67 |
| a division by zero beside a `NOT IN` | error | 1.55 |
| a scalar subquery with a second row | error | 0.45 |
| a division by zero beside a correlated `WITH` query with a `LIMIT`, used twice, so one run a row; before the bound | error | 14.5 |

The last row is what the fourth option would have cost for all of them: 70 µs a run, with no network.

## Wrong guesses

- That a statement of the script fails on any data. Whether the first run fails depends on which side of a join is built, and one test at first passed without a second run. Such tests now carry a condition that is sure to fail, and `EXPLAIN ANALYZE` shows that it does.
- That subqueries which cannot fail could stay joins throughout. The copy of the outer rows that makes their domain loses the conditions above it, and can fail itself.

To find more, we made every statement take the second plan, and ran the handwritten cases, TPC-H, TPC-DS and the tests of subqueries so. Two statements gave **wrong rows**: routines had their unread columns dropped before the shared plans had said what
they read. And an endless recursion under a `LIMIT` never ended, since its reference to itself counted as a second use, and so it was held. Both have tests.

## Set functions and windows

A condition that can fail was kept above a set function, since a row may give none. But the condition may be what keeps the function from failing, and PostgreSQL always tests it first. So it now sinks, as does any condition on a window's partition.
We first let only plain comparisons through for doubles, whose equal values can be told apart. PostgreSQL makes no such exception, and two statements differed.

## Left

The outcome is an error, never other rows. Past 16 MB of an answer the first error stands, as it does for a subquery that reads a recursive query's own rows.
Within one run of a subquery the planner still chooses the order of joins, as it does in any statement. The guards of the first plan stay, since they spare common statements a second run.
