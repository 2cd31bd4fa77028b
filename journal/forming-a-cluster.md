# Forming a cluster

## The problem

A node starts with a name, a folder and a list of seeds. Its folder may be empty because the node is new, or because
its disk was replaced, and it cannot tell which. If a wiped node founds a second cluster, clients that reach it see no
indices and can have writes acknowledged that the real cluster never hears of. And the metadata group cannot tell
anyone where its voters are until it has a leader, which it cannot have until they find each other.

## What we do

Nodes greet each other outside Raft (`discovery`). A greeting carries a **roster**: the metadata's voters, their
addresses, and the version of the state that it came from. The roster and the node's name are all that a node keeps
about the cluster outside its Raft copies.

- A node with no roster adopts one from its seeds.
- A cluster is founded only when **every** seed has answered that it knows of none. The first seed by name founds it,
  with the first three or five seeds as voters. A node knows itself among the seeds by a number drawn at start, so the
  spelling of its address does not matter.
- A voter opens its metadata copy on the roster's word. A node opens or deletes a data copy only after a leader,
  confirmed by a quorum, has sent it a state since the process began.
- A node whose folder names one cluster while most other seeds name another exits. One foreign seed drives nobody out.

After that each node keeps one poll open to the leader. The poll is its request to join, its heartbeat, its
acknowledgement of a version, and the way that the next version arrives. So there is no join call to retry, and "every
responsive node has the new index" is something the leader can read off the polls.

## Options that we did not build

These were settled by argument, not by measurement.

| option | why not |
| --- | --- |
| Found when a majority of seeds know of no cluster | Of three seeds, one wiped and one that never saw the cluster are such a majority. The price of our rule is that a new cluster waits for its slowest seed. The log names the silent ones every ten seconds. |
| Found with one voter and always grow | One path instead of two, but every cluster would pass through a time when a copy of one disk is a whole cluster. |
| Keep the whole state on each disk and open data copies from it | A restart after a power cut would be one election shorter. But an old disk would then open copies that the cluster has since moved, and every such path needs its own guard. |

## A single seed

A list of one seed must work, so there the group does grow from one voter, and that opens two holes.

**A wiped sole seed has nobody to ask.** So the metadata's leader greets the seeds five times a second, as does any node
without a leader, and a sole seed listens for 1.5 s before it founds. That covers a seed wiped while any member runs.
It cannot cover this: all nodes down, the only seed wiped, and that seed started first. From where it stands that *is*
a first start. It founds a new cluster, and the other nodes exit with "the data folder belongs to cluster ...", their
files untouched. The cure is to wipe the seed again and start it last. The prevention is three seeds.
What an old disk does in the same place is in [protocol-review.md](protocol-review.md#a-third-look).

**A disk from the time when a group had one voter leads alone**, since the doubtful-copy rule has nobody to wait for.
The same holds for an index that was created on one node. A copy therefore carries a mark, `alone`, which is removed
once its log names a second voter. A marked copy of a group that has other members is set aside and rebuilt. With that
check taken out, `FormingTest` counts 20 of its 40 acknowledged documents.

## What went wrong

- **The planner cut five founding voters to three.** It counted the nodes listed in the state, and in a new cluster's
  first 200 ms only some are. The in-process tests passed, because it grew them back at once. We saw it in the log of
  the first six-process run. Founding voters now count whether listed or not.
- **Every seed greeted every seed.** With 110 nodes in one JVM, all of them seeds, that is 12,000 connections. The
  process ran out of its 20,000 file handles and no cluster formed in 60 s. Only the founder needs every answer, so a
  node now greets seven seeds, and the rest only if none of those comes before it by name.

| 110 nodes in one JVM | all joined after |
| --- | --- |
| 3 seeds | 6.7 s |
| 110 seeds, all greet all | never |
| 110 seeds, seven first | 15.4 s |

These are single runs on 32 cores with a load average between 60 and 290, so they show only that it works. On the last
of them an index of 12 shards opened in 3.5 s, and a deletion was acknowledged by all 110 nodes in 0.15 s. An index of
110 groups in that one JVM had not opened when we stopped the run at 100 s. We did not find out why.

## Known limits

- Each change sent the whole state to every node: 3.8 KB with 110 nodes and 12 groups. [It has deltas now](control-plane.md).
- Health asks every node each time, through a tree. That keeps it current, and makes it too dear to poll fast on a large cluster.
- The seeds of a cluster must be given the same list. Nothing checks that.
