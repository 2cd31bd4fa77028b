# Bug 49: 1,000 processes never opened an index of 480 groups

**It is partly fixed.** One cause is mended, and 1,000 processes have not been run again.

**How it showed.** [Twice](control-plane.md), 1,000 processes on 99 machines formed a cluster, and an index of 480 groups did not open. The second time, eleven groups had no leader after two minutes,
each with a replica on a starved machine. Nor had [110 groups in one JVM](forming-a-cluster.md) opened after 100 s. So cuts and writes have run at 1,000 nodes only in simulation.

**A cause.** A new group needs a report from every voter within 1 s. It was placed afresh only if a voter was listed as down, which among 1,000 nodes takes 9 s of silence. A node between the two held its groups up for as long as it stayed so.
`one_node_keeps_index_from_opening.py` shows that on six real nodes, of which one reaches only the metadata's leader: the creation got 503 after two minutes. It fits the eleven groups, but their logs were not looked at again.

**Fix.** When no group of an index has started for 15 s, `StalledIndices` replaces those that are left, on nodes that were in none of them. They hold nothing yet. If that leaves under half of the nodes, or too few for a group,
it goes without just one that was in them all, and otherwise does nothing: where all are slow, starting over would only lose work. Each attempt gets twice the time of the last.
After an accepted loss of metadata it leaves alone the indices that its leader inherited, since they may once have opened.

**Tests.** `ManyNodesTest.aFewSlowNodes…`, with 1,000 simulated nodes and 480 groups, failed before. `StalledIndicesTest` has the limits. The script now says `ok`, with the groups replaced after 15 s.

**Cost.** None in format or protocol. Some nodes may hold about twice their share of such an index until it is evened out, and that is not checked against their limit on groups.

**One JVM.** On three shared cores, 110 nodes had 13,000 files open before the index, and reached the limit of 20,000 some 70 s after it was asked for, with the cores saturated and no group started.
45 nodes with 45 groups saturated them too. They opened the index in 34 s once, and once had started only 9 groups after 90 s.

**What is left.** Among three nodes there is nowhere else to go. A group that has started still needs reports within 1 s after all its replicas restart.
`many_nodes_never_open_index.py [NODES [GROUPS]]` starts that many nodes on one machine and creates the index. Its default is the bug's size, which needs several hundred GB, so CI leaves it out.
