# One lost disk could lose writes while two voters became three

**How it showed.** In the simulation of moves with learners (seed 5969), while [other elections were being mended](bug-39-one-broken-link-blocks-elections.md): a committed entry was replaced. It was not staged with real processes.

**Cause.** One of two voters logged the addition of a third, restarted, was elected again, and committed with the newcomer alone. Then it lost its disk. The other had been running all along, and its log named only the two of them.
It held a recovery election with the empty disk, and won. A replica that has just started asks the newcomer too, for this very reason. One that had once been trusted went by its own log.

**Fix.** A claim says whether its log names just two voters. A replica that has not been trusted since it started promises to such a claim only if it rests on all whom that replica would have asked itself.
The one that promises decides, since it has just started and so has fresh metadata. Its refusal makes the claimant ask its own members in the next round.

**Test.** `FormerVoterTest.aVoterThatMissedTheComingOfAThird…` failed on all of its ten seeds before.

**Cost.** One added field, which the older build skips. If one of two voters restarts while a third is being added and is down, the group now waits until that returns or the move is given up. The metadata cannot give up its own move.
The same holds for the moment between a dead third's removal and its being recorded.

**What is left.** A newcomer whose move was given up is not asked, though it may have become a voter. The same loss is then possible while it is down.
`FormerVoterTest.expectedToFailANewcomerThatWasGivenUp…` shows the election in the model, where such a group looks like any pair. The fix left to try is to ask `GroupInfo.abandoned` too, at the price of waiting for a node that may be gone for good.
