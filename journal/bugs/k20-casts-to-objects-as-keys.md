# `n::oid` and `n::regtype` were one key of `GROUP BY` (rest of K20)

Found by the developers, beside PostgreSQL.

**How it showed.** `SELECT n::regtype … GROUP BY n::oid` gave rows, where PostgreSQL gives 42803.

**The cause.** To an expression an object is just its oid, so the cast left no trace.

**The fix.** In a `SELECT` with `GROUP BY`, such a cast spells its operand in a way of its type's own (`Grouping.castTo`).

**The test.** The cases under "A cast to an object makes a key of its own" in `catalog.sql`.

**The cost.** A statement that relied on the mistake now fails, as in PostgreSQL.
