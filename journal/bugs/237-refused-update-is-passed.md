# 237: later writes passed an update that got 429

Found by a model's independent test of the clients and connectors.

**How it showed.** In `refused_update_is_passed_by_later_writes.py`, a bulk updates 300 documents of 50 KB, and then deletes or replaces each. The last updates got 429, and the later writes 200.
Sent again, as Flink's sink does, those brought 24 deleted documents back and left 24 stale. Aiven's sink resends the whole batch, so it got the same 429 until its task died.

**Cause.** One log entry may rewrite 12 MB of a shard. Beyond that the shard refuses updates, and applies everything else.

**Fix.** It is all in the node that took the bulk (`UnsentWrites`).

- That node sends such updates again by itself. It gives up after 2 s in which none found room, or after 10 s in all, since 2,000 tiny updates of one wide document are 30 GB of work.
- A write does not share a chunk with an earlier one to its document that a shard might refuse alone. That is an update, unless this is one too, or a source with a field that is still to be mapped.
- When a write ends with 429 or 5xx, so do the later ones to its document. That includes a result that was lost in a restart, and writes that waited for a new field (`PendingWrites`).
- If a mapping becomes dynamic while a chunk is on its way, a refused write can still be passed. It then gets 409, so that it is not sent again.

**Not chosen.** The shard could refuse the later writes too. That changes what an entry does, so it would not hold until `finish-upgrade`, and a salvage would have to imitate it.

**Tests.** `DocumentApiTest.updatesOfMoreThanOneEntry…` and `PendingWritesTest.aWriteThatWaited…` failed before. `UnsentWritesTest` checks random bulks against a model shard.

**Cost.** A delete or a replacement that follows an update of its document takes one more round trip to the group. After eight of those, a bulk's other documents go ahead, so a thousand such pairs take ten.
Then, and when updates are sent again, different documents of one shard may be numbered out of the bulk's order. No format or protocol changed.
