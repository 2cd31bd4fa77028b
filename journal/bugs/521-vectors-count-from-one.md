# A computed subscript of `indkey` counted from 1 (521)

PostgreSQL's `int2vector` and `oidvector` count from 0, and the engine's arrays from 1. The binder shifted only a literal subscript of a column that it knew by name.
So `indoption[n - 1]` gave another element than in PostgreSQL, and so did `v[0]` after `indkey AS v`.

**The fix.** `ObjectType.VECTOR` goes beside the column, as a `regclass` does, through aliases and subqueries. Subscripts, `array_lower`, `array_upper`, `array_position` and `generate_subscripts` shift by it. Where an array may count from either, as after `coalesce` with another, its places are refused.

At first a column had one mark, so a vector that was cast to `regtype[]` counted from 1 again after a subquery. The mark now has two parts, the kind of object and the first place.
Going through all that makes a mark found four more: `nullif`, the default of `lag`, a literal beside a vector, and a recursion whose two terms count differently. The first is right now, and the others are refused, as is `nullif` of an array of objects, which lost their names.
A model's independent test of 1,805 compositions left one: the text of such an array lacked its bounds, so a cast back counted from 1. That text is refused, and a vector's own is now PostgreSQL's, as `string_to_array(indkey::text, ' ')` needs.

**Test.** The last lines of `catalog.sql`, against PostgreSQL.
