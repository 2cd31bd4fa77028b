# A request that had failed was applied over later ones

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** A node was cut off for 30 s, and answered a bulk with 503. After the partition the bulk overwrote 8 and 10 of 12 later writes (`failed_writes_undo_later_ones.py`).

**The cause.** The kernel went on sending from a socket that the node had closed, and leaders took a request of any age.

**The fix.** A connection that is given up is reset. A group's leader tells its monotonic time in its replies, and each write names the `LeaderTime` at which it expires.
That is before its sender gives up, even if the leader's clock runs a twentieth slower. It is part of the request, so it holds through relays and detours.
The leader looks at its clock and queues the entry under one lock. A check where the request arrives would be too early, since queues and pauses follow.

**The test.** `ResendSimulationTest.aWriteThatHasFailedIsNotAppliedWhenItArrivesAfterAll`, with and without relays.

**The cost.** Some bytes a call, and wire level 8. The first write to a group after six idle minutes is sent twice. Entries of one group are encoded one at a time. None of that was measured.

**What is left.** Changes to the metadata have only the reset, so one that waits in a paused leader or detour can still come late. They need the same deadline, with the time told in polls.
Below level 8 writes too have only the reset. An only voter whose clock stops can take an expired write. A write that is in a log when its sender gives up may become visible afterwards, though in its order.
