# A sorted input lost its order

Found by a model's independent test of fd08bf64.

**How it showed.** `spilled_with_query_loses_its_order.py` and `subquery_scrambles_sorted_input.py`.

**The cause.** `HashBuilder` spilled its batches last to first. `OrderFinder` took any join to one row to keep the order.

**The fix.** Batches spill first to last, and only an inner join with no condition counts as keeping the order.

**The test.** `RepeatedWorkTest` and `input-order.sql`.

**The cost, and what is left.** No format changed. Such subqueries now cost a sort. Over a recursion, whose `LIMIT` is never sorted, they were not checked.

**Attacked.** A model's independent test found some 420 orders right, and one kind wrong, in a single run: a `LEFT JOIN LATERAL` over a recursion gives
its matched rows first, so `LIMIT 3` over 12, 11, 10, … kept 10, 7 and 4. That is open, and has no test. `OrderFinder` is suspected.

```sql
WITH RECURSIVE t(a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1)  -- shortened from the statement that ran
SELECT a, y FROM t LEFT JOIN LATERAL (SELECT (SELECT fee FROM f WHERE fee = a % 5) y WHERE a % 3 = 1) l ON true LIMIT 3
```
