# A node that was paused answered without a field that had been added

**How it showed.** An independent check of the core found it (`repro/fixed/woken_node_misses_new_field.py`). A node was paused for 3 s while `PUT /_mapping` answered 200. When it woke, `GET /_mapping` and `SELECT *` lacked the field.
A subquery took the field's name for a column of the outer query, so a count of 1 was 10.

**Cause.** A new field was acknowledged once the responsive nodes had it. A silent node's lease lasts 10 s, and it asks the metadata only about a name that it cannot find at all.

**Fix.** The request now waits as [a deletion](../deleting-an-index.md) does: until every node has the change or has surely lost its lease. The metadata's leader says when. If it does not, 10.5 s are enough, since a later lease comes with the change.
A new index needs no such wait, as its name cannot be taken for another's.

**Tests.** `LateFieldsTest.aNodeThatSlept…` on real processes, and two cases of `LeaseSimulationTest`. Each failed with the old wait.

**Cost.** Beside a node that has just gone silent, or within 10.5 s of a failover of the metadata while any node is down, adding a field takes up to 10.5 s. There is one new call, `meta.leased`.

**Attacked.** On three nodes under light writes, 13 fields were added: beside a paused, killed, stopped or restarting node, the metadata's leader included, and twice through two nodes at once. Each request answered 200, in 12.9 s at most. Links were not cut.
Then 184 requests went to that node: mappings, catalog queries, writes of a wrong type, prepared statements and open transactions. None got a wrong row or an old mapping.
But 24 were refused, after each of the six pauses that outlasted the lease. The node bound a valid query with the old mapping and gave that binding's error (42803, 42P10 or 42601), or described a `SELECT *` with the old columns and then gave 0A000. fda76153 gives the first two errors as well.

**The fix was not whole,** as its check found (`repro/fixed/woken_node_refuses_a_valid_query.py`). The node that woke gave no wrong rows now, but it bound statements before it had its lease again. So `SELECT * FROM t ORDER BY 2` got 42P10,
and a statement was described without the field and then failed with 0A000. A node without its lease now waits for it before it gives an error or describes a query of an index, and plans again. Two cases of `SessionTest` failed before.
On a node that stays cut off, such a statement fails up to 4 s later than it did.

**Attacked again.** The script passed. Ten statements went to a node whose links were cut, over HTTP and both SQL protocols. None hung, all obeyed a cancellation and a timeout of 1 s, and those that waited as the links healed ended within 0.3 s. The fix had brought two bugs:

- **`SELECT 1` could stop a node's writes.** Without the lease, each statement left a waiter behind, and ending one read the list of all. One client that sent 1,000 to a message made a write wait 20 s and fail, in two runs of two. One to a message did not, and nor did bcb5404.
- **A prepared query outlasted its timeout,** as Parse waited 4 s and Execute began the count anew. With a timeout of 4.2 s it took 8.2 s. bcb5404 ended it on time.

A node that stays cut off also gives the old mapping's error, such as 42P10, once the 4 s are over.

**The first is fixed** (`repro/fixed/cheap_statements_stall_a_node_without_its_lease.py`). Now only a statement that waits for the lease asks for it, and a waiter is taken out directly. `SessionPlansTest.aStatementThatNeedsNoLease…` failed before.

**So is the second** (`repro/fixed/prepared_query_outlasts_its_timeout_without_a_lease.py`). The time of a query's preparation now counts towards its first run, if that is in the same transaction. `SessionPlansTest.theWaitForALease…` failed before.

**Attacked a third time.** The last two scripts passed. On a healthy cluster with a timeout of 1.5 s, nothing failed among 104 JDBC queries and `COPY`s, with cursors and idle transactions, and 1,000 queries in psycopg's pipelines. Nor did 150 over HTTP.
On a node whose two peers were paused, a prepared query, a cursor and `COPY` ended at their timeout of 4.2 s, a cancellation was obeyed, and a query that waited as the peers woke was answered. Two edges were left:

- **A query that psycopg prepares still took 8.2 s there,** in two runs of two. psycopg ends its Parse with a Sync, so in autocommit the run is in another transaction. Unprepared it took 4.2 s, as it did on bcb5404.
- **The wait stayed on account for as long as its transaction lasted.** A query was prepared after `BEGIN` and waited 4 s. Once the cluster had healed and the timeout had been lowered to 2 s, its first run timed out at once.

Both came of going by the transaction. The time now counts if the run follows within a second (`repro/fixed/psycopg_prepared_query_outlasts_its_timeout.py`). The same test, with a Sync added, failed before. Nobody else has attacked this last change.
