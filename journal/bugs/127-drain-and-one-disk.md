# Beside a drain, a new index acknowledged writes on one disk

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** Of three nodes one was draining and one restarting. A new index took a write on the third, and lost it with that disk (`drain_lets_writes_rest_on_one_disk.py`).

**The cause.** `awaitsSecondReplica` did not count draining nodes, so the cluster passed for one of two.

**The fix.** They count.

The first fix excused a cluster in which all nodes but one are draining, as when it shrinks. A model's independent test of the operator's tools drained two of three, and lost a write with one disk (bug 191, `two_drains_let_writes_rest_on_one_disk.py`).
The exception was needless, since a cluster lowers `number_of_replicas` before it shrinks.

**The test.** `LateChangesTest.noDrainLetsWritesRestOnOneDisk`.

**The cost.** Such an index takes no writes until a second node can take a replica.

**What is left.** Placing a replica on the draining node would avoid that wait. It was not tried.
