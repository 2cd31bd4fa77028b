# A replaced node that wakes voted beside its replacement

**How it showed.** A node hung, and a new machine took its name. The old one woke during a partition, beside one of the two other
voters. Both sides had a majority and acknowledged writes to one shard, and one side's were lost (`repro/woken_predecessor_splits_brain.py`).

**The cause.** A voter was only its name. Every append named the receiver's [nonce](doubtful-disk.md), but a leader took the word of any
replica that showed another nonce and called itself trusted. Votes and term checks named no nonce at all.

**The fix.** A group now remembers under which nonce each voter was last admitted: its
[`Incumbents`](../cluster/src/main/java/io/cutline/cluster/raft/Incumbents.java). A leader seats a nonce before it appends the marker that
admits it, and sends the incumbents with every append. Votes and term checks name the incumbent, and nobody else answers them. A replica
that learns from a current leader that another has its seat becomes recovering, and is admitted like any that has just started. A recovery election
does not count on such a replica either.

A quorum has the marker before the replacement is trusted. A candidate or leader that has the marker knows the new incumbent, and one that
lacks it is refused by that quorum. So the two never count at once.

We did not record an incarnation in the metadata. The voter beside the woken node need not have heard the metadata's news, and the
metadata's own group would have had no fence while it lacks a leader. The nonces need no disk, so a restart after a power cut is as it was.

**The test.** `PredecessorTest`, on real Ratis. Three of its four cases fail without the fix; the fourth shows that the woken node is taken back
if its replacement dies. The script now has no write acknowledged on the woken side, and none lost.

**The cost.** Each append carries about 12 bytes and a name for each voter, and each term check a nonce for each group. We did not time that.
Nothing stored has changed. Nodes from before this fix refuse the new fields, so they cannot be in one cluster with newer ones.

**What is left.** A group with one voter has no quorum to remember anything. If the replacement was started on a *copy* of the disk, both
nodes lead it until the woken one hears that its name is taken, and exits.
