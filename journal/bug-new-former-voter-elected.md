# A former voter could become a second leader

**How it showed.** In a simulation of the [refused work](refused-work.md). A group had moved from three nodes to three others, and was on its way back, so two of the
first three were empty newcomers. The third had heard of neither move. It held a recovery election among the voters that it knew, and the two promised. A second leader can acknowledge writes that are then lost.

**Cause.** A replica promised to any claimant whose log was no worse than its own. A newcomer's short log says nothing of what it once held as a voter.

**Fix.** A claim lists the nodes whose reports it rests on. A replica that has not been trusted since it started, and is no member by its own metadata, promises only if that list has all the members.
Its refusal says so, and the claimant asks its own members in the next round.

**Test.** `FormerVoterTest` failed on all of its ten seeds before. It runs the real gate and election over the model of Raft. This was not staged with real processes.

**Cost.** Two added fields in the election's messages. A node of the older build sends no list, so newcomers of this build do not promise to it. A recovery election in the middle of a move may take a second round.

**What is left.** The rule is only as good as the newcomers' own word on the members. One that its metadata already lists as a member promises as before.

**Attacked.** Someone else read the rule beside the overrides, the seats and the roster, and found no way for it to lose a write: it only ever refuses a promise. Three real nodes were killed at once, one lost its disk, and all 201 documents came back.
It has one more cost. At the end of a move, the log has dropped a dead member and the metadata has yet to record that. If the newcomer and one other voter restart just then, the group now has no leader until
the dead member returns or an operator runs `accept-data-loss`. Before, the third voter was elected. `FormerVoterTest.expectedToFailTwoRestartsAtTheEndOfAMoveWaitForTheDeadMember` shows it in simulation, and without the rule all its seeds elect a leader.
The rule stays, since a second leader is worse. The override was not run on such a group; the test only tells the replicas of the new members, as it would.
