# A few faults during a change of voters left a group with no leader

Found by the simulation of moves, and by a model's reading of the journal (K37). It is what [bug 33](33-one-death-during-a-move.md), [bug 34](34-metadata-loses-its-majority.md) and [the third voter](third-voter-unheard-of.md) had left. Nothing was lost in any case.

## The newcomer has the best log

**How it showed.** A newcomer's log ended inside the change that adds it, and the leader lost its disk. Nobody was elected.

**The cause.** We took Ratis to forbid such a replica to stand, and three fixes tried to keep a log from ending there. But Ratis lets it stand. It only starts no timer for elections if the replica *opens* in that state, until a leader calls.

**The fix.** The upkeep starts that timer, and the newcomer may hold a recovery election (`Voters.mayStand`). The stretching of appends to the end of a change is deleted.

**Why it is safe.** It needs the votes or promises that any other holder of its log would, and then writes the same first entry. A running newcomer could always stand in Ratis, which the model had missed. A newcomer beside a lone voter still holds no recovery election: Ratis elects that voter without a vote, so both could lead in one term. If that voter's disk is lost, so is the only replica.

## One of two voters restarts beside a dead newcomer

**The cause.** The restarted voter may have added the newcomer, committed with it alone, and come back on an old disk. So it wanted the newcomer heard, even where the other voter knew better.

**The fix.** It asks the other voter, and does without the newcomer if that one *has missed no leader* and its log names just the two members. That means three things:

- It has been trusted since it started, and nobody has taken its seat. So its log has all that it ever acknowledged.
- It notes the term of every request for its vote, and of every claim by a log that does not name two voters, before it answers.
- Its log ends in the last of those terms, or a later one.

**Why it is safe.** A leader can commit without one of the two only after it has logged the three as the only voters. It does so in two ways. One is after the joint entry is committed, which takes both old voters, so the running one has it. The other is as its first entry, when it is elected with the joint entry. That takes the running voter's vote or promise, and any entry of that term comes after the one that names three. Neither can begin again without the restarted voter, which has been running since it asked. The argument asks nothing of the leader, so it holds beside older builds.

The restarted voter calls the other by name, and does not go by a flag in its claim, since a replaced node that wakes can send claims.

**Rejected.** Holding the change back from the newcomer until both old voters have it would let the two go on even if both restart. But two old disks would then lose writes in silence, and they look just like two sound ones.

**What failed.** The first version also left the newcomer out when the other voter, restarted since, asked for it. Ten of 600 seeds then held elections for ever.

**What still waits.** If both restart, or the newcomer is a voter already, the group waits for it. That is the rule for any three voters of which one is dead and another has restarted ([promise 7](../doubtful-disk.md)).

## A voter dies during a removal

This had only been read. `StruckRemovalStory` stages it: three voters become two, and a follower dies as the leader logs that. If it is the leaver, the group goes on. Otherwise it waits, and mends itself when that node is back, with its own disk, an old one or none.

No protocol can do better. The change needs a majority of the old voters and one of the new. A death that takes away either would stop the group just as well a moment before the change, or a moment after it.

## Health

In all these waits health said "no leader", and named no command. Nor did it name a newcomer. It now names the nodes that are down and may be voters, and the override for when they are gone for good, for an index and for the metadata.

**The tests.** `RecoverySimulationTest.soDoTheSameFaults…` was expected to fail. `GrowingPairStory` restarts voters on any disk at four stages, and loses a committed entry if votes are not noted (`CANDIDATES_NOT_NOTED`). `HalfChangedTest` has three cases on real Ratis, and `GivenUpNewcomerTest` and `DiagnosisTest` the rest. `FormerVoterTest.aVoterThatMissed…` had made up the newcomer's disk without the vote that its story needs, and now stages that too.

**The cost.** One skippable field of wire level 8, so a pair waits as before until `finish-upgrade`. One more private method of Ratis is called.
