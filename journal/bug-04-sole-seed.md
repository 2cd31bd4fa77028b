# A sole seed with an old disk acknowledged writes that were lost

**How it showed.** A cluster grew from one seed. That seed started first after a power cut, with a disk from its time alone. It answered from the old
data, and what it acknowledged was dropped when the others returned (`repro/sole_seed_old_disk_loses_writes.py`).

**The cause.** Such a node has the same disk, flags and silent network as a cluster of one that is restarting, and that must go on. So it cannot be
mended at the restart. Something outside the data folder must have changed by then, and all that a node has outside it is its flags.

**The fix.** A node that is its own only seed admits no second node. The newcomer waits, and its log says what to do: restart the first node with the
newcomer added to `--seeds`. A lone voter already waited for every seed, so from then on an old disk is found out. `cutline cluster` gives
each node all the others as seeds at every start, and says so with a hidden flag, so `add-node` needs no restart.

**The test.** `FormingTest.aSoleSeedAdmitsNobodyUntilItHasAnother` fails without the fix. The script finds that no second node is admitted, and
`cluster add-node` still grew a cluster of one.

**The cost.** Growing a single node that was started by hand takes one restart of it. Several nodes can no longer be started with one seed between them,
which the manual already advised against.

**What is left.** A cluster that grew from one seed before this fix is not stopped. It still warns in its logs, and is at risk until its founder gets more seeds.
So is one whose operator takes the other seeds out again, or brings a node back with its folder to a cluster that has shrunk to one seed.
`OnlyVoterTest.expectedToFailASoleSeed…` asserts that loss. Its old disk and flags are those of a single node of that build, so no fix lets every such folder open under the flags that it had.

**Attacked.** Someone who had not written the fix found three things.

- A power cut while the cluster grows [could lose an index with three replicas](bug-new-metadata-on-one-disk.md). That is fixed.
- A cluster that had [shrunk to one voter](bug-34-metadata-loses-its-majority.md), and still listed the drained node, admitted newcomers with one seed. It no longer does (`OnlyVoterTest.aSoleSeedThatHasShrunk…`, which failed before).
- Where the bug is still open, the seed deleted the only copy of what it had acknowledged, once it had been refilled. A replica that its group has outgrown is now moved to `forgotten/`, with a warning,
  whether or not it took writes. That costs its room until an operator deletes it. An index that the seed created meanwhile, or a group that has left that node, can still be deleted.
