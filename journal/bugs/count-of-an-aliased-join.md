# `count(j.*)` over a join with an alias was short

**How it showed.** An independent check of the clients found it (`repro/fixed/count_of_an_aliased_join_is_short.py`). `SELECT count(j.*) FROM (a RIGHT JOIN b ON a.id = b.id) j` gave 2, where PostgreSQL gives 5.

**Cause.** `count(t.*)` counts the `_id` of `t`. An alias of a join has the hidden columns of all its indices, and the first `_id` was taken.

**Fix.** Only an index's own name, or its alias, has a column that marks its rows. For a join's alias the answer is 0A000, as it is for a subquery's.
A first version counted a side that the join keeps. PostgreSQL 15 gave another answer where the whole join is the optional side of another, so that was dropped.

**Tests.** The last cases of `aggregates.sql` failed before.

**Cost.** Such a count over an inner join was right, and is now refused. `count(*)` gives the same number.

**Attacked.** 26 written counts ran on one node, on fda76153 and on PostgreSQL 15: over aliases, outer, natural and lateral joins, groups and subqueries. None was wrong. The only one that was right and is now refused is the inner join above.
