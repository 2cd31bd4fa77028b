# A sorted input lost its order

Found by a model's independent test of fd08bf64.

**How it showed.** `spilled_with_query_loses_its_order.py` and `subquery_scrambles_sorted_input.py`.

**The cause.** `HashBuilder` spilled its batches last to first. `OrderFinder` took any join to one row to keep the order.

**The fix.** Batches spill first to last, and only an inner join with no condition counts as keeping the order.

**The test.** `RepeatedWorkTest` and `input-order.sql`.

**The cost, and what is left.** No format changed. Such subqueries now cost a sort. Over a recursion, whose `LIMIT` is never sorted, they were not checked.
