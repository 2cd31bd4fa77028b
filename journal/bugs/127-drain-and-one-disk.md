# Beside a drain, a new index acknowledged writes on one disk

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** Of three nodes one was draining and one restarting. A new index took a write on the third, and lost it with that disk (`drain_lets_writes_rest_on_one_disk.py`).

**The cause.** `awaitsSecondReplica` did not count draining nodes, so the cluster passed for one of two.

**The fix.** They count, unless all nodes but one are draining. That is how a cluster shrinks to one, which must go on taking writes.

**The test.** `LateChangesTest.aDrainLetsWritesRestOnOneDiskOnlyIfItLeavesOneNode`.

**The cost.** Such an index takes no writes until the second node is back.

**What is left.** Placing a replica on the draining node would avoid that wait. It was not tried.
