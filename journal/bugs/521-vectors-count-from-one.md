# A computed subscript of `indkey` counted from 1 (521)

PostgreSQL's `int2vector` and `oidvector` count from 0, and the engine's arrays from 1. The binder shifted only a literal subscript of a column that it knew by name.
So `indoption[n - 1]` gave another element than in PostgreSQL, and so did `v[0]` after `indkey AS v`.

**The fix.** `ObjectType.VECTOR` goes beside the column, as a `regclass` does, through aliases and subqueries. Subscripts, `array_lower`, `array_upper`, `array_position` and `generate_subscripts` shift by it. Where an array may count from either, as after `coalesce` with another, its places are refused.
A column has one such mark. So a vector that is cast to `regtype[]`, and then passed through a subquery or a `coalesce`, still counts from 1.

**Test.** The last lines of `catalog.sql`, against PostgreSQL.
