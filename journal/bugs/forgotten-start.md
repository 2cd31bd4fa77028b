# An empty group took the place of one whose start the metadata had forgotten

Found by the developers, in their own tests and reviews.

**How it showed.** Old disks took the metadata back to between the creation of an index and the start of its group, which had taken writes since. The group's node was down. The planner replaced the group with an empty one, and the index opened without its
documents. The node's files would have gone to `forgotten/` on its return, but nothing in the cluster's health told of a loss. `accept-metadata-loss` can go back to the same place.

**Cause.** A group that is listed as unstarted was taken to hold nothing. [`StalledIndices`](49-large-index-never-opened.md) doubted that after an accepted loss, but not after old disks, and the planner never did.

**Fix.** The metadata can go back only while each of its replicas restarts, is forced, or takes part in a recovery election. So each replica notes which groups were unstarted when it had last caught up after one of those (`DoubtfulGroups`),
and as leader replaces none of them. Such a group starts once its nodes are back, with what they hold. Until then it is red, and `accept-data-loss` now takes it too.

Two siblings deleted files. A damaged replica of such a group was made afresh, and its files deleted once the blank had started: a replica now remembers that its group had started. And a replica of f5f98ea has no note of
the metadata that listed it, so it was deleted if this build first met it with metadata that had forgotten its index. One that ever had a leader now goes to `forgotten/`.

**Tests.** `ForgottenStartTest` has the three cases on real nodes, and `UnstartedGroupsTest` each way of going back. They failed without the fix.

**Cost.** None in format or protocol. If a node fails while an index is being created, and the metadata's next leader has restarted or become a voter since that creation, the index waits for that node, for `accept-data-loss`, or to be deleted.
A node that missed a deletion under f5f98ea keeps those replicas in `forgotten/`.

**Attacked.** Someone who had not written the fix read `DoubtfulGroups` beside changes of the metadata's voters, and found no way round it. They then staged what had been known only by reading: the metadata had also forgotten that the group
was moved or replaced. Its first node, which had deleted its replica, started it afresh, and the index was green and empty. Now a node leaves an empty file in `left/` when a group goes on without it, unless the index was deleted.
It makes no new replica of such a group while that is listed as unstarted. The index is red, says why, and takes `accept-data-loss`. Both cases of `ForgottenStartTest.aNodeThatItHasLeft…` failed without this.

Those files are never removed, and older builds ignore them. By reading, a node that restarts during a creation, and first hears a deposed leader that lacks the index, leaves one too. That group must then be replaced,
which among three nodes takes an operator.

**Left.** If none of the group's first voters knows that it left, they still start it empty: their disks are old too, or they were away throughout, or an older build deleted their replicas. They are then just as they were when it had yet to start
(`ForgottenStartTest.expectedToFailANodeThatDoesNotKnow…`). The replicas with the writes go to `forgotten/` with a warning, as those of a forgotten index do. No command takes them back.

**Attacked.** The note in `left/` was tried on five real nodes. A node was drained of its new groups, three old disks took the metadata back to before their start, and that loss was accepted. Both indices stayed red and said why,
and stayed red with that node killed, and then another. The case of the deposed leader above was only read, and looks impossible: a node's first state comes from a leader that a quorum has just confirmed.

**Later.** What was left is closed: such a group [waits for every listed node](../starts-in-doubt.md).
