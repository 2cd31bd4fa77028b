# Early totals overflowed on rows that the query leaves out (775)

**Found by** a model's independent test of joins (`pivot_sums_rows_that_it_leaves_out.py`, `join_sums_rows_that_join_nothing.py`).

**How it showed.** Two rows had the largest double for "unknown". Four conditional sums of other states, and a sum over a join that those rows did not meet, got 22003. PostgreSQL answers both.

**The cause.** `PivotTotals` and `EarlyAggregate` first total all rows, and then choose among the totals. Both asked whether an argument can fail, and not whether the aggregate can.

**The fix.** Both now ask `Counts.mayTotalEarly`. That is true until a value overflows. The query then starts over at the same cut, and no aggregate that can overflow goes early: none of doubles, reals or intervals.

**What was tried.**

- Never to total doubles early would cost every such pivot and join its speed, for data that hardly anybody has.
- A filter on the pivot's first step, `abs(x) <= 1e280 OR` any cell's condition, was built. It reads both sides of a join, and so kept that step from going before the join.
- A state that carries its overflow would need a wire level, and a second form for reals and intervals.

**Tests.** New lines of `large.sql` in `SqlCasesTest`, two of which must still overflow.

**Cost.** A query of an index that really gets 22003 or 22008 runs twice before it says so.

**What stays.** A query that has already sent rows, as the first arm of a `UNION ALL` may have, cannot start over, and keeps the error.
