# A former voter could become a second leader

Found by the developers, in their own tests and reviews.

**How it showed.** In a simulation of the [refused work](../refused-work.md). A group had moved from three nodes to three others, and was on its way back, so two of the
first three were empty newcomers. The third had heard of neither move. It held a recovery election among the voters that it knew, and the two promised. A second leader can acknowledge writes that are then lost.

**Cause.** A replica promised to any claimant whose log was no worse than its own. A newcomer's short log says nothing of what it once held as a voter.

**Fix.** A claim lists the nodes whose reports it rests on. A replica that has not been trusted since it started, and is no member by its own metadata, promises only if that list has all the members.
Its refusal says so, and the claimant asks its own members in the next round.

**Test.** `FormerVoterTest` failed on all of its ten seeds before. It runs the real gate and election over the model of Raft. This was not staged with real processes.

**Cost.** Two added fields in the election's messages. A node of the older build sends no list, so newcomers of this build do not promise to it. A recovery election in the middle of a move may take a second round.

**What is left.** The rule is only as good as the newcomers' own word on the members. One that its metadata already lists as a member promises as before.

**Attacked.** Someone else read the rule beside the overrides, the seats and the roster, and found no way for it to lose a write: it only ever refuses a promise. Three real nodes were killed at once, one lost its disk, and all 201 documents came back.
It found one more cost, which is mended below.

**The end of a move.** The log has dropped a dead member, and the metadata has yet to record that. If the newcomer and one other voter restarted just then, the rule left the group without a leader until the dead member returned.
But the rule is for a log that was deleted and is not yet filled again. So a replica now leaves an empty file, `trusted`, beside its log when it is first trusted, and before it reports that, which is what makes a newcomer a voter.
With that file, it also promises to a claimant that has heard from all the nodes that the group is moving to.
`FormerVoterTest.twoRestartsAtTheEndOfAMove…` and, on real Ratis, `HalfChangedTest.aNewcomerRemembers…` failed without this. The first test of this page now also runs with the former voters as the move's target.

That costs one more sync in a replica's life. An old disk has the file too, so the rule no longer helps if two disks are lost during a move, which is beyond promise 5.
If the replica with the best log has restarted as well, it still waits for every member, as it always did.
