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

[Capacity](../docs/capacity.md#a-thousand-small-nodes) has its figures, and [these](../results/thousand-nodes.txt) are the raw lines. The load rose over 210 s, and nothing collapsed or was refused on the way.

| | measured | [simulated](thousand-simulated.md#where-it-stands) |
| --- | ---: | ---: |
| p50, ms | 75 | 92 |
| p99, ms | **332** | 182 |
| cut age p99, ms | 933 | 1,161 and 1,368 |
| the median machine, and the busiest | 38%, 58% | 47%, 70% |

**The relays did better than their model, and a plan set the p99.** `latest` had a p99 of 533 ms over the whole run, and the other kinds 226 to 343. With 3,556 suppliers it pushed a Bloom filter, and then sent all 384,432 matching orders, 30 MB, to a one-core coordinator that kept 100.
Alone that took 270 ms. With 131 suppliers it joined on the workers, and took 40. We suppose that the other kinds queued behind it. The simulation has no planner, and fewer workers make a broadcast look cheaper.

**Ten dead nodes raised p99 to about 500 ms** until the run ended, 22 s after they were started again. They took 11 to 21 s to rejoin, so the run hardly shows them serving. The assembler's death came meanwhile, so the two are not apart. The median machine went from 35% to 40% busy, which is more than ten nodes' share. We did not find what did that.

**One kill held bulks for 1.3 s and aged cuts to 2 s,** as among 256.

## What was mended afterwards

None of this has run on 1,000 machines, since the budget that was left went to [the whole](the-whole.md).
