# An object that was joined to text gave its number

Found by the developers, in their own tests and reviews.

**How it showed.** `'in ' || oid::regclass` gave `in 311358504` where PostgreSQL gives `in parts`. So did `concat` and `concat_ws`, and the same with `regtype`.

**Cause.** Such a value is an oid, which became a name only where it was selected or cast to text.

**Fix.** The operands of those three become names too. It comes from the [refused work](../refused-work.md).

**Test.** `CatalogTest.anObjectThatIsJoinedToTextGivesItsName` failed before.

**Cost.** None.

A cast inside a `CASE` or a `coalesce` was mended later, with [bug 13](13-sql-differs-from-postgres.md).

**Attacked.** Someone else joined objects to text from a subquery's column, a scalar subquery, `nullif`, `min` and `greatest`, and beside NULLs. Each gave PostgreSQL's text. Two objects can be joined to each other, which PostgreSQL refuses.
