# A sorted input lost its order

Found by a model's independent test of fd08bf64.

**How it showed.** `spilled_with_query_loses_its_order.py` and `subquery_scrambles_sorted_input.py`.

**The cause.** `HashBuilder` spilled its batches last to first. `OrderFinder` took any join to one row to keep the order.

**The fix.** Batches spill first to last, and only an inner join with no condition counts as keeping the order.

**The test.** `RepeatedWorkTest` and `input-order.sql`.

**The cost, and what is left.** No format changed. Such subqueries now cost a sort.

## Under a LIMIT over a recursion

A model's independent test of that fix found some 420 orders right, and one kind wrong. A `LEFT JOIN LATERAL` over a recursion gave its matched rows first, so
`LIMIT 3` over 12, 11, 10, … kept 10, 7 and 4. Any subquery over a recursion could do so.

**The cause.** `OrderFinder` knew that the order was lost. But a `LIMIT` over a recursion is never sorted, since the rounds may be endless.

| option | outcome |
| --- | --- |
| Sort anyway | Not built. Endless recursions that end today would hang |
| Make the recursion the probing side of a stable join | Not built. A recursion of ten rows would read a whole index, and a spilled join reorders |
| **Run those subqueries as a second run does, a few outer rows at a time** | Chosen. `ApplyOperator` now keeps the order. The binder notes such a `LIMIT`, and binds the statement again |

That also ends "the first free number" of bug 161. The cost is the second run's bound of 5 million rows, and a sort in each round of any second run.

## Elements of two rows interleaved (K19)

`array_agg(e), count(DISTINCT e)` over `unnest(ARRAY[3, 1, 2])` of several rows gave 3, 3, 1, 1, 2, 2. Elements were sorted by their place alone where their rows had no
order, or tied. Their rows now get keys that tell them apart: `_id`, a group's keys, or a number. The cost is that such a statement reads `_id`.
Rows of a `FULL JOIN`, and of a `WITH` query that a second run holds, were staged later, interleaved too, and are now numbered as they come. Those of `DISTINCT ON` were right, since its keys tell them apart.
A function that reads no table makes a plain join, which has no fixed order in either system.

## What a generator then found

`RandomSequences` nests twenty forms that keep an order. Of 2,075 statements, 164 differed from PostgreSQL on fd08bf64, 22 after the fixes above, and none after these:
- A window such as `lag(a) OVER ()` tells rows apart that tie, and a later sort chose another order for them. The window now counts its rows, and hands that on as the key.
- A recursion that was used twice, or lay below a window, did not count as ordered.

**The tests.** `SqlCasesTest.theOrderOfAnInputOutlastsRandomForms`, and the last twenty cases of `input-order.sql`, of which twelve differed on fd08bf64.
