# A few faults during a change of voters left a group with no leader

Found by the simulation of moves, and by a model's reading of the journal (K37). It is what [bug 33](33-one-death-during-a-move.md), [bug 34](34-metadata-loses-its-majority.md) and [the third voter](third-voter-unheard-of.md) had left. Nothing was lost in any case.

## The newcomer has the best log

**How it showed.** A newcomer's log ended inside the change that adds it, and the leader lost its disk. Nobody was elected.

**The cause.** We took Ratis to forbid such a replica to stand, and three fixes tried to keep a log from ending there. But Ratis lets it stand. It only starts no timer for elections if the replica *opens* in that state, until a leader calls.

**The fix.** The upkeep starts that timer, and the newcomer may hold a recovery election (`Voters.mayStand`). The stretching of appends to the end of a change is deleted.

**Why it is safe.** It needs the votes or promises that any other holder of its log would, and then writes the same first entry. A running newcomer could always stand in Ratis, which the model had missed. A newcomer beside a lone voter still holds no recovery election: Ratis elects that voter without a vote, so both could lead in one term. If that voter's disk is lost, so is the only replica.

## One of two voters restarts beside a dead newcomer

**The cause.** The restarted voter may have added the newcomer, committed with it alone, and come back on an old disk. So it wants the newcomer heard.

**What was built, and taken out again.** The restarted voter asked the other, and did without the newcomer if that one had been trusted since it started, its log named just the two, and it had an entry from every candidate that it might have helped to elect. A leader can do without one of two voters only with its copy of the change, or its vote. The rule passed 5,000 seeds of each story of moves.

A model's review then found a silent loss. The other voter may have been paused or cut off, replaced under its name, and taken back when its replacement died. Nothing tells it so before the next append. Its replacement may have added the newcomer, so its word proves nothing. The simulation has no replaced nodes.

Holding the change back from the newcomer until both old voters have it fails for the same reason, and for two old disks.

**Why the wait stays.** In that story, the two voters' disks and memories are just what they are when the newcomer never got a vote. Only the newcomer can tell the two apart. It is the rule for any three voters of which one is dead and another has restarted ([promise 7](../doubtful-disk.md)). The group mends itself when the newcomer is back.

## A voter dies during a removal

This had only been read. `StruckRemovalStory` stages it: three voters become two, and a follower dies as the leader logs that. If it is the leaver, the group goes on. Otherwise it waits, and mends itself when that node is back, with its own disk, an old one or none.

No protocol can do better. The change needs a majority of the old voters and one of the new. A death that takes away either would stop the group just as well a moment before the change, or a moment after it.

## Health

In all these waits health said "no leader", and named no command. Nor did it name a newcomer. It now names the nodes that are down and may be voters, and the override for when they are gone for good, for an index and for the metadata.

**The tests.** `RecoverySimulationTest.soDoTheSameFaults…` was expected to fail, and `HalfChangedTest.aNewcomerWhoseLog…` fails on real Ratis without the timer. `GrowingPairStory` restarts one or both of two voters, on any disk, at four stages. `GivenUpNewcomerTest` and `DiagnosisTest` have what health says.

**The cost.** No format or message changed. One more private method of Ratis is called.
