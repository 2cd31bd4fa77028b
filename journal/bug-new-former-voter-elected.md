# A former voter could become a second leader

**How it showed.** In a simulation of the [refused work](refused-work.md). A group had moved from three nodes to three others, and was on its way back, so two of the
first three were empty newcomers. The third had heard of neither move. It held a recovery election among the voters that it knew, and the two promised. A second leader can acknowledge writes that are then lost.

**Cause.** A replica promised to any claimant whose log was no worse than its own. A newcomer's short log says nothing of what it once held as a voter.

**Fix.** A claim lists the nodes whose reports it rests on. A replica that has not been trusted since it started, and is no member by its own metadata, promises only if that list has all the members.
Its refusal says so, and the claimant asks its own members in the next round.

**Test.** `FormerVoterTest` failed on all of its ten seeds before. It runs the real gate and election over the model of Raft. This was not staged with real processes.

**Cost.** Two added fields in the election's messages. A node of the older build sends no list, so newcomers of this build do not promise to it. A recovery election in the middle of a move may take a second round.

**What is left.** The rule is only as good as the newcomers' own word on the members. One that its metadata already lists as a member promises as before.
