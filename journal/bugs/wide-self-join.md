# A join on many keys ended its node

Found by the developers, in their own tests and reviews.

**How it showed.** `wide_self_join_ends_node.py`. A join of 60 copies of an index of 100,000 rows, on 3,600 computed equalities, ended a node with `OutOfMemoryError`, at 512 MB and
at 2 GB.

**The cause.** A join's table was charged for its rows, and 48 bytes each for its index. But the index keeps a copy of every key column, with room for up to twice as many rows. So
a table with a hundred keys held nearly three times its charge, and was not spilled.

**The fix.** Each key after the first adds 18 bytes a row to the charge.

**The test.** `JoinTableTest` fails without the fix. The script's join now spills, and gives the right answer.

**The cost.** A join on several keys spills a little sooner. No format or protocol changed.

**What is left.** While a table's batches are put together, both they and the result are held, and only one is charged.

**Attacked.** Someone else ran six statements over 100,000 rows on a node of 512 MB: inner and full joins on 300 keys, a join on 100 keys of text, one that repeats a key 300 times, and a `DISTINCT` and an `INTERSECT` of 300 columns. Each gave the right count, and the node lived.
