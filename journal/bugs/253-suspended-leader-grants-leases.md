# A deposed leader whose clock had stood still granted leases

Found by a model's independent test of the fix of [239](239-clock-jump-ends-leases.md), whose mirror it is. The code is in fd08bf64 too.

**How it showed.** The metadata's leader was suspended for 13 s, and cut off with one other node. The rest moved an alias. The leader woke and renewed its neighbour's lease, and that gave the old index's rows (`repro/suspended_leader_grants_leases.py`).

**The cause.** A lease is shortened by the time since a quorum last confirmed the leader, and that went by its own clock alone.

**The fix.** It includes what [other clocks](../second-clock.md) show to have been lost.

**The test.** `ForcedActsTest.aLeaderWhoseClockStoodStill…`.

**The cost.** After a forward step of some clock, leases are shorter until the next confirmation.

**What is left.** If the leader's wall clock stopped too, a poll that waited in its socket is answered before a peer's reply can show the stop. That was not staged.
