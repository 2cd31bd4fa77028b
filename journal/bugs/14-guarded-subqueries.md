# Guarded subqueries failed for rows that never reached them

Found by the outside check of f5f98ea. What is listed as left below was closed later, by [a second run](../second-runs.md).

**How it showed.** `CASE WHEN n <> 0 THEN (SELECT … / n) END` and its relatives raised a division by zero or a bad cast in six settings where
PostgreSQL gives rows: `repro/fixed/guarded_subquery_raises_error.py`.

**Cause.** A subquery is joined to all the outer rows, so each guard must be carried to whatever can fail in it. Several were not.

| what was missed | fix |
| --- | --- |
| A subquery that read only a query further out, or none, was not gated. | Every guarded subquery that can fail is gated. |
| The earlier parts of a `WHERE` were no guard. | They are, and the subquery's outer values are taken from the rows that they left. |
| A condition that can fail sank below the join that kept rows from it. | It stays at a semi or anti join, and at a join with a subquery's outer values. |
| A join's key was computed before the conditions written ahead of it. | A key that can fail takes along those that read its side alone. |
| A narrowing cast, and a division by a parameter or by 0, did not count as able to fail. | They do. |
| An aggregate's `FILTER` did not guard a subquery in its argument. | It does. |
| A gate held only if the estimates made its empty side the table, and not at all over a divided join. | That side is always the table, and is looked at before a join is divided. |

**Tests.** `GuardedSubqueriesTest` crosses twenty ways to fail with two guards and twelve places. Its first 311 statements had 169 answers
unlike PostgreSQL's before the fix, and now Cutline fails none. PostgreSQL reorders a `WHERE` and fails a few itself; for those the test asks only
that Cutline gives rows. `PartitionedJoinTest.aJoinBehindAShutGateIsNotRun` covers the divided join. The script passes.

**Cost.** A guarded subquery that can fail reads the outer rows once more, up to the first that reaches it. A condition that can fail no longer
enters a scan below a semi join, an anti join or a join with a `DISTINCT`. A join on an `OR` that has a narrowing cast is no longer split into hash
joins, as one with a division never was. Only one extreme was timed: a `WHERE` of 250 uncorrelated subqueries that divide took 12 s over three rows, and
0.2 s before; with 90 it took 0.7 s, and 0.35 s before. No format or protocol changed.

**Two more, later.** A guard that came after 50 other subqueries did not hold. Only subqueries that can fail count towards those 50 now. And 90 of `NOT IN` in one `WHERE` got 54001, since each took four
levels of the plan. Among more than 60 subqueries it takes one, as a join that compares every pair of rows, which is slow on large tables. `aGuardHoldsAfterManySubqueriesThatCannotFail` and
`notInCountsAsOneSubquery` failed before.

**A `WITH` query that is used twice.** One that [must be run once](09-copies-that-disagree.md) and reads an outer row ran for all those rows, even if every use was under a guard. To run it apart for each use would let the uses
disagree. Now what is behind a gate runs over the part of the domain that reaches it, and an unrepeatable operator is run for each outer value by the first use that the value reaches. Later uses read those rows (`Domain.runOnce`).
`aWithQueryThatIsUsedTwiceRunsOnlyForTheRowsThatReachAUse` had 11 of its 12 statements fail before, and `subqueries_that_still_fail.py` passes. Such a query is planned once for each guard, which was not timed.

**Overflow, and inner keys.** Random statements staged two more that had only been read. An integer that overflowed was not kept from the rows that a `CASE` turned away, if the guard was itself a subquery or read a query further out. In a subquery
within a `CASE`, integer arithmetic now counts as able to fail. That costs such a subquery its plain join and its fast arithmetic, and was not timed. And in `w.id = t.id AND w.s::int = t.n`, the cast ran on every row of `w` that no pushed key happened to
drop. Those rows are now first reduced by the earlier equalities, for one more read of the outer rows. `GuardedSubqueriesTest` has the statements, which failed before.

