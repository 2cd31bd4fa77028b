# New replicas that misread the log outvoted the right ones (1021)

**Found by** a model's independent test of upgrades and moves, with `new_replicas_outvote_the_right_one.py`.

**How it showed.** After an upgrade from 09c368c4, three new nodes took the place of the three old ones. All 30 acknowledged documents had then been replaced by refused ones, with green health.

**The cause.** The new nodes read the log in another way ([701](701-builds-disagree-on-a-date.md)). A replica is first compared 10 s after it opens. By then the move had settled, the old replicas were deleted, and the new ones agreed with each other.

**The fix.** That reading is mended, and so is the move, for any other cause. Its leader compares each arrival with the voters from before the move (`ArrivalCheck`): before it adds them, before it hands over, and before it settles.
One that more of them contradict than confirm holds the move up. Its own check then has it rebuilt from a snapshot, and the move goes on. A voter that is silent, or has no digest of the same entries, holds nothing up.

**A first fix was not enough.** It only held the move. The arrival then closed while it was half of the voters, and the index stayed red, with nothing lost. So the leader now first goes back to the earlier voters, if they would lack a majority.

| option | why not |
| --- | --- |
| Settle only on an agreement | A rebuild must also end when the old voters are dead, or run an earlier build |
| Feed each arrival as a learner first | It would spare the way back, but changes every move for a rare fault |

**Tests.** `DivergedReplicaTest.aMoveOfAnOnlyReplica…`, `ConsistencyCheckTest.anArrivalIsContradicted…`, and the script.

**The cost.** One or two more calls to each voter for each step of a move. That was not timed.

**Left.** Writes that an arrival misreads only after the move has settled. If the arrivals are a majority and an earlier voter is down, the index is red until `accept-data-loss`.
