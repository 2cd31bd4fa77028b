# A jump of one clock ended recent cuts on the other nodes

Found by a model's independent check of the promises. The code is in fd08bf64 too.

**How it showed.** One node's clock jumped over ten minutes. Another then answered 409 for a cut that it had named 5 s before (`repro/fixed/one_clock_ends_cuts_on_other_nodes.py`).

**The cause.** A node believes any [peer that says more time has passed](../second-clock.md). That is safe for `age_ms`, but it also counted towards the ten minutes for which a cut may be read by its id.

**The fix.** That limit only bounds what shards keep, so it goes by the node's own clock. A node whose clock stood still may now keep a cut for longer.

**The test.** `RecentCutsTest.aJumpOfAPeersClock…`.

**What is left.** The node whose clock jumped still refuses the cut, and so does one that must first ask a peer for it.
