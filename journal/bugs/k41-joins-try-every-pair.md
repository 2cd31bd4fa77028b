# Some joins tried every pair of rows (K41)

**Found by** the developers, by reading, and then staged on 100,000 rows (`repro/fixed/k41_joins_try_every_pair.py`).

| how it showed | cause | fix | seconds now |
| --- | --- | --- | ---: |
| `OR` beside a `LIMIT`, or above another such join | It is split into hash joins only if its sides can be copied. | `EqualityIndex` | 0.4 |
| `= ANY (array)` where the array's side is kept | That side cannot be given a row for each element. | the same | 0.4 |
| `IS NOT FALSE` of an equality, as in `NOT IN` among over 60 subqueries | It is no key. | the same, for one column | |
| A subquery of two tables that each equal the outer row | With those equalities lifted out, the two were a product. | Its outer values are joined in first. | 0.2 |
| An inequality with a large build side | No bug: `RangeIndex` serves it. | | 0.2 |

**Options.** To share the uncopyable side would mend only `OR`. To number and multiply the kept side needs a sort on one node, which is worse than every pair if the other side is small.
So the join's operator, which already indexes inequalities once it meets many pairs, now also makes a hash table for each alternative. Plans and messages are as before.

**Tests.** `ManyPairsTest`. 260 random joins and subqueries, with NULLs, arrays and five types, gave PostgreSQL's rows.

**A bug of the fix.** A model's independent test found that the index computed `y.price::numeric` for rows that an `AND` ruled out, and got 0A000 (`repro/fixed/or_join_ignores_its_guard.py`). Only errors of classes 21 and 22 had made the join do without it.
It now leaves out such casts and divisions, and is given up for lack of memory too.
The same test found that it gave up at 200,000 short rows, since it kept an object for each while it was made (`repro/fixed/or_join_of_many_rows.py`). It now works a batch at a time.

**Left.** A table whose index does not fit in `query_memory`: with a heap of 1 GB, two equalities of short texts took 1.4 s on 200,000 rows, and passed 15 s on 400,000.
Also an alternative with such a cast, a subquery that reads both sides of a join, which is as slow in PostgreSQL, and a spilled join without keys, or beyond 32 times the memory. Those were not staged.
