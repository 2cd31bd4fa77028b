# The order of an input

**The problem.** `(SELECT t FROM unnest(tags) t LIMIT 1)` gave the least element, where PostgreSQL gives the first. So did `string_agg` over a sorted,
correlated subquery, and `DISTINCT ON` over a sorted one. The standard allows it, but people write these and count on the order. A subquery
becomes a join here, which drops a sort that has no `LIMIT`, and breaks a `LIMIT`'s ties by every column.

| option | outcome |
| --- | --- |
| Keep the sort, and make every operator stable | Not built. Hash chains, spilled partitions and the choice of build side all reorder, and each would pay on the main path |
| Run such a subquery once for each outer row | Not built. It is a scan for each row |
| Number the rows with a window wherever there is an order | A window stops conditions from sinking. Used only above a recursion, a bare `LIMIT`, and keys that no array can hold |
| **Give the keys to the operator that depends on them** | Chosen. `OrderFinder` carries a sort's keys, an element's place or an arm's number upwards. The engine is unchanged |

The keys are used only where the engine would lose the order. Otherwise `generate_series(1, 1e11) LIMIT 3` would become a top-N that never ends.
For that reason an uncorrelated `LIMIT` over a recursion is never sorted: the rounds may be endless.

**What showed it.** Of the 37 statements of `input-order.sql`, 28 differed from PostgreSQL 15 at 2b570f3, and none does now. A throwaway generator nested
13 order-keeping forms three deep:

| run | differed | cause |
| --- | ---: | --- |
| 500 queries | 22 | Mostly `count(*) OVER ()`, which keeps its input's order. We had taken a window for a new one |
| 800 | 17 | Mostly correlated recursions. Their rounds do arrive in order, but a window then sorts them by the outer value |
| 1,200 | 7 | Six gave the right rows in another order, with no `ORDER BY`. In one PostgreSQL swapped a cross join |

One more kind came from reading: an aggregate's own arguments may hold a subquery, whose join lies between the sort and the aggregate.

**Attacked.** Someone else compared 5,300 random statements with grouping sets, set functions and such orders, on three nodes. 46 differed, and those that were read were of one kind: `array_agg(v), count(DISTINCT w)`.
A `DISTINCT` aggregate groups the rows by its arguments first, so the other calls were gathered in parts. They now take the keys too.

**A wrong guess.** Elements from several unordered rows were to be kept together by each row's `_id`, or by the array itself. The first reads a column for every row,
and the second compares a whole array for each element. So they were ordered by their place alone, and those of two rows interleaved. That was a wrong answer, and
[now they do take `_id`](bugs/111-sorted-input.md).
