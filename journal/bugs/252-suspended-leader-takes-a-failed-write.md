# A leader whose clock had stood still took a failed write

Found by a model's independent test of the fix of [231](231-clock-jump-keeps-a-failed-write-alive.md).

**How it showed.** A sender was cut off, and its leader's machine was suspended for 21 s with its monotonic clocks stopped. The write got 503, and then replaced a later one (`repro/suspended_leader_takes_a_failed_write.py`).

**The cause.** A leader judged a request's expiry by its own clock alone.

**The fix.** The time that leaders tell and go by now includes what [other clocks](../second-clock.md) show to have been lost. That holds for the metadata's leader too.
A loss that both the wall clock and a peer show counts twice. With the larger of their totals, an old step of one would hide a new stop that only the other saw.

**The test.** `ResendSimulationTest.aLeaderWhoseClockStoodStill…`. The metadata's side has none.

**The cost.** After a forward step of some clock, requests that are under way are sent again.

**What is left.** If the leader's wall clock stopped too, it learns of the stop only from a peer's next reply, and can take such a write until then.
