# A sole seed with an old disk acknowledged writes that were lost

Found by the outside check of f5f98ea.

**How it showed.** A cluster grew from one seed. That seed started first after a power cut, with a disk from its time alone. It answered from the old
data, and what it acknowledged was dropped when the others returned (`repro/fixed/sole_seed_old_disk_loses_writes.py`).

**The cause.** Such a node has the same disk, flags and silent network as a cluster of one that is restarting, and that must go on. So it cannot be
mended at the restart. Something outside the data folder must have changed by then, and all that a node has outside it is its flags.

**The fix.** A node that is its own only seed admits no second node. The newcomer waits, and its log says what to do: restart the first node with the
newcomer added to `--seeds`. A lone voter already waited for every seed, so from then on an old disk is found out. `cutline cluster` gives
each node all the others as seeds at every start, and says so with a hidden flag, so `add-node` needs no restart.

**The test.** `FormingTest.aSoleSeedAdmitsNobodyUntilItHasAnother` fails without the fix. The script finds that no second node is admitted, and
`cluster add-node` still grew a cluster of one.

**The cost.** Growing a single node that was started by hand takes one restart of it. Several nodes can no longer be started with one seed between them,
which the manual already advised against.

**Clusters that had grown already.** At first these only warned in their logs. Now a node that is its own only seed, and whose disk names other voters, refuses to start. It opens no replica, and prints the
`--seeds` to give. So the upgrade changes its flags while its disk is still current, and an old disk is found out from then on. The same stops an operator who takes the other seeds out again.
`OnlyVoterTest.aSoleSeedOfAGrownCluster…` goes the whole way, from the refusal to an old disk that waits, and fails without it. The cost is that such a folder of f5f98ea needs new flags, and that nothing else opens it.

**What is left.** The seed's first start on this build may itself be on the old disk, with the others down. Its disk, flags and network are then those of a single node that is upgraded, which must go on, so it cannot
be told apart (`OnlyVoterTest.expectedToFailASoleSeed…`). A node learns that it is its only seed by greeting itself, so if that first greeting times out and the others let it join at once, that start is not refused.

**Attacked.** Someone who had not written the fix found three things.

- A power cut while the cluster grows [could lose an index with three replicas](metadata-on-one-disk.md). That is fixed.
- A cluster that had [shrunk to one voter](34-metadata-loses-its-majority.md), and still listed the drained node, admitted newcomers with one seed. It no longer does (`OnlyVoterTest.aSoleSeedThatHasShrunk…`, which failed before).
- Where the bug is still open, the seed deleted the only copy of what it had acknowledged, once it had been refilled. A replica that its group has outgrown is now moved to `forgotten/`, with a warning,
  whether or not it took writes. That costs its room until an operator deletes it. An index that the seed created meanwhile, or a group that has left that node, can still be deleted.

The refusal was attacked later, on real processes. A single node, one that grew, and one that shrank from three by the manual's steps all started. The seed of a two-node cluster of f5f98ea was refused, as it should be.
But a survivor that was killed just after `accept-metadata-loss` could start neither way. Its metadata was already moving back to the dead nodes, so as its own only seed it refused, and with their addresses an only voter waits for them.
A node that may be the only voter is now spared (`DiscoveryTest.anOnlyVoterThatWasAbout…`, which failed before). So a seed that an older build left halfway through growing is refused only at its next start.

**Later.** What was left is closed: such a node need not go on, and [waits for one command](../starts-in-doubt.md).
