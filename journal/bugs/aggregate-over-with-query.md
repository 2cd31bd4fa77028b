# An aggregate over a `WITH` query was taken for an outer query's

**How it showed.** `SELECT (WITH r AS (SELECT t.id AS q) SELECT sum((SELECT q FROM r))) FROM t` gave one row with the sum of all ids. PostgreSQL gives a row for each id.
Other such statements got a false 42803. Found with random statements, by the author of the last fixes of [bug 14](14-guarded-subqueries.md).

**Cause.** An aggregate belongs to the innermost query whose columns its text names. The binder asked which columns it reads. That takes in what a `WITH` query reads, and leaves out what is named but not needed, as in `EXISTS (SELECT t.id)`.

**Fix.** The binder notes the columns that are named. An outer query's aggregate that reads an inner query's column through a `WITH` query gets 0A000, as in PostgreSQL.

**Tests.** The last cases of `aggregates.sql` failed before, and so did `repro/fixed/aggregate_over_with_query.py`.

**Cost.** None was seen. No format or protocol changed.

**Attacked.** About 85 statements went to three nodes and to PostgreSQL, and found that the fix as first made gave wrong rows. A subquery that is written twice is bound once, so its second use named no column:
in `SELECT (SELECT sum((SELECT t.k)) / count((SELECT t.k))) FROM t GROUP BY k` the count was taken for the inner query's.
**The fix made a new wrong answer,** which its check found (`repro/fixed/repeated_subquery_moves_aggregate.py`). A subquery that is written twice is bound once, so the second time it named nothing, and its aggregate went to the inner query.
It now names its columns each time. The last three cases of `aggregates.sql` failed before.

**Attacked again.** About 5,800 random statements that repeat subqueries in and beside aggregates went to two nodes and to PostgreSQL 15. All gave the same rows, or failed on both. On the build before the second fix, 167 of 3,800 gave other rows.
