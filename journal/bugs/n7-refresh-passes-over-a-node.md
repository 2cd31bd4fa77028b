# A refresh succeeded though a node never confirmed its cut (N7)

Found by reading.

**How it would show.** A write with `refresh=wait_for` is answered without `refresh_timed_out`, and a query on a node that was 1.5 s late misses it.

**The cause.** `Arrivals` waited for every node that was up, and then dropped whether each had answered. A relay said only whether any below it had.

**The fix.** Each relay names the nodes that have not confirmed. If one of them is still listed as up, the reply has `refresh_timed_out`, or `failed` shards.
Below wire level 9 a new relay fails its call in that case.

**Not chosen.** A refused connection could count as a dead node, but a firewall refuses too. And waiting until the node is listed as down would hold up writers for 3 s, and not 1.5.

**The cost.** For about 3 s after a node dies, refreshes say that they timed out.

**The test.** `LargeClusterTest.aWriteIsVisibleOnlyIfANodeBelowASoundRelay…`. The test beside it had expected success though the relay itself was dead or paused.
