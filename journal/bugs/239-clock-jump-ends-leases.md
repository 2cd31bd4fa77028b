# A jump of one clock ended the wait for other nodes' leases

Found by a model's independent check of the promises. The code is in fd08bf64 too.

**How it showed.** Two of five nodes were cut off, and the clock of the metadata's leader jumped 12 s while an alias moved. The move got 200 after 1.7 s, and a cut-off node then gave the old index's rows (`repro/fixed/clock_jump_ends_others_leases.py`).

**The cause.** The leader counted a lease as lapsed by its own clock. So did the node that waits for a change to spread, and the one that waits for a user's deletion to be known.

**The fix.** All three go by the [`AwakeClock`](231-clock-jump-keeps-a-failed-write-alive.md). A lease's holder keeps the ordinary clock, since for it the safe mistake is to count too much.

**The tests.** `LateChangesTest.aJumpOfTheClockEndsNoOtherNodesLease`, and `AwakeClockTest`. The wait for users has none of its own.

**The cost.** A pause of the waiting node, of over a second, lengthens such a wait by as much.
