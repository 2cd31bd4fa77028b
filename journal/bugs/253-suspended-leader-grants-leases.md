# A deposed leader whose clock had stood still granted leases

Found by a model's independent test of the fix of [239](239-clock-jump-ends-leases.md), whose mirror it is. The code is in fd08bf64 too.

**How it showed.** The metadata's leader was suspended for 13 s, and cut off with one other node. The rest moved an alias. The leader woke and renewed its neighbour's lease, and that gave the old index's rows (`repro/fixed/suspended_leader_grants_leases.py`).

**The cause.** A lease is shortened by the time since a quorum last confirmed the leader, and that went by its own clock alone.

**The fix.** It includes what [other clocks](../second-clock.md) show to have been lost.

**The test.** `ForcedActsTest.aLeaderWhoseClockStoodStill…`.

**The cost.** After a forward step of some clock, leases are shorter until the next confirmation.

## When its wall clock stopped too

**How it showed.** It was first only read. With `wall`, the script holds the replies to the woken leader's own calls, and its neighbour gave the old rows again. A mere delay of 0.6 s did not show it.

**The fix.** A poll earns a lease only if a quorum has confirmed the leader since the poll came. No clock of the leader's counts in that, so leases are no longer shortened.
Polls share their confirmations with syncs. Among 40 nodes or more, they start at most ten a second.

**Not built.** A poll could carry its sender's clock, and the lease count from an earlier poll that was confirmed. That saves the wait, but first polls and older nodes would need this fix as well.

**The test.** `LeaseSimulationTest.aDeposedLeaderWhoseClocksAllStoodStill…`.

**The cost.** There were two confirmations a second. A poll that is not held now waits for a round trip, and in a large cluster for up to 0.1 s more.
By reckoning, ordinary polls now time out once every round trip takes 0.75 s, and not 1 s.
