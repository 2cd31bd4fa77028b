# Bug 30: what a connection kept was charged to nothing

Found by the outside check of f5f98ea.

**How it showed.** Long settings, long names of statements and portals, long literals, 65,535 declared parameters, or the last text of each idle connection ended a node. So did 6,000 clients with an ordinary `IN` list each, JSON
with long keys, and a `_cat` column that is named 1,000 times. A wait for health went on after its client had left.

**Cause.** Only tokens were charged, and only from the 4,096th. A session's first 256 KB were free. Other things were kept by accident.

**The fix.**

- A text is charged 4 bytes a character if it has over 1,024, and 200 a token from the 64th. A shorter one is free, so `COMMIT` and `DEALLOCATE` work on a node that is full.
- Settings, names, declared parameters and named portals are charged to the session, of which 4 KB are free. A statement stays charged while a portal holds it.
- A long unnamed statement that has been used is kept only as text once its connection is outside a transaction, and is prepared again if it is asked for (`Statements`). Otherwise idle connections would have filled the pool.
- A connection drops its last message, its last text and its grown buffer before it waits for its client.
- Each request has its own table of JSON keys. A long key in settings is refused before it is joined to others. `_cat` shows a column once. A wait for health looks for its client each second.

**Tests.** Three in `SessionTest`, two in `PgProtocolTest` and two in `RepetitionTest` failed with their parts of the fix taken out. The last text, the declared parameters, the JSON keys and the wait for health have no unit test:
the scripts show them. The four scripts said `ok`, once each.

**Cost.** Statements that wait at the door now count. At 1 GB some 450 with lists of 2,000 values fill the memory for queries, and further ones get 53xxx where they used to wait, or to end the node. A client that binds one long unnamed
statement again after each Sync has it read again each time. A session that is over `session_memory` cannot `SET`. Speed was not measured. No format or protocol changed.

**Left.** A port still takes 8,192 connections whatever the heap, and each has uncharged its own objects and up to 2 KB of a message. The estimate of 200 bytes a token is for
ordinary plans. Named statements are never taken back, so sessions that keep enough of them have other queries refused.

**Attacked.** Someone who had not written the fix staged what is left, and it does end a node. 8,000 idle connections did no harm at 256 or 512 MB, but the heap ran out at both once each had sent
most of a statement of 65,000 bytes. `half_sent_statements_end_node.py` shows it.

## Requests that stop halfway

`Input` let the first 64 KB of a message in free, so that a full node still took short statements. `unfinished_requests_end_node.py` tries its siblings, with 7,000 connections to a node of 256 MB.
After four of its six shapes the node had ended or no longer answered: HTTP heads that never end, the body of a request that has been refused, one byte of a gzipped body, and rows that wait for a Sync.

- SQL messages of 2 to 64 KB have a `Budget` of their own, as large as an eighth of the pool. That is 70 MB at 1 GB, so 900 clients can all send 64 KB at once. As with long messages, a slow sender gives way, with 53000.
- A connection sends what it has gathered before it waits for its client, if that is over 2 KB. Its greeting is not kept.
- What Netty has parsed of a head counts against a sixteenth of the heap (`HeadMeter`), beyond which the connections that hold the most are closed.
- A head of over 4 KB is charged while its body is awaited, and so is gzip's buffer, now of 8 KB. A head is emptied before a refused body is skipped.

**Tests.** `PgProtocolTest.aShortMessageThatIsHalfSentIsChargedAndGivesWayToAnother` and `manyRowsAreNotKeptUntilAClientSyncs`, `HttpProtocolTest.aLargeHeadAndTheBufferForGzipAreChargedWhileTheBodyIsAwaited`
and `DoorTest.headsThatNeverEndAreBoundedInTotalAndTheLargestGoFirst` failed with their parts of the fix taken out. The greeting and the emptied head have no unit test. Both scripts said `ok`, once each.

**Cost.** While the new budget is full, a statement of over 2 KB gets 53000 and loses its connection, as a long one always did. Speed was not measured. No format or protocol changed.

**Left.** Buffers outside the heap are bounded for each connection only: one read that a statement has yet to get to, what a client does not read, and TLS's. An HTTP connection has a thread, and keeps a buffer as large as its longest head.

**Attacked again.** Someone who had not written this looked for ordinary work that it refuses. 900 connections each sent a statement of 64,000 bytes to a node of 1 GB before any answer was read, and all were answered. So were
300 statements sent before one Sync.
