# Requests whose client had hung up undid later ones

Found by two independent tests by models, of the clients and of the operator's tools, after the first fix of bug 122.

**How it showed.** A cut-off node kept trying for 20 s, and then deleted the next named cut of a name, or put back an alias or a template (`abandoned_requests_undo_later_changes.py`).
A woken node ran requests from connections that had closed, and undid 126 of 640 later writes (`abandoned_write_undoes_a_later_one.py`, `abandoned_delete_removes_the_next_copy.py`).

**The cause.** The node looked for its client once, before any wait. And it read the end of a connection a turn later than the request.

**The fix.** A request begins only once the network thread has polled its socket again.
A thread knows the client that it works for (`Asker`). Each attempt at a change of the metadata first hears from the leader, and then looks for the client. It expires with its own timeout, which is 3 s among up to 250 nodes. `_delete_by_query` looks before each batch.
A write of documents looks before each part, and before each attempt that follows a wait (`abandoned_write_outlasts_a_partition.py`). Bulks share requests, so `SharedWrite` leaves out only those whose clients have gone.
With that alone, 8 of 12 abandoned writes still undid later ones, where fd08bf64 had 12: they had waited in the broken link. So a leader sends back an attempt that arrives late, and its sender looks again.
Late is 2 s, twice that leader's last reply time, and 2 s for each MB. A shorter expiry would not do, since reads wait for expired writes. After a stall of that length, a write is sent twice. At first its sender also forgot the leader, which no poll finds again over a link of 2 s.

Reading each socket until it has no more was tried first. A busy connection then held up others, which `PortsTest` caught.
Looking before each attempt alone would not do: one that is sent into a broken link arrives when that heals.

**The test.** `HungUpTest`, and `LateChangesTest.aChangeIsNotSentOnceItsClientHasGone`. For documents, `ResendSimulationTest.aWriteThatWaitedInALink…` and `aWriteIsNotSentAgain…`.

**The cost.** One more poll for each request, and a call to the metadata's leader for each change. Neither was measured. A node whose round trip to that leader takes over 3 s makes no change, where it made it and answered 503.

**What is left.** Nothing shows that a client has gone while its connection stays open, or while its node has stopped reading a large body. A write that was sent to its leader while its client was there may still arrive within that time, and an override goes on to its end.

**The override** was staged (`override_outlives_its_client.py`). By reading, `acceptDataLoss` takes its second step outside its client's scope. That was left, and no fix was built: it waits up to 63 s, longer than many clients and proxies do, and for those it would then never end at the first try.
It still gives up only nodes that are down, keeps their files, and is called off if one returns.
