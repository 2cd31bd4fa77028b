# Bug 56: a write that took long to send was never acknowledged

Found by the outside check of f5f98ea.

**How it showed.** `large_write_never_gets_through_relays.py`: among 18 nodes, a document that took 2 s to send got 503 on every try, unless its leader was a neighbour.

**Cause.** A relay has 1.5 s to answer, sending included. Its next ping cleared it, so the write went the same way again.

**Fix.** A call of over 1 MB is not relayed. For smaller ones, a relay that timed out is [avoided for 5 s](55-slow-relay-of-writes.md), so the call ends up going straight, with all its 20 s.

A sibling, in clusters of any size: a connection was closed as silent after 4 s without a whole message, and its pings queue behind a long one. So a request or a reply that took longer
never arrived. Now any bytes from the peer count, and a node that is receiving a long request says so twice a second.

**Test.** Two cases of `BadRelayWriteTest`, and `NarrowLinkTest`, failed before. The script says `ok`.

**Cost.** A node that sends large writes has their leaders as peers, and encodes each once more than it needs to. Older nodes ignore the unasked pings.

**What is left.** A small write on a very narrow link is sent up to once for each relay that it could take, before it goes straight.

**Attacked.** Someone who had not written the fix tried the unasked pings under TLS, at 3 KB a second. A request and a reply of 14 s each arrived, and a link that was cut in the middle of a message was closed after 4 s.
