# One slow node stalled an `_mget` through a sound node (870)

**Who found it.** A model's independent test of the fix of [753](753-slow-writes-starve.md), which had brought it in for round trips over 0.95 s.

**How it showed.** Beside a node with a round trip of 1.5 s that wrote the same documents, an `_mget` of 320 took 25 s.

**The cause.** It reads 16 at a time, and each round waited for new places in the line of tickets.

**The fix.** Once one of a request's reads of a group has taken 150 ms, `SharedTurns` counts that group. The count's turn keeps out every write that had failed before the request came, so the later reads say that they need none. The flag is a skippable field, and an earlier leader makes them wait as before.

**Tests.** `TicketSimulationTest.theReadsOfOneRequest…` bounds 20 reads by two round trips. It failed before. `slow_node_stalls_an_mget.py` takes 4.5 s.

**The cost.** Such a request still waits for two holds in each group. Its count costs the group's writers a round trip, also where reads are slow for another reason.
