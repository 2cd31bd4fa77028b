# Bug 12: parts of a request were dropped in silence

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/request_parts_silently_ignored.py`. `SET LOCAL` and `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ` did nothing for the queries that followed them in one
message, and a `SET` outlived its message's failure. `"min_cut"` given as a whole cut was no bound. A bulk whose second gzip member was damaged got 200 for its first half.

**Cause.** Outside `BEGIN`, each statement was a transaction of its own, where PostgreSQL makes one of a message, and of all that comes before one Sync. Jackson gives an object's text as the
empty string. The JDK's gzip takes a header that it cannot read for the end of the stream.

**Fix.** The connection begins an implicit transaction before each statement, unless one is open, and commits it when it says that it is ready. That covers the extended protocol too, by which JDBC sends a
string of statements. A setting of `POST /_sql` that is an object or an array gets 400. `WholeGzip` requires that the last member end where the body does.

**Test.** `ImplicitTransactionTest`, by both protocols, `HttpSqlTest.aWholeCutIsNotTakenForNoBound` and `WholeGzipTest`. Each failed without the fix, the last with the JDK's class in place of ours.

**Cost.** Each statement copies its session's changed settings once. A gzip body with padding after it is refused. `DISCARD ALL` is still taken among other statements, where PostgreSQL refuses it.

**Attacked.** Fifty sequences of SQL were compared with PostgreSQL, and the REST parsers were read. The implicit transactions held. Three more things were dropped in silence, and are now refused:

| what was dropped | now | test, which failed without the fix |
| --- | --- | --- |
| All of a statement after a zero byte, such as the rest of its `WHERE` | 08P01, as in PostgreSQL | `PgProtocolTest.aZeroByteDoesNotCutAStatementShort` |
| The body of a `DELETE` or of an override, so that `DELETE /{index}` with a query deleted the whole index | 400, unless the body is `{}` | `DocumentApiTest.nothingIsDestroyedByARequestWhoseBodyWouldBeDropped` |
| Any setting that ended in `_timeout` or `_mem`, such as `cutline.statement_timeout` | 42704, unless PostgreSQL has it | `SessionTest.aMisnamedLimitIsNotTakenForOneOfPostgresThatChangesNothing` |

A body is still ignored where that destroys nothing, as in a `GET`.
