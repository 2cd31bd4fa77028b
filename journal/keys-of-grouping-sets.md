# Which expression is a key of grouping sets

**The problem.** In a plain `GROUP BY` it does no harm to take an expression for a key that equals it, or to compute it again. Under `ROLLUP` a key is NULL in
some groups, so either mistake gives wrong rows. Of the 28 statements of `grouping-sets.sql`, 20 differed from PostgreSQL 15 at 2b570f3.

| cause | options | chosen |
| --- | --- | --- |
| The plan cache made two parameters of one repeated literal | One parameter for equal texts misses `4` and `04`. Asking the binder misses a key whose literal was not lifted | A query with grouping sets or several windows keeps its literals. It is planned once for each text, which was not timed |
| Two equal columns were one key | | The second becomes a cast to its own type, which no statement can produce. `coalesce(x)` was tried first, and collided with a written one |
| An implied cast matched a written one | Disguising each operator's operands was built first. Then `NOT IN`, `IS DISTINCT FROM`, `CASE x WHEN` and `to_json` turned out to be made of parts that match keys too | `WrittenCalls`: only what a term became may be a key, and the casts that PostgreSQL adds as well |

**Refused.** PostgreSQL 15 simplifies before it looks for keys, so it misses the key `a = 3` in `NOT a = 3`, and a `BETWEEN` at the top of `HAVING`. That shows only
if `a` is a key too. Cutline read the key that was written, and so gave other rows. It also missed `a + (1 + 2)` for the key `a + 3`, which PostgreSQL finds.
To follow PostgreSQL would mean copying its simplifier, for results that its own developers call wrong. So `SimplifiedKeys` refuses both kinds, but only where the key can be computed from other keys.
