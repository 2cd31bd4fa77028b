# Replicas that were all overloaded failed queries as if they were lost

**It is partly fixed.**

**How it showed.** On 64 cold machines, [37 queries failed](query-tree.md) since neighbours were too busy to answer pings. In simulation, scans failed with "it is not answering" when every reply of a group's three replicas came 1.5 s late
and the work was long, or 3 s late. The 64 machines were not run again.

**Cause.** A probe is given up after 1 s. So a node that answered everything, but later than that, seemed silent. Its task was cancelled after 3.5 s, with the work done so far, and two such rounds failed the query.

**Fix.** Once every replica has been asked, a silent one also gets a probe twice a second that waits 15 s. While answers to those keep coming, its task is left to run, and a timeout is lengthened as on any live node.
With another replica to ask, nothing has changed.

**Tests.** `OverloadTest.replicasThatAreAllTooBusy…`. `lateReplicasThatFallSilent…` checks that a shard which is then lost still fails the scan within 10 s.

**Cost.** Two small calls a second from each waiting coordinator to each such replica. A query may now wait for them until its `statement_timeout`.

**What is left.** Replicas that say nothing at all for some 8 s cannot be told from lost ones, for which a query must fail within 10 s (`OverloadTest.expectedToFail…`). Such a group is still hedged to all its replicas.
