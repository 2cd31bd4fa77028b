# One lost disk could lose writes while two voters became three

Found by the developers, in their own tests and reviews.

**How it showed.** In the simulation of moves with learners (seed 5969), while [other elections were being mended](39-one-broken-link-blocks-elections.md): a committed entry was replaced. It was not staged with real processes.

**Cause.** One of two voters logged the addition of a third, restarted, was elected again, and committed with the newcomer alone. Then it lost its disk. The other had been running all along, and its log named only the two of them.
It held a recovery election with the empty disk, and won. A replica that has just started asks the newcomer too, for this very reason. One that had once been trusted went by its own log.

**Fix.** A claim says whether its log names just two voters. A replica that has not been trusted since it started promises to such a claim only if it rests on all whom that replica would have asked itself.
The one that promises decides, since it has just started and so has fresh metadata. Its refusal makes the claimant ask its own members in the next round.

Those are the members, the move's target, and the newcomers of a move that was given up (`Roll`). Such a newcomer may have become a voter all the same, and is listed until a confirmed leader has found that it is none.

**Test.** `FormerVoterTest.aVoterThatMissedTheComingOfAThird…`, for a move that is recorded, under way, given up, or begun before a removal was recorded. The first failed before the fix, and the last two until the attack below.

**Cost.** One added field, which the older build skips. If one of two voters restarts while a third is being added and is down, the group now waits until that returns, or an operator accepts the loss.
A given-up move stays listed only until the group's leader has undone it, so the restart has to come before that. The same holds for the moment between a dead third's removal and its being recorded.
Each takes two faults, in a group of two voters, so promise 6 is not touched.

**Attacked.** Someone who had not written the fix found it incomplete in two ways, and both are mended. It did not wait for a newcomer whose move was given up, and giving up is just what the planner does when a newcomer is down.
Nor did it wait for one while the metadata still listed three members. `GivenUpMoveStory` now gives moves up at any step, under all the other faults. It passed 4,000 seeds, but 200 did not find this bug without the fix. None of this was staged with real processes.

A third person then tried upkeep on real processes, with a node killed and restarted after most steps: growing from one node to three, replicas from one to two and back, a drain, and a newcomer that was killed in mid-move and forgotten.
Nothing waited. The wait showed only when the newcomer was killed and one of the two voters was restarted at once. That stopped the metadata as well, and the two overrides brought back all 3,000 documents.
`GivenUpNewcomerTest` shows the wait and the override on real replicas, and fails if `ManagedReplica` leaves the given-up nodes out.

**Since then.** [An attempt to end the wait](k37-no-leader-in-a-change-of-voters.md) proved unsafe. Health now names the newcomer.
