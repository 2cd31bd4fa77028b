# A thousand one-core machines

## The question

It was written down before the machines were borrowed. [The rehearsal on 256](256-nodes.md#still-unknown-for-1000) and [the simulation](thousand-simulated.md) leave three things that only the whole number can show:

1. Do 999 nodes form a cluster and open 552 groups within three minutes, when the metadata's leader has one core?
2. Do three levels of relays carry 300 joins and 20,000 writes a second from cold, and at what p99?
3. What do a kill, a pause, the assembler's death, the loss of ten nodes and their return cost at that load?

## Three starts

They took 584 core-hours, on 10d010e9, of which 240 went to starting the machines and copying the build. We had planned on 470 and one start.

**All at once, the cluster never formed.** The five seeds had founded it, and 994 others then started within seconds. The seeds had no idle time, 6,200 connections, and no answer on HTTP. The process got 30% of the core. The rest went to the tunnel, the kernel and other tenants.
A minute later a newcomer's five greetings still all timed out. Newcomers take turns once a seed has told them how many they are, but they dropped that answer when it came after a second, so they never learnt it.

**Ten a second, all joined, and the metadata then lost its leader.** That leader was 62% busy when the last had joined. Eleven seconds after the indices were made it lost its majority. It led twice more, for 30 and 4 s, and we gave up after two minutes. The data nodes were 10% busy.
One voter had by then answered 59,448 pings and 9,137 polls. A node whose lease runs out pings every voter to find a way round, unless a refusal has told it of the crowd, and those came too late as well.

So both guards against a crowd depended on an answer from the overloaded node. The simulation had neither discovery nor a core of which a third is stolen, and 256 machines were too few.

**With the voters on a larger machine, it worked.** We ran the five as processes beside the generator, on its eight cores, and started twenty other nodes a second. That is not the test that was asked for, but the rest of it could be run.
All had joined after 79 s, 552 groups were green after 99, and the data was loaded after 118.

## The run

[Capacity](../docs/capacity.md#hundreds-of-small-nodes) has its figures, and [these](../results/thousand-nodes.txt) are the raw lines. The load rose over 210 s, and nothing collapsed or was refused on the way.

| | measured | [simulated](thousand-simulated.md#where-it-stands) |
| --- | ---: | ---: |
| p50, ms | 75 | 92 |
| p99, ms | **332** | 182 |
| cut age p99, ms | 933 | 1,161 and 1,368 |
| the median machine, and the busiest | 38%, 58% | 47%, 70% |

**The relays did better than their model, and a plan set the p99.** `latest` had a p99 of 533 ms over the whole run, and the other kinds 226 to 343. With 3,556 suppliers it pushed a Bloom filter, and then sent all 384,432 matching orders, 30 MB over the three levels, to a one-core coordinator that kept 100.
Alone that took 270 ms. With 131 suppliers it joined on the workers, and took 40. We suppose that the other kinds queued behind it. The simulation has no planner, and fewer workers make a broadcast look cheaper.

**Ten dead nodes raised p99 to about 500 ms** until the run ended, 22 s after they were started again. They took 11 to 21 s to rejoin, so the run hardly shows them serving. The assembler's death came meanwhile, so the two are not apart. The median machine went from 35% to 40% busy, which is more than ten nodes' share. We did not find what did that.

**One kill held bulks for 1.3 s and aged cuts to 2 s,** as among 256.

## What was mended afterwards

[Delegates](delegates.md) and [a simulation with the real plans](thousand-replayed.md) came later than this section.

None of this has run on 1,000 machines, since the budget that was left went to [the whole](the-whole.md).

**The simulation now runs discovery** (`StandIn discover_within=10`), charges for connections and for calls that time out, and gives the voters 2.5 ms a call, or 5.5 while cold. That is dearer than the real leader's 62% suggests.
At ef32c997 it fails as the machines did. These are single runs of 999 cold nodes that start within 10 s. Each row has the changes above it, so their gains are not apart.

| | voters, ms a call | all had joined after | the metadata's term by then |
| --- | --- | --- | --- |
| as on the machines | 0.75 | never: 18 in three minutes, beside up to 6,000 pings a second | |
| silent seeds make a newcomer wait longer, for answers and for its next turn. Their count of newcomers also paces its polls | 0.75 | 31 s | 2 |
| data nodes rest between polls, never stop taking turns, and ping a silent voter only if it has just answered another | 2.5 | 997 after 111 s | 13 |
| a crowd's leader may lag by a second, and coordinators poll it at most once a second | 2.5 | 94 s | 5 |
| 125 turns a second, and not 200 | 2.5 | 106 s | 5 |

In the last run the 552 groups had cuts 56 s later, under the same leader. With 200 turns a second that leader had no idle time, and lost its lead while they opened. After a power cut all had their leases again in 105 s, since each recalls from its disk how many they are.
`CrowdTest` has 200 nodes, which at these prices never formed before either.

The third row's terms were our own doing. The leader had a queue, so its followers found it lagging and took its lead, and with it the queue. A replica's check against the ledger was also sent again every half second for as long as it had no answer, and now backs off.

**The price,** among more than 100 small nodes: one that takes no queries hears of a change up to 8 s late, so adding an index or a field takes that long. Among 1,000 it is listed as down after 17 s, and not 9. In any cluster, a node with an empty folder whose seeds have all been silent may notice their return 40 s late.

**Not done.** Longer election timeouts for the metadata would spend promise 6's five seconds, and would not have lessened the load. A slow voter is still 86% busy as leader, so voters of several cores remain the better choice. Each starting node also asks every seed for its recent queries, once, which is not simulated.

**The worst seconds after the ten deaths came with a move.** The median of the light joins was 64 ms before the deaths, 70 to 82 after them, and 129 in the three seconds in which the first victim's two groups began to be rebuilt elsewhere.
Relays' ranges are stretches of a `Chain` of groups, and a move links two sets in it. In `ChainTest`, one dead node's replicas shift over a third of all groups, which gives relays new peers and makes new relays.
Small nodes now keep the order until an eighth of the groups have moved. That this caused the spike is an inference, and it does not explain the rise before it.
