# One node's death during a move left a group with no leader

Found by the outside check of f5f98ea.

**How it showed.** A replica was moving, the leader died, and the group elected nobody until that node came back. Every added or drained node takes this path.
`repro/fixed/leader_killed_during_move_stops_group.py` and `repro/fixed/voter_that_missed_a_move_elects_nobody.py` each showed one way.

**Causes.** A move goes from three voters to four and back to three, and with four, one death needs all the rest.

1. Ratis made the newcomer a voter when it had nearly all of the log. The gate lets it vote only when it has *applied* the log.
2. Ratis gives no vote unless the voter's own log names both the candidate and the voter. So a follower that had missed the move refused the newcomer,
   a newcomer refused everybody until its next append, and a leaver refused once it had read of its removal. Raft itself has no such rule.

**The fix.**

1. `Membership` lets the newcomer join only when it reports that it is trusted. Until then Ratis fills it and does not count it.
2. Where Ratis would refuse because of its configuration, `PlainVote` votes by terms and logs alone. It is behind the gate like any vote, and stores the vote where
   Ratis does, for which it has to lie in Ratis's package. A refusal changes no term, and a lone voter gives no such vote.

Holding back a removal until every voter had heard of the newcomer would have mended only the first of the three refusals, and a move would have waited for any node that is away.

Two more ways for a newcomer to wait for ever turned up. One that had voted in a later term ignored the leader, and Ratis ignored that: the leader now resigns,
as it does for a learner. And the simulation found one that had been admitted at an index which an idle group never reached: the leader now commits markers until it does.

**Tests.** `MoveTest` has a story on real Ratis for each but the last. `StruckMoveStory` kills any one node at any step of a simulated move, requires a commit without it,
and brings it back with its own disk, an old one or none. Both causes are planted bugs that it catches.
`repro/fixed/node_killed_at_random_in_moves.py` does the like to real processes: the old code stuck in its fifth round, and the new went through 16 with no wait above 2.6 s and no write lost.

**Cost.** A move ends only after the newcomer has applied the log, as before, but the change of voters now comes after that too. The leader asks the newcomer for a report every 20 ms meanwhile.
No format or message changed. `PlainVote` uses parts of Ratis that are not public, so a new version of Ratis may need it changed.

**Three faults.** One seed of the simulation's moves (9613, of 15,000) still ended stuck, with nothing lost. Two voters were adding a third, both restarted, and the new leader lost its disk just as a batch to the newcomer
had stopped inside the change. The best log was then one that may not stand. Now, once a later entry names the voters, the newcomer is sent the entry that half added it with the new voters alone (`Voters.standInFor`).
That is what Ratis would write first if it were elected there, and safe for the same reason: voters change one at a time. The seed then passed, but other changes have since given it another meaning, so `HalfAddedStory` stages the three faults. That and `HalfChangedTest.aReplicaIsNotRefilledWith…` failed without the fix. It costs nothing.

Two more seeds in 5,000 later stuck in the same state. The newcomer already had the entry that half added it, the next leader sent it an append that was full just before the change's end, and that leader lost its disk.
An append now goes on to the end of such a change, if that is within 16 entries (`ReconfigurationLimit.endOfAppend`). Real appends are full only at 1 MB, and this was not staged on real Ratis. A longer change, or a newcomer that crashes inside that append, can still need an operator
(`RecoverySimulationTest.expectedToFailTheSameFaults…`). Someone else read the rule: it only makes an append longer, by at most 4 MB, and never beyond what the leader may send.

**Attacked.** Someone who had not written the fix went through `PlainVote` with forced, removed, refilled and learning voters, on paper, and found no way to a second leader. In one run on real Ratis, a leader that two forced voters had left behind, with the longer log, did not get back in.
A move beside a replaced node did give one, through [the fix of bug 2](02-woken-predecessor.md). The planted `STOPPED_VOTER_COUNTED` now brings the old voting with it, and still tests its own rule:
it stuck 6 of 700 seeds, and the old voting alone none.
The stand-in for the half-adding entry was checked later: without it, `HalfAddedStory` fails on all of its 20 seeds, and it ends in the same checks as the seed that it replaces.

**Since then.** The newcomer [now stands itself](k37-no-leader-in-a-change-of-voters.md), and appends are no longer stretched.
