# Bug 49: 1,000 processes never opened an index of 480 groups

Found by the outside check of f5f98ea.

**It is partly fixed.** Three causes are mended, and 1,000 processes have not been run again. *Continued in [a simulation of 1,000](../thousand-simulated.md), and for slow voters in [dead leaders](../dead-leaders.md#slow-voters).*

**How it showed.** [Twice](../control-plane.md), 1,000 processes on 99 machines formed a cluster, and an index of 480 groups did not open. The second time, eleven groups had no leader after two minutes,
each with a replica on a starved machine. Nor had [110 groups in one JVM](../forming-a-cluster.md) opened after 100 s. So cuts and writes have run at 1,000 nodes only in simulation.

**A cause.** A new group needs a report from every voter within 1 s. It was placed afresh only if a voter was listed as down, which among 1,000 nodes takes 9 s of silence. A node between the two held its groups up for as long as it stayed so.
`one_node_keeps_index_from_opening.py` shows that on six real nodes, of which one reaches only the metadata's leader: the creation got 503 after two minutes. It fits the eleven groups, but their logs were not looked at again.

**Fix.** When no group of an index has started for 15 s, `StalledIndices` replaces those that are left, on nodes that were in none of them. They hold nothing yet. If that leaves under half of the nodes, or too few for a group,
it goes without just one that was in them all, and otherwise does nothing: where all are slow, starting over would only lose work. Each attempt gets twice the time of the last.
It gives no node more groups than that can run, and leaves alone those [whose start may have been forgotten](forgotten-start.md).

**Tests.** `ManyNodesTest.aFewSlowNodes…`, with 1,000 simulated nodes and 480 groups, failed before. `StalledIndicesTest` has the limits. The script now says `ok`, with the groups replaced after 15 s.

**Cost.** None in format or protocol. Some nodes may hold about twice their share of such an index until it is evened out.

**A slow voter.** A recovery election waited 1 s for each report, so a group that was new or had restarted had no leader while one voter took longer, and among three nodes there is nowhere else to go.
`slow_voter_blocks_recovery_election.py` gives one of three nodes a round trip of 2.4 s. Four things were in the way:

1. A voter that misses a round is now also asked with 20 s of patience, beside the rounds, and a later round uses that report (`LateReports`). Its promise gets as long. Every voter must still report and promise, and its promise checks the log that it has by then. A node that is only heard must report in time (see below).
2. Among equal logs, a replica that hears the others in time wins. Where a voter is still recovering, the trusted ones are not left to themselves if they hear each other too late to vote.
3. A slow winner resigned before it had handed on its log, and then won again. Until its first commit it now counts a follower as in touch, unless a call to that has failed.
4. A node whose polls all timed out never learnt of its replicas, though it was listed as up. It now fetches the state with more patience, and gets no lease by that.

Before, some groups took no write 150 s after the three were killed and started again. Now all did after 38 s. `SlowVoterTest` (real Ratis), `SlowVoterStory` and `SilentLeaderTest.aNodeThatHearsNoAnswer…` failed without the fix.
It costs one more call in a round for each silent voter, and one for each timeout of a node that has missed three polls. No message changed.

**Starved nodes.** 64 nodes on 32 cores opened an index of 480 groups. But 15 were listed as down for a while, and the planner at once replaced 271 groups, in one step for which its leader logged nothing for 32 s. The replicas were then moved back for five minutes.
Now, while more than two nodes and a twentieth of all have fallen silent within 20 s (`Unrest`), it evens nothing out, and replaces only groups whose node is gone. A step replaces at most 32. `UnstartedGroupsTest.atOnce…` and
`PlacementPlannerTest.nothingIsEvened…` failed without that; the 64 nodes were not run again. So an index that is created as a whole zone fails opens up to 20 s later.

**32 nodes,** which is one for each core of the machine, on bcb5404. They opened `standard` with a group for each of its 552 shards, and loaded it in 172 s. Beside 100 writes a second, all 52 joins were answered, and were exact by replay.
At that small load the nodes took 19 cores, so the machine holds no more without starving them, as the 64 were. Those had loaded three quarters of the orders when we stopped them, and joined nothing.

```sh
CUTLINE_JAVA_OPTS=-XX:ActiveProcessorCount=2 bin/cutline bench --seed 49 --nodes 32 --heap 1500m -Dcutline.cores=1 --profile standard \
    --groups orders=480,suppliers=64 --join-rate 1 --write-rate 100 --connections 32 --warmup 20 --duration 30 --check-all
```

**One JVM.** On three shared cores, 110 nodes had 13,000 files open before the index, and reached the limit of 20,000 some 70 s after it was asked for, with the cores saturated and no group started.
45 nodes with 45 groups saturated them too. They opened the index in 34 s once, and once had started only 9 groups after 90 s.

**What is left.** By reading, a voter whose round trips take over 4 s cannot be connected to, and counts as away. Nor can one take part whose disk needs over 5 s for a promise (`RecoverySimulationTest.expectedToFailAVoterThatTakes…`).
In the middle of a move, a slow node that the claimant must hear, but that its log does not name, stops the election as before (`FormerVoterTest.expectedToFailASlowNewcomer…`).
`many_nodes_never_open_index.py [NODES [GROUPS]]` starts that many nodes on one machine and creates the index. Its default is the bug's size, which needs several hundred GB, so CI leaves it out.

**Attacked.** Someone who had not written `StalledIndices` found that it, and the planner's older rule for a node that is down, [could put an empty group in the place of one with writes](forgotten-start.md), and that it could pass a node's limit on groups.
Both are fixed. While the metadata keeps its history there is no such race, by reading: a replacement and a start are both changes from the same unstarted group, only one applies, and no write is taken before the start has.
A replacement may have two voters in one zone until the index is evened out, as when a zone is down. Nobody but its author has attacked the fix for starved nodes.

A third person found that late reports could lose acknowledged writes, with one lost disk. One of two voters was cut off, and heard late from a newcomer that was still empty. That report was kept, however often the newcomer answered afterwards.
The other voter committed with the newcomer and lost its disk. When the newcomer then missed one round, the first was elected on its old report. It is [the case of the unheard third voter](third-voter-unheard-of.md) again.
Now no claim rests on a late report from a node that is not also asked to promise. `FormerVoterTest.norOnALateReport…` failed all its seeds before. It runs the real election over the model of Raft, and was not staged with processes.
With the fix, 2,022 new seeds with slow links, moves, and restarts on old and empty disks at random steps lost nothing and stuck nowhere. They were not run without it.
A winner's patience with its followers was only read: it puts off a resignation, and neither commits nor reads go by it.

**Attacked.** The rule for late reports was read by someone else, who found no way round it short of pausing the claimant within one round. Twice on four real nodes, eight groups of two voters gained a third while one node was 1.4 s late
and cut off from another, whose disk was then wiped or put back. None of 995 acknowledged writes was lost. Nothing shows that a claim met a late report in those runs.
