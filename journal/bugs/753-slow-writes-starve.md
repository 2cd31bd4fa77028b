# Writes through a slow node starved each other (753, J27)

**Who found it.** A model's independent test of the index service, at 5ab525a0.

**How it showed.** With a round trip of 1.1 s, two of three writes to one document got 503 after 20 s, though nobody else wrote. Beside a `_count` or a `GET` twice a second, every write did.

**The cause.** A sender that needed over 0.95 s got the shortest hold, so its place always lapsed. And a place made other tickets old when it was reserved, even if it never wrote.

**The fix.** A place makes tickets old only while it is held, or once it has passed. One that lapses leaves at once, and with no trace. The hold has no cliff below its bounds, in the metadata's line too:

| the sender's round trip | other writes of its documents wait | reads of them, and counts, wait |
| --- | --- | --- |
| up to 1.9 s | twice that, and at most 2 s | the same |
| up to 3.9 s | not at all: the place lapses when one comes | at most 4 s |
| longer | 100 ms | 100 ms |

**Why there is a bound.** To log a write after another, or after a read, the leader must hear from its sender after that other came. So either the others wait for the round trip, or the slow write fails. Promise 6 allows no wait without bound, and only clocks could stand in for it.
Holding writes for 4 s too was weighed. With uneven keys most bulks share a document, so one node would then put seconds on nearly all writes of the cluster. A read that waits holds up nobody else.

**What stays.** Beyond 1.9 s a write gets in only if no faster node writes its documents for a round trip. Beyond 3.9 s none may read or count them meanwhile either, and it otherwise gets 503.

**Tests.** `TicketSimulationTest.threeWritesOfOneDocument…` and three cases of `TicketLineTest` failed before. In `slow_node_starves_its_own_writes.py` the writes take 1.1, 2.3 and 3.4 s, and 3.3 s beside counts.

**The cost.** A node with a round trip of 0.95 to 1.9 s now slows the others' writes of the hot documents that it writes too, as a nearer one always did. A count waits for its writes.

**The rest is open.** `TicketSimulationTest.expectedToFailAFarNode…` shows it: beside a write every half second, one through a node 2.4 s away is never saved.
No fix keeps all three promises. The leader may log that write only if it has heard from its sender since the last other write came (P5). So the others must be held for one round trip, and W28 lets them wait 2 s.
A relay nearer to the leader does not help, since only the far node knows whether its client has gone.
