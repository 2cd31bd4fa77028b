# Over very slow links, the metadata took no change

Found by a model's independent test of the second fixes of [252](252-suspended-leader-takes-a-failed-write.md) and [253](253-suspended-leader-grants-leases.md), whose cost it is.

**How it showed.** Of two nodes, all that the metadata's leader sends is 0.85 s late. Every change gets 503, where fd08bf64 took 3 s. At 0.5 s all is well (`repro/fixed/slow_metadata_leader_is_never_found.py`). It takes a slow leader that no faster voter can replace.

**The cause,** by reading. A poll now takes two round trips, and times out after 1.5 s. The patient poll renews the leases, but names no leader to send changes to. A change takes three round trips, of an attempt's 3 s.

**The fix.** A node that answers a patient poll as the leader is called while no other is known, and each call's timeout grows by twice what that poll took.
A change no longer begins with a sync, which took two round trips, but with [a ticket](../tickets.md), which takes one. The script's changes now take about 6 s each.

**Not chosen.** Longer timeouts for the polls themselves would delay every failover.

**The test.** `LateChangesTest.aLeaderThatIsTooSlowForPolls…`, and the script.

**The limit.** A leader whose polls take over 5 s is still not called, since a change and the news of it would outlast the 20 s that a change has.
