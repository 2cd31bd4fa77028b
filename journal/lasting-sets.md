# Keeping the sets through growth and a zone's loss

## The problem

A new index lay on [sets of three](replica-sets.md), but every later move took one replica to the lightest node. The real planner of 09c368c4 was run on 48 nodes in three zones, with indices of 96, 16 and 8 groups and instant moves.
By a model of `ReplicaSelector`, a scan of a scattered index costs 1.4 times as much.

| 48 nodes, and then | before: replicas moved | sets of orders | now: moved | sets |
| --- | ---: | ---: | ---: | ---: |
| a zone is away for over 60 s | 120 to 122 | 96 | 0 | 16 |
| it returns | 147 to 159 more | 90 to 96, for good | 0 | 16 |
| 12 nodes are added | 110 to 114 | 80 to 81 | only those that the new nodes keep | 20 |
| 48 are added | 189 to 191 | 96 | the same | 32 |
| every group lies on three random nodes | 0 | about 96 | at most two for each group | 16 |

It also chose the metadata's voters by zone alone: among 195 nodes of one core and five of eight, five of one core.

## Where the sets come from

| option | what is wrong with it |
| --- | --- |
| A function of the nodes' names, as the ring was | One more node shifts every set after it, so growth would move nearly all data. |
| Record them in the metadata | It needs a wire level and a migration, and can disagree with where the groups are. |
| Read them off the groups at every plan | A group moves a replica at a time, so half way it lies on a triple that looks like a set. We found no argument that such plans end. |
| **Read them off the groups, and keep the result in the leader's memory until it is reached** | A new leader may choose other destinations for groups that are half way. |

Only the last was built. `ReplicaSetFinder` reads the sets, `TargetLayout` moves groups on paper, and `Destinations` keeps the result. The planner then makes the same one-replica moves as before, so crashes are handled as they were.
Plans end because a layout is taken only if the nodes are uneven, or if fewer pairs of nodes would share a group. Each layout leaves them even.

**An even load still comes before the sets.** Where whole groups cannot bring all nodes within one replica of each other, single replicas of the smallest indices leave their sets. That happens among unequal zones, and beside spare nodes.

**One lost node starts no regrouping.** Its two partners would have widened another set, at about twice the cost of the repair, and been taken out again when it was replaced. So for `cutline.zone_wait` only single replicas move, unless the rest make whole sets.

## The hold

While a zone is away, its replicas are rebuilt only in a zone that has none of that group. With three zones that is nowhere.
The price is two voters for up to six hours: a second failure stops writes to that node's groups, where a rebuilt group would have gone on. No acknowledged write is lost by it, since both voters have each.
The alternative gave nodes that already did half as much work again half as much data again. At real size two of six nodes had no room for one more group in their join index.

No command was added. `drain` already says that a node will not return.

## What went wrong

- **A zone that returns node by node** stops being away when half is back, and the rest have then been gone for long. They would have been rebuilt at once. A zone now counts as away for `--rebuild-after` longer. Found by reading.
- **Four zones.** To keep the triples that held most left three nodes of one zone over, and so 8 sets on 12 nodes. A triple is now kept only if the rest can still make as many sets as there should be.
- **Stale order.** Each index kept its own list of the lightest nodes while other indices moved on paper. One history in some hundreds ended two replicas apart.

## Tests

`PlacementPlannerTest` has the table's cases, a second failure and a drain during the hold, and random histories among one to five unequal zones, after which a new leader must find nothing to do.
`repro/checks/steady_layout.py` stages growth and a zone's loss on twelve processes.

It ran once, with all twelve on three cores, 60,000 orders, six joins a second and an outage of 40 s at `--rebuild-after=10s`. Growth ended in four sets with ten shards on each node, the leader's log shows no replica moved in the outage, the sets were the same afterwards, and none of 1,463 joins failed or was wrong.
Its times say nothing: p99 was 203 ms on six nodes, 1,697 while six more started on the same cores, 271 without the zone and 349 at its return. The script said `BUG`, since it took the unnamed node of a silent replica for a newcomer. That is mended.

## The refusals at a zone's return, at real size

They are still unexplained. In `results/full-size.txt` the machines were busier at the return than without the zone (a median of 67% against 57%), and the p99 of bulks rose from 1.5 s to 2.5. That outage lasted 32 s, so no replica was moved, and placement was not the cause.
Sixteen nodes that catch up and warm up at once are the likely one. Twelve small processes did not show it.
