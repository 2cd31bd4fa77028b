# A new field failed the queries that were under way

**How it showed.** Two checks found it apart, one of the document API and one of the clients (`repro/fixed/new_field_fails_queries_under_way.py`). If a field was added between
the planning of a `SELECT *` and its cut, the query got 0A000, "cached plan must not change result type". Twenty fields failed 16 queries over HTTP and 19 in the extended protocol.

**The cause.** Every statement that was prepared counted as described, so its columns could not change, and its plan had to fit the mapping at its cut. PostgreSQL has both rules,
but its locks keep a new column out until the transaction ends.

**The fix.** HTTP tells no columns beforehand, so its statement is simply planned again. A described statement keeps its plan for its first run, if it was prepared in the same transaction,
on a node that held its lease, and fields have only been added since. So it can lack only a field that was acknowledged after it was sent.

**The tests.** `SessionPlansTest.aStatementThatWasJustDescribed…` and `aStatementThatIsNotDescribed…` fail without the fix. The two between them hold the conditions.

**The cost.** None was measured: a statement looks at the lease once more. A described statement still gets the error if its node was out of touch, or its index was made again. [Drivers then prepare it again](jdbc-statement-fails-for-good.md).

**Attacked.** 109 fields were added on three nodes, some beside a node that was paused for up to 13 s, while clients sent `SELECT *` in seven ways. Each of about 5,300 answers matched its description.
A field was missing only where the statement had been parsed before it was acknowledged, in the transaction that was still open. An index that is made again meanwhile was only read.
