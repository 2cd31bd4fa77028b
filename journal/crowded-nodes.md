# Why crowded nodes fell behind

*This was done in 2b570f3. Its flags for the collector were left out of [the merge](merging-the-engine.md), and [came back](first-joins.md#the-second-attempt) for heaps of 2 to 4 GB.*

## The problem

The one execution model answered 1,400 to 1,900 joins a second where c8af770 answered 1,800 to 2,000, and a flood of writes was served at as little as 61% of
the highest rate. We suspected the narrowed windows for the first, and the reading and parsing of refused bulks for the second. **Both guesses were wrong.** Every core was busy in
an overload, so the windows held nothing back, and all HTTP work, for accepted bulks too, was 5% of the nodes' CPU in a flood, on a slow machine.

The machines were virtual, and their speed drifted by more than most of the effects below. Only neighbouring runs compare. [The figures](../results/crowded-nodes.txt).

## The collector

When more threads want to run than there are cores, a pause takes longer than its goal of 15 ms whatever its size. G1 answers by shrinking the young generation, down to 5% of the
heap. Pauses then come more often and no shorter, the node falls behind, more is in flight, and more survives. In the flood a node paused ten times a second, for about 30% of the
time. Its live data was also above the 30% at which marking began, so one cycle followed another.

The young generation now has a floor of 25%, and marking begins at 45%. We tried a floor of 20%, on the reference set-up, one run each:

| | at 1,500 joins/s: p50 and p99, ms | pauses a second, each node | cores collecting | answered, of 2,200 a second |
| --- | --- | --- | --- | --- |
| c8af770 | 8, 134 | 1.0 | 0.5 | all |
| f5f98ea | 586, 1,693 | 5.0 | 1.6 | 1,906 |
| **with the floor** | 9, 80 | 0.65 | 0.2 | 2,112 |
| and `cutline.cores` 4, not 8 | 13, 159 | 0.72 | 0.2 | 2,093 |
| the floor, promoting at once, a JVM told of 8 cores | 334, 1,443 | 1.9 | 0.9 | 2,021 |

At 300 joins a second it changes nothing, since the young generation is about that large there anyway.

In the fault check's flood of writes, on 8 cores, the share of the capacity that was served was 76% without the floor, and 80%, 86% and 84% with it. Later that machine was much slower, and the whole of seed 230 gave
95% without it, and 101% and 81% with it. So the promise was kept in every run, but **we did not see the old code break it that day**, and the share depends much on the machine. The check measures the capacity for 6 s on a new
index, before its larger merges are due, and a faster machine is offered more, which its client pays for on the same cores.

## What is left of the loss

A join takes about 7.7 CPU-ms on the threads that run queries, where c8af770 took 5.9 to 6.3. We did not find out why. A profile is flat: about a third is the scan itself, and the scheduler and
admission together are about 2%.

One part is that scans spread when they should not. A scan's cost is known as the time for which it held a core, which grows on a crowded machine. So it looks heavy and goes to more nodes, each of which looks the keys
up again: 2.4 remote requests a join under load, where 2 would do. We tried two cures, each switched on and off every few seconds within one run.

| | CPU of a join under load | |
| --- | --- | --- |
| another node priced at 40 ms, not 4 | from 16% less to 8% more, and less in four runs of six | It would also keep scans on a node that is merely slow. |
| spreading only if that repays its price five times | 1% to 9% less, in six runs of six | Two simulated tests of hedging failed with it. |

Neither is in the code. The second is worth taking up again.

## Where a light join's time goes

Timestamps on six nodes with no writes, medians of about 200 `buyer` queries, in ms:

| | |
| --- | --- |
| from the socket to the query's own thread: binding, admission, the cut | 0.6 |
| planning | 0.25 |
| the scan of orders, of which the remote worker's own work is 0.7 | 1.5 |
| the scan of suppliers | 1.45 |
| the answer, back to the socket | 0.25 |
| the client | 0.8 |

Of the 4.1 ms in the nodes, about 1.2 are messages and hand-overs between threads, a dozen of 0.1 ms each. The rest is a long path through cold code, with no step over 0.35 ms. PostgreSQL's 1.1 ms cannot be approached by
trimming that. It would take fewer rounds: a small index held whole on every node, for instance.

## Tried and dropped

- **Pacing the replay of a node that returns,** to 100 queries a second. Around a kill, p99 was 31 and 32 ms without it, where those runs had 29 and 33 while healthy. With it, p99 was 27 to 33 against 26 to 31. So it gained nothing, and kept the ports shut 6 s longer.
  Those runs also show little cost of the kill itself, so we did not pursue the sets of three nodes.
- **Giving each group of a scan with many keys its own thread,** while cores are idle. It made no difference that we could see at 300 joins a second.
- **The JDK's usual inlining** made warm joins about a tenth cheaper, and the cold start longer (p50 of the first 10 s, 2 s). One run.

## The first seconds after a load

These still miss their target, with a p99 of 1.3 to 2.9 s. All 24 cores are busy for the first 3 s: 7 to 10 run queries, 4 to 7 compile, and 1 to 4 flush what was loaded. Seven tenths of the queries' time is in fully compiled code
already. Much of it builds columns, and each of a shard's three replicas builds the same ones at the same moment. Sending each group's first scans to one replica would spare two thirds of that. It was not built.

## One admission

The queue for queries that need much memory is now two more lanes of `Admission`, with windows that do not move, and has the same rules. For writes, `WriteAdmission` is the only throttle. What a leader checks,
a full disk and its memory pool, remains as `Headroom`, since many coordinators' windows together are no bound on one leader's memory.
