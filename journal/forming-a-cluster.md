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
- A cluster is founded only when an operator has asked for it, and **every** seed has answered that it knows of none. The first seed by name founds it,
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
It could not cover this: all nodes down, the only seed wiped, and that seed started first. From where it stands that *is*
a first start. It founded a new cluster and took writes, and the other nodes exited with "the data folder belongs to cluster ...".
We first left that to a warning. [It is closed now](#founding-is-the-operators-act).
What an old disk does in the same place is in [protocol-review.md](protocol-review.md#a-third-look).

**A disk from the time when a group had one voter leads alone**, since the doubtful-copy rule has nobody to wait for.
The same holds for an index that was created on one node. A copy therefore carries a mark, `alone`, which is removed
once its log names a second voter. A marked copy of a group that has other members is set aside and rebuilt. With that
check taken out, `FormingTest` counts 20 of its 40 acknowledged documents.

## Founding is the operator's act

We had written that no protocol can tell a wiped sole seed from a first start. That is true, and we drew the wrong conclusion from it:
only the operator knows which it is, so the operator must say. `cutline admin init` does, once, to a running node.

The request lives in that node's memory for as long as the caller waits, and travels in its greetings. The older rules all stay. The founder is
still the first seed by name, whichever node was asked, so two requests at once found one cluster. Every seed must still answer, so
a mistaken `init` on a wiped node does no harm while any seed has the cluster on its disk.

| option, settled by argument | why not |
| --- | --- |
| A flag on `cutline node`, like Elasticsearch's `initial_master_nodes` | It stays in the unit file, and founds again on the day that the disk is replaced: the very case that we are closing. |
| The flag, refused once the folder belongs to a cluster | That forces its removal only at the first restart, and the first restart may be the one with the new disk. It also makes an automatic restart fail. |
| A command that marks the folder before the first start, like Kafka's `format` | A wipe does remove the mark. But a machine image or a disk snapshot taken after it keeps it. |
| A request to the running node, like CockroachDB's `init` | Chosen. Nothing is left behind. It costs one more command, and a script that only starts nodes now waits. The log says why after 2 s. |

`cluster start` sends the request itself, and notes in `cluster.json` that it has. So a first start that failed early can be repeated, and
no later one founds anything. If every folder has been emptied it says so at once.

`FormingTest.aSoleSeedWipedAfterAPowerCutFoundsNothing` failed before the change, with the seed in a cluster of its own.
What remains: `init` on a wiped sole seed whose cluster is down does found a second cluster, as it was told to. And an *old* disk of a sole
seed, from its time alone, still goes on alone. Both were closed later: [a sole seed now admits nobody](bugs/04-sole-seed.md).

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
