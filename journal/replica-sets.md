# Sets of three nodes, and how many groups

## The problem

On 64 one-core machines the benchmark collapsed at a third of its load. The cost went by calls and log entries, and the layout set both: every index
got a group for each node, however small it was, so a join made 57 calls and a bulk 85 entries. An experiment with 20, 1 and 1 groups carried the full load.

## What was built

**`number_of_groups`** is chosen when an index is made. Groups could not split then, so the choice stayed. [Now they can](splitting-groups.md), and in a large cluster the rule below gives the number that an index may grow to.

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

## On real machines

Single runs on one-core machines, with a sample of each run's answers checked and none wrong. [The raw lines](../results/replica-sets.txt) say which build each ran. We did not
record the nodes' CPU.

| nodes | groups | joins/s offered | writes/s | state | joins/s answered | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 5, 1, 1 | 150 | 10,000 | cold | 136 | 58 | 10% refused, all in the first 20 s |
| 16 | 5, 1, 1 | 150 | 10,000 | warm | 151 | 17 | 85 |
| 16 | 5, 1, 1 | 300 | 20,000 | warm | 297 | 71 | 2,776, and 99 refused |
| 64 | `auto`: 21, 21, 8 | 300 | 20,000 | cold | 25 | 93,319 | collapse |
| 64 | `auto` | 300 | 20,000 | after that | 241 | 4,204 | 8% refused |
| 64 | 21, 1, 1 | 300 | 20,000 | cold | 144 | 32,488 | collapse |
| 64 | 21, 1, 1 | 300 | 20,000 | after that | 302 | 42 | 257 |
| 64 | the same, with 12 replicas of the two small indices | 300 | 20,000 | a minute warmer | 301 | 32 | 164 |

**The goal was a p99 of 100 ms on 64 nodes with the default layout, and no collapse from cold. Both are missed.** `auto` does not carry the load. It still spreads 60,000 suppliers
over 21 sets, so a join asks twice as many nodes as it needs. With the small indices in one group each, the load is carried once the nodes are warm. The last row does not say how much
the replicas helped, since the nodes were also warmer.

From cold both layouts fell far behind, while refusing almost nothing: the queue was in the generator, whose 900 connections were all busy. That is 14 for each coordinator. We guess that so few
do not look like an overload to any one node, and did not look further. Writes and cuts went on throughout, and no answer was wrong. Letting only a few nodes coordinate (`--no-queries`) was not tried.

The benchmark itself spent a minute asking 64 nodes in turn for their first cut. It now asks eight at a time, which took 10 s.

### Six nodes, when one dies

We [first chose the ring](placement.md#the-first-layout-a-ring) because a dead node's work falls on four nodes and not two, and never measured that. On six 4-core machines at full load, in the 20 s before and after a kill:

| layout | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| sets | 13.2 | 17.4 | 55 | 103 |
| ring | 13.7 | 14.5 | 53 | 80 |
| sets | 10.6 | 17.3 | 44 | 81 |

The median rises more on sets, as that count said it would. Three runs cannot tell the p99s apart, but they do not clear the sets either. If more runs agree, a small cluster should be one set, which is the ring.

## The fine print at 10d010e9

The settings are `number_of_shards` (default 1), `number_of_replicas` (2), `number_of_groups` (`auto`), `max_terms_count` (65,000) and
`refresh_interval`. A shard refuses a filter of more than `max_terms_count` terms, but no SQL query fails for that: a join's
keys and long `IN` lists go [in batches, or are checked outside the shard](key-explosion.md#long-in-lists).
`refresh_interval` is accepted and changes nothing: `GET` sees a write at once, and SQL within about half a second.

`number_of_groups`, from 1 to `number_of_shards`, is how many Raft groups the shards share. A group lies on a set of three nodes, a
query asks one node of each set, and a bulk needs a log entry in each group, which only [concurrent bulks share](group-commit.md), so **give a small index in a large cluster one group**. On one-core nodes a
group suits about 200,000 documents or 1,000 writes a second. `auto` knows nothing of the data to come, and so uses every node: it makes a group for
each node, or, from twelve nodes of one or two cores, a group for each core of a set's node. Where the nodes make two or more whole sets, an index with at most 32 shards a set gets two groups a set. No group gets over 200 shards. `GET /{index}/_settings` shows what it chose as
`current_groups`. The number cannot be changed later, except by copying the data to a new index. A backup keeps a chosen number, and `auto` as `auto`.

`number_of_replicas`, from 0 to 63, counts a shard's replicas beyond the first. Three replicas vote, and the rest are [learners](learners.md): they serve
queries, and no write or election waits for them. So more replicas give more queries a second, but writes still stop if two of a group's voters are away at once.
`PUT /{index}/_settings` changes the number while the index is in use, and health is green once the new replicas are filled. Lowering it removes learners first, and
below 2 it needs `?force=true`. When it is raised from 0 among three or more nodes, writes wait until the second replica is filled.

OpenSearch's settings for its own storage, caches and searches (`codec`, `translog.*`, `max_result_window` and the like) are accepted and not kept.
`routing` is refused: an id is unique in its index and alone decides the shard, so put a tenant's name into the id. Writing to an index creates it only if [a template](../docs/guides/feeds.md) matches.

Once `DELETE /{index}` has answered 200, no node takes a write to that index or begins an answer from it. That takes about a second,
or 10 s if a node has just gone silent. If nodes out of reach hold a majority of some shard's replicas, it answers 503 after 20 s and names them.
A node that has taken its name to a new address counts with them until its groups have admitted it, since its predecessor may only hang.
The deletion then cannot be called off, and finishes by itself when they return, or after 63 s, when their write leases have lapsed. Until then the name cannot be created again, and
requests that name it get 503, except on those nodes, which may still take writes.
