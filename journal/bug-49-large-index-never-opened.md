# Bug 49: 1,000 processes never opened an index of 480 groups

**It is open.**

**How it showed.** [Twice](control-plane.md), 1,000 processes on 99 machines formed a cluster, and an index of 480 groups did not open. The second time, eleven groups had no leader after two minutes.
Nor had [110 groups in one JVM](forming-a-cluster.md) opened after 100 s. So cuts and writes have run at 1,000 nodes only in simulation.

**The cause** is not known. Each of the eleven groups had a replica on a starved machine, with pauses of over 2 s. A group's first election needs a report from every voter within 1 s (`RecoveryElection`),
so one starved replica could hold it up. That is a guess.

**The script.** `many_nodes_never_open_index.py [NODES [GROUPS]]` starts that many nodes on one machine and creates the index. **It has not been seen to show the bug.** Its default is the bug's size, which needs
several hundred GB. It was run once, with 5 nodes and 10 groups, and said `ok`. CI leaves it out.
