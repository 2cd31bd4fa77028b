# A replaced node that wakes voted beside its replacement

*The [write lease](../write-lease.md) has since replaced the name claim, whose code is in ba9da66c.*

Found by the outside check of f5f98ea.

**How it showed.** A node hung, and a new machine took its name. The old one woke during a partition, beside one of the two other
voters. Both sides had a majority and acknowledged writes to one shard, and one side's were lost (`repro/fixed/woken_predecessor_splits_brain.py`).

**The cause.** A voter was only its name. Every append named the receiver's [nonce](../doubtful-disk.md), but a leader took the word of any
replica that showed another nonce and called itself trusted. Votes and term checks named no nonce at all.

**The fix.** A group now remembers under which nonce each voter was last admitted: its
[`Incumbents`](../../raft/src/main/java/io/cutline/raft/recovery/Incumbents.java). A leader seats a nonce before it appends the marker that
admits it, and sends the incumbents with every append. Votes and term checks name the incumbent, and nobody else answers them. A replica
that learns from a current leader that another has its seat becomes recovering, and is admitted like any that has just started. A recovery election
does not count on such a replica either.

A quorum has the marker before the replacement is trusted. A candidate or leader that has the marker knows the new incumbent, and one that
lacks it is refused by that quorum. So the two never count at once.

We did not record an incarnation in the metadata. The voter beside the woken node need not have heard the metadata's news, and the
metadata's own group would have had no fence while it lacks a leader. The nonces need no disk, so a restart after a power cut is as it was.

**The test.** `PredecessorTest`, on real Ratis. Three of its four cases fail without the fix; the fourth shows that the woken node is taken back
if its replacement dies. The script now has no write acknowledged on the woken side, and none lost.

**The cost.** Each append carries about 12 bytes and a name for each node that has had a replica since the group's last recovery election, and each term check a nonce for each group. We did not time that.
Nothing stored has changed. Nodes from before this fix cannot read the new fields, so `WIRE_VERSION` is now 5, and the two refuse each other when they connect
(`OlderBuildTest`). An upgrade stops every node.

**What is left.** A group's only voter that wakes *and reaches nobody* still acknowledges writes, which a replacement on a copy of its disk lacks
(`repro/fixed/woken_predecessor_of_only_replica.py cut-off`, expected to fail). It sees just what it would if the other nodes had died, and must then go on. Nor can the
replacement hold back, since it looks like the same disk at a new address. Two processes that advertise one address are not told apart either; that was not staged.

**Attacked.** Someone who had not written the fix broke it in two ways, and both are mended.

- *A removed voter's seat was forgotten.* A leader told only of its present voters. A follower whose log still named the replaced node lost that seat with the next heartbeat,
  and then made a second majority with the predecessor, on real Ratis. Seats now stay, also those of learners. `PredecessorTest.itMakesNoMajorityWithAVoterThatMissedItsRemoval` failed before.
- *A group with one voter.* With its replacement on a copy of the disk, the woken node acknowledged 7 writes of 7 in a healthy network, and all were lost
  (`repro/fixed/woken_predecessor_of_only_replica.py`). Now a node that has stalled for 2.5 s doubts its `NameClaim`. An only
  voter holds its answers until a leader of the metadata, confirmed since, has let it have its name, and gives none while the name is taken. The script then had none acknowledged.
  `OnlyVoterTest.aNodeThatWasReplaced…` fails without it. After such a stall those answers wait for a poll or two, or some 4 to 5 s if the metadata is away.

Two predecessors that woke beside a third of five voters got nothing done, under each of four earlier leaders. `bin/cutline check` still caught the planted `trust-any-disk`, in its one run. A replacement could also [end a deletion too soon](08c-forced-deletion.md#a-replaced-node), which is fixed.
