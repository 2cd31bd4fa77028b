# A bulk that brought a new field forgot its client

Found by reading, while [writes got one door](../one-door-for-writes.md). The code is in 09c368c4 too.

**How it would show.** A client hangs up on a bulk that waits for a new field, and writes the same documents again. The first bulk is sent all the same, and replaces them.

**The cause.** A thread knew its client by a scoped value. Writes that had waited for a mapping were sent by another thread, and counted as the node's own.
So they never looked for the client, and [their tickets](../tickets.md) were always good.

**The fix.** The client is part of the `WriteRequest`, and `Ingest` names it for every send.

**The test.** `IngestTest.writesThatWaitedForANewFieldAreStillTheirClients`.
