# Replicas that were all overloaded failed queries as if they were lost

Found by the outside check of f5f98ea.

**How it showed.** On 64 cold machines, [37 queries failed](../query-tree.md) since neighbours were too busy to answer pings. In simulation, scans failed with "it is not answering" when every reply of a group's three replicas came 1.5 s late
and the work was long, or 3 s late. The 64 machines were not run again.

**Cause.** A probe is given up after 1 s. So a node that answered everything, but later than that, seemed silent. Its task was cancelled after 3.5 s, with the work done so far, and two such rounds failed the query.

**Fix.** Once every replica has been asked, a silent one also gets a probe twice a second that waits 15 s. While answers to those keep coming, its task is left to run, and a timeout is lengthened as on any live node.
With another replica to ask, nothing has changed.

**Tests.** `OverloadTest.replicasThatAreAllTooBusy…`. `lateReplicasThatFallSilent…` checks that a shard which is then lost still fails the scan within 10 s.

**Cost.** Two small calls a second from each waiting coordinator to each such replica. A query may now wait for them until its `statement_timeout`.

**Attacked.** Someone who had not written this fix, nor those for [a lost request](50-lost-request.md) and [a paused node](50-paused-streaming-query.md), ran 10,800 simulated scans beside lost requests, replicas up to 9 s late
and pauses of up to 50 s, with and without relays. No row was doubled or missing. But the fix did not work where most nodes are late, as on those 64 machines. [That has its own entry](scan-among-silent-nodes.md).

**Silent only to queries.** Queries have network threads and connections of their own, which an overload can starve while the node is otherwise well. A coordinator that did not happen to ping such replicas failed the query.
Each patient probe now goes with a ping on the control lane, whose answer ends the silence. `OverloadTest.replicasThatAreSilentOnlyToQueries…`, for 10 and 40 s, failed before. That is two more small calls a second, of a kind that older nodes serve.

**Silent on every lane (K53).** Replicas that say nothing at all for some 8 s fail the query. That was listed as a bug, but the promises ask for it: availability covers one node in trouble, more may give an error,
and a lost shard must be named within 10 s. So the test that was expected to fail is now `OverloadTest.replicasThatSayNothing…`, which also checks the time and the name.
No fix is possible for 10 s or more. Until their first word, every other node sees exactly what it would see if
they were paused for good, and then the query must fail within 10 s. The seconds between are left for the wait for a cut and for relays. The real transport also replaces a connection that is silent for over 4 s,
so by reading, a steady delay above that is a lost node, though the simulation bears 8 s. Such a group is still hedged to all its replicas.
