# A request that had failed was applied over later ones

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** A node was cut off for 30 s, and answered a bulk with 503. After the partition the bulk overwrote 8 and 10 of 12 later writes (`failed_writes_undo_later_ones.py`).

**The cause.** The kernel went on sending from a socket that the node had closed, and leaders took a request of any age.

**The fix.** A connection that is given up is reset. A group's leader tells its monotonic time in its replies, and each write names the `LeaderTime` at which it expires.
That is before its sender gives up, even if the leader's clock runs a twentieth slower. It is part of the request, so it holds through relays and detours.
The leader looks at its clock and queues the entry under one lock. A check where the request arrives would be too early, since queues and pauses follow.

Changes to the metadata expire in the same way. Its leader tells its time in the answers to polls, and a node that has yet to hear it sends an instant that no leader takes.
An entry that is in its log when the sender gives up keeps its place. But a later request may only look at the state, as a `DELETE` that finds no index does. So such a look waits until expired entries are decided.

**The test.** `LateChangesTest.aChangeThatHasFailed…`, and `ResendSimulationTest.aWriteThatHasFailedIsNotAppliedWhenItArrivesAfterAll`, with and without relays.

**The cost.** Some bytes a call, and wire level 8. The first write to a group after six idle minutes is sent twice. Entries of one group are encoded one at a time. None of that was measured.

**What is left.** Below level 8 requests have only the reset. An only voter whose clock stops can take an expired one. A write that is in a log when its sender gives up may become visible afterwards, though in its order.