**Keys behind an inequality, and `OR`.** In `w.id >= t.id AND w.s::int = t.n`, to test the inequality first would compare every pair of rows. So the key is tried on each row of `w`, and only the rows on which it fails are compared with
every outer value, which raises the error or drops them (`InnerKeys`). That reads `w` twice. It takes a new operator, `FAILS`, so a node of an earlier version refuses such a plan. And overflow is now guarded in the later arguments of `OR` and `coalesce`
as in a `CASE`. An `OR` of 250 such subqueries took 15 s and not 1.4 s, though on three cold nodes against one warm one. Five more statements of `GuardedSubqueriesTest` failed before.

**Queries further out, `AND`, and many guards.** These three were the open script's. The first and the last are now in `subqueries_behind_far_guards.py`, which passes. The second was undone, as told below.
- An inner key ignored the conditions on a query further out. It now waits for them. The test of the failing rows is a gate there and not a union, so that the other rows are not paired with each value of that query.
- Overflow is guarded in the later arguments of an `AND` that is not a whole `WHERE`, `ON` or `HAVING`, and in the argument of an aggregate with a `FILTER`. Such a subquery loses its plain join, as in a `CASE`.
- Each use of a `WITH` query took two parts of the domain. Uses whose guards are repeatable now share one part, for the values that reach any of them (`CommonGates`). The query is still run once, and only a repeatable guard is run twice.
  That serves 100 guards, and a chain of 12 such queries.

Four new methods of `GuardedSubqueriesTest` failed before. Of 500 random statements with such keys, 54 failed where PostgreSQL gives rows or another error, and now none does. The first version of the gate compared every pair of rows,
since `FAILS` counted as able to fail and so did not reach the scan. `subqueries.txt` has the plan. Over 30,000 rows, five such statements took 0.3 to 1.3 s on busy cores, and 0.1 to 0.4 s before. It is slow if the key fails on many rows. No format or protocol changed.

**Attacked.** About 8,000 random statements with nested guards, keys that cast and `WITH` queries went to three nodes and to PostgreSQL, and none gave other rows. Nine that bcb5404 answers got an error: in those that were traced, a guarded sum no longer kept rows from a cast.
Of 39 statements over 30,000 rows, six that took under a second timed out, since guarded sums in the conditions of tables listed with commas made a product. `k + 1 IN (…)` behind an `AND` or an `OR` no longer matched its key of `GROUP BY`.

**The guard against overflow is undone.** An independent check of the fix found those three, and they had one cause. Every integer sum in a guarded subquery counted as able to fail, so it was held back like a division: it was no longer a plain key,
and no longer ran at its scan. Two special cases had already been needed to give joins their keys back. `a.id = b.id + 1` is far more common than an overflow in a row that a guard turns away, so the guard is gone from `CASE`, `AND`, `OR`,
`coalesce` and `FILTER`, and its costs with it. The rest of those fixes stays. `guarded_subquery_becomes_a_product.py` and `guarded_sum_no_longer_guards_a_cast.py` pass, and `subqueries.txt` has the join's plan.
`aSumBehindAGuardStillKeepsRowsFromACast` and `aSumBehindAGuardStillMatchesItsKeyOfGroupBy` failed before. Seven statements of `GuardedSubqueriesTest` overflow again, and their forms have moved to the open script.
Of about 15,000 more statements from the check's generator, none gave other rows, and none failed that bcb5404 answers. 207 failed in both where PostgreSQL gives rows, and were not sorted.
The same check found that `to_regtype('vector')`, which pgvector's clients send, got 0A000. It was taken for one of PostgreSQL's own types, as `tsvector` is. It gives NULL again, which `catalog.sql` checks.

**Attacked.** The change of tests was reviewed on real nodes. Each of the seven statements that left `GuardedSubqueriesTest` fails since the undo, and none was there at bcb5404. Their forms in the open script passed before it, and PostgreSQL gives the rows shown.
The form with `AND` also left `subqueries_behind_far_guards.py`. No other check was weakened, and seven like statements with a plain guard still give rows.

**Left.** The outcome is an error, never other rows. `repro/guards/subqueries_past_their_guards.py` shows the first three, and is expected to fail.

