# Sets of three nodes, and how many groups

## The problem

On 64 one-core machines the benchmark collapsed at a third of its load. The cost went by calls and log entries, and the layout set both: every index
got a group for each node, however small it was, so a join made 57 calls and a bulk 85 entries. An experiment with 20, 1 and 1 groups carried the full load.

## What was built

**`number_of_groups`** is chosen when an index is made. Groups [cannot split yet](splitting-groups.md), so the choice stays.

**Sets.** The ring of nodes, in which zones take turns, is cut into sets of three neighbours, the same for every index. A group lies on one set. So a set's
nodes hold the same shards, a query may ask whichever of them is quickest without needing more calls, and a node replicates with two peers. Within a set the lead goes
round. [Before](placement.md#the-first-layout-a-ring), groups overlapped round the whole ring once there were more than a third as many as nodes.

Where the nodes are no multiple of three, the last set takes the one or two that are left, and deals its groups round its four or five nodes as the ring did.
Leaving them out would idle a quarter of a cluster of four. A query asks two nodes of that set. 40 indices on 100 nodes lie on 36 different triples, where they lay on 100.

**`auto`** cannot know an index's size, since a new index is empty. These were weighed, by argument:

| rule | what is wrong with it |
| --- | --- |
| one group, to be split as it grows | Nothing splits yet. |
| a group for so many shards | `slice` has four huge shards and `standard` 480 tiny ones. The number says nothing of the size. |
| a group for each set | A group applies its log on one thread. Thirty large shards on thirty 16-core nodes would lose two thirds of their write rate. |
| **a group for each set and core, up to one for each node** | A small index with many shards still lies on every set. Only its owner can say that it is small. |

So on nodes of three or more cores, and in clusters of under twelve, the count is what it was. On 64 one-core nodes an index gets 21 groups and not 64.

## Repairs

An even load still comes before the sets. When a node is given up, its groups go to the lightest nodes, and its set is broken. When it returns, or another takes its
place, any replica could move to it, and at first the wrong ones did. Now the groups that share their nodes with the fewest others move first. Of 100 seeds each, the sets formed again in:

| nodes | indices | before | now |
| --- | --- | --- | --- |
| 6 | 1 | 100 | 100 |
| 6 | 2 | 0 | 0 |
| 9, 18 or 30 | 1 or 2 | 0 | 100 |

On six nodes with two indices, evening out the five that are left already breaks the other set. Nodes that join for good also take replicas one by one, from any set. Both
cost calls and not answers. Keeping the sets there would take swaps, or moves of whole groups, which the planner does not make.
