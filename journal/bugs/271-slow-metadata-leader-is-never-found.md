# Over very slow links, the metadata takes no change (open)

Found by a model's independent test of the second fixes of [252](252-suspended-leader-takes-a-failed-write.md) and [253](253-suspended-leader-grants-leases.md), whose cost it is.

**How it shows.** Of two nodes, all that the metadata's leader sends is 0.85 s late. Every change gets 503, where fd08bf64 took 3 s. At 0.5 s all is well (`repro/open/slow_metadata_leader_is_never_found.py`). It takes a slow leader that no faster voter can replace.

**The cause,** by reading. A poll now takes two round trips, and times out after 1.5 s. The patient poll renews the leases, but names no leader to send changes to. A change takes three round trips, of an attempt's 3 s.

**Not fixed.** No fix was tried. Those of 252 and 253 stay, since they prevent a loss and a wrong answer.