- An inner key is still computed too early if the condition ahead of it reads only another table, if its `FROM` reads an outer value, or if the subquery is a plain `EXISTS` or `IN` of a `WHERE`, and so a join.
  PostgreSQL promises no order there. It fails the script's `EXISTS` under `enable_nestloop = off`, and its other key once `w.id` is written `w.id + 0 + 0 + 0`.
  To test a `FROM` that reads an outer value would use it twice, and a large one would then be run in full as a product. That was not built.
- Overflow is guarded only in a join's keys and conditions, and by guards that have no subquery and read no query further out. To do more cost ordinary subqueries their plans. In a `WHERE`,
  PostgreSQL orders the parts by cost, and fails the script's statement once the guard is `(SELECT count(*) FROM t a, t b, t c WHERE t.big < 100) > 0`.
- One subquery's domain is divided into at most 32 parts, since each copies some of the plan. Past that, a `WITH` query runs for all the outer rows. It takes about 16 guards that cannot share a part:
  those inside another guard, and those over rows that are not repeatable, which may hold the query's own. We tried a bound of 1,000. It served 30 guards, but 60 ran into a timeout of 20 s over a dozen rows.
- In one `WHERE`, only the first 50 subqueries that can fail are guarded by all the conditions before them. With no bound, a chain of 250 overflowed the
  engine's stack, which `aLongChainOfGuardsFitsOnTheStack` now checks.
- Once any row reaches a subquery, the parts of it that read no outer value run on all their rows.

**Attacked.** Of the [random statements](09-copies-that-disagree.md), 30 failed where PostgreSQL gives rows, each with a correlated `WITH` query under a guard. Three of them had been answered before the
fix. A `WITH` query that is named once is no longer pinned, since it has no other use to agree with. That mends 23 of the 30, and `guardsEnterAWithQueryThatIsUsedOnce` failed without it.
The `WHERE` of 250 was slow because the planner counted the columns below each join again and again. It now takes 6 s on a cold node and 2 s on a warm one, on a busy machine.

The two later fixes were attacked too. About 1,300 random statements had `NOT IN`, `ALL` or `NOT … ANY` beside 61 other subqueries, with NULLs, up to three columns, correlation and set operations. Each gave PostgreSQL's rows, or the 0A000
that rows compared by other operators get anywhere. 150 statements with a guard after 10 to 240 subqueries that cannot fail gave the right rows.

The author of the last three fixes compared about 5,000 random statements with PostgreSQL on three nodes, with nested guards and `WITH` queries. Some 600 of them ran with spilling, divided joins and relays forced, and as many with views, cursors
and writes between their runs. None gave a wrong row. Nine failed: eight by overflow, of which six pass now, and one by a division in a `WITH` query with many guarded uses.

Someone else then compared plans for 35 statements over 60,000 rows with those from before these fixes. Seven that had taken seconds at most ran into a timeout of 8 s, since they compared every pair of rows. Six are mended, and `subqueries.txt` has their plans.
Guarded arithmetic had kept a join on an `OR` from finding its keys. The reduction by earlier equalities had used some that are no keys, and had joined tables that only the outer values link. The seventh stays as a cost: under a guard,
`a IN (SELECT b + 1 FROM w WHERE w.c <> t.c)` pairs all of `w` with each outer value, as one with a division does.
About 2,000 more random statements on three nodes, most with spilling and divided joins forced, gave no wrong row. They were aimed at inner keys, and 1 in 8 failed before these changes; of the last 319, two did.

**Attacked.** Someone else compared 380 random statements with PostgreSQL on one node, aimed at inner keys behind inequalities, over joins, unions, groups and limits. None gave a wrong row. 46 failed on a cast, a division or an overflow where
PostgreSQL answers. They were not sorted, and some had the key ahead of its guard.

**Slow, until [K41](k41-joins-try-every-pair.md).** `sum((SELECT count(*) FROM big u, big m WHERE u.id = t.id - 1 AND m.id = t.id + 1)) FILTER (WHERE t.n > 3)` takes over 8 s on 30,000 rows, as it did on bcb5404. PostgreSQL takes 0.1 s.
