# One broken link kept a new index from opening

Found by the outside check of f5f98ea.

**How it showed.** With the link between two of three nodes broken, `PUT /fresh` hung, a second one said that the index "already exists", and a write to it got 404
(`repro/fixed/broken_link_blocks_new_index.py`). A restart of all nodes beside such a link left groups without a leader in the same way (`broken_link_blocks_restart.py`).

**Causes.** A new group and a restarted one both begin with a [recovery election](../doubtful-disk.md), which needs every voter.

1. The replica with the best log had to call each of the others itself.
2. No such election is held while the trusted voters are a quorum, though they might be the two ends of the link. So one restart of the third node stopped the group.
3. A node that had no metadata yet took no way round to the metadata's leader. It never joined, and its groups waited for it.
4. An index that was not yet open was called missing.

**The fix.**

1. `Canvass` asks a voter that gives no reply through one that did, and its promise goes the same way. Every voter must still report and promise, so the argument for safety is unchanged.
2. A report names the nodes that its replica reached only through another. The trusted voters are left to themselves only if one of them can call a quorum whose logs are no better than its own.
3. `Detours` takes any prompt peer while it has no state, and a node that is joining has the voters pinged after its third call that timed out.
4. The answer is now 503, "exists, but some of its shards have no leader yet".

The winner may be at one end of the link. It then leads with the third voter, and the other end's replica stays recovering until the link is mended.

**Tests.** `BrokenLinkStory` founds a group beside a broken link and restarts any of its replicas, with old and empty disks. It found that the second rule has to look at the logs.
`LeaseSimulationTest.aNodeThatStartsBesideABrokenLink…` and `UnopenedIndexTest` show the last two causes. Each failed without its fix.
`index_created_as_node_fails.py` creates an index just as a node is paused or killed. That needed no change: the planner places such groups afresh.

**Cost.** Beside a broken link a round takes a second longer. While a voter is down and its group has no leader, each round makes one more call. There are two new calls and one added field, which a node of the older build does not serve and skips.

**Two voters.** An index with one replica has no third voter to go through, and no quorum without the link: it neither opened nor took writes. Now all calls between two nodes that are the only voters of some group take the
[detours](../slow-nodes.md) that writes and cuts already took (`PairDetours`). Only the way changes, and a call is still delivered at most once. A node whose calls to such a partner fail pings two others, since a link is judged only beside another.
`BrokenPairStory` replaces the expected failure, and failed all its seeds without the fix. `broken_link_between_two_voters.py` failed too. In it, writes now resumed after 4 s, an index opened, and a lost disk was rebuilt, all beside the broken link.
The third node then carries those two nodes' appends and snapshots, also of their other groups. A node of the older build takes no such call, so both ends need this one.
Someone else ran 391 new seeds of the simulation in which that third node also restarted, paused and lost packets, beside old and empty disks. On three processes under light writes, they paused it twice, killed it, and emptied a voter's disk.
No group stuck, and all 684 acknowledged writes kept their numbers.

**Attacked.** Someone who had not written the fix restarted two voters on real Ratis, of which one took a woken predecessor for the third and the other could not call the third at all. A leader was elected, and nothing was lost.
A predecessor's promise counts as that of an old disk, by either way. `HEAD` of an index gives 503 for about a second while it is being created, where it gave 404. The simulations passed with all the seeds that CI runs.
