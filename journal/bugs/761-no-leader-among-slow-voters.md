# Voters that were all slow elected no leader (761, K46)

Found by a model's independent test, at 5ab525a0.

**How it showed.** With 18 nodes on four cores, a shard had no leader for 3 minutes after all had lost power. It got one once the load had stopped. In [another run](../tests-after-5ab525a0.md) leads were handed to a starved node, and a shard had none for 11 s.

**Two causes,** found by reading. That run itself was never traced, so it may have had others.

1. An election had 1 to 1.4 s, however slow the voters were. A pre-vote takes two round trips, so from about 0.7 s on no candidate ever won. A leader's check of its term gave up after 1 s, and the leader resigned after 1.4 s. Only the recovery election was patient.
2. A lead went to its preferred node if that kept up with the other voters. Where all are starved, each does.

**The fix.**

1. A replica's [`ElectionTimeout`](../../raft/src/main/java/io/cutline/raft/ElectionTimeout.java) is four round trips to its quickest peer, while every pair of voters has been over 200 ms apart for a second. That is at most 8 s, since a ping is given up after 2. Heartbeats keep their pace.
2. No lead is handed to a node of whose last eight pings two took over a third of a second.

**Not chosen.** To double the timeout after each lost election is the usual way. But a node that was cut off would then be slow to stand once it is needed, and a follower, which makes no calls, would not know when to shorten it again.
By the rule above one slow or dead node changes nobody's timeout, since the other two are prompt.

**Tests.** `SlowVoterTest.votersThatAreAllSlow…` failed before. `SlowVotersTest` has the rule, and one slow voter as its control.

**Cost.** Among voters that are all over 250 ms apart, a silent leader is replaced later: after four round trips. Over 333 ms apart, leads are not evened out. Ratis's two bounds are set by reflection.

**Not shown on starved nodes.** Seed 77008 was begun with and without this, side by side, with 18 untrained nodes on four cores each, a tenth of the load and `power-all`. Each took over six minutes to reach its fault, and we ended both unjudged.
Before the fault both kept losing leads: 43 in under a minute of load without this, and 77 in under two with it. So whole pauses of a process, which most pings miss, may matter more there than a slow round trip.

**What stays.** With round trips of over 2 s between all voters there is still no leader (`SlowVoterTest.expectedToFail…`). [Starved nodes](k46-starved-nodes.md) still get old cuts.
