# Twins on uneven machines

## The problem

On [the whole](the-whole-by-classes.md), hosts took from nothing to over three of a machine's eight cores, for minutes on end. A request to a crowded machine was 4 to 6 ms longer on the way, and computed for twice as long.
Each round waits for the last of sixteen, and each of those could have gone to any of three twins.

The selector knew a twin only by the time that it had lately lost there, which fades within a second. That is right for a queue. But a coordinator asks a set some fifteen times a second, so it tried the slow twins again and again, and nearly every round had one.
Time with a core was not counted at all, and stolen time is part of that.

## How it was measured

**All figures here are simulated.** `StandIn` has machines of one core, so [`CrowdedSets`](../exec/src/test/java/io/cutline/exec/exchange/CrowdedSets.java) was written. It runs the real exchange on 48 nodes, with collectors' pauses, and with delays and slowness set by hand after the whole's timelines.
A join has 2.6 rounds. With 40% of the machines crowded it gave a median of 59 ms, 42 requests and 115 CPU-ms, where the whole had 55, 39 and 121. Its p99 is half the whole's, having no large buyers, disks or writes.

Means of three seeds, at 300 joins a second. Differences under 3% in p99 are noise.

| choice of twin | p50 ms | p99 ms | CPU-ms a join |
| --- | ---: | ---: | ---: |
| as it was | 59.0 | 156 | 115 |
| an oracle that knows each host's steal | 47.3 | 121 | 102 |
| **the pace, as a floor under the recent delay** | **49.9** | **136** | **105** |
| the pace, added to that delay | 52.4 | 146 | 109 |
| as it was, with earlier hedges | 54.9 | 144 | 119 |
| a first form of the pace, whose p99 was 134, with those | 48.2 | 128 | 108 |

| other settings | before: p50, p99 | with the pace |
| --- | --- | --- |
| no machine crowded | 30.3, 68 | 29.4, 67 |
| the same at 1,500 a second | 43.9, 91 | 43.2, 89 |
| 40% crowded, at 900 a second | 72.4, 190 | 66.7, 173 |
| at 1,500, where some set is full | 344, 866 | 292, 873 |
| at 300, with a node paused | 58.7, 155 | 49.8, 141 |
| at 300, with a node killed | 58.3, 155 | 49.7, 138 |

## The design

A node's [`Pace`](../net/src/main/java/io/cutline/net/health/Pace.java) is the mean logarithm of its time over the median of its round, in rounds of eight requests or more. The ratio cancels the weight of the query and the coordinator's own delays.
It fades over 30 s, which is how a slow twin comes to be tried again. Fades of 15 and 60 s, shorter memories and other scales changed p99 by 5% at most.

- It is a floor, so that a real queue still sends work elsewhere at once. Added to the recent delay it gained less, since the twin that was just used always looks worse than one that has faded.
- A node keeps no pace of itself. So it goes on reading its own replicas, which keeps a twin warm that others avoid.
- Smaller clusters and small nodes have no such rounds, and choose as before.
- The tasks of a divided join always went to the first replica in a group's list: the same 16 of 48 nodes, whatever their state. They now go where a scan would, if there are over twice as many nodes as tasks. That was not timed.

**A test then failed for a good reason.** `OverloadTest` wants fewer probes and hedges in an overload than on a busy cluster. The busy one fell from 3,120 to 1,900, with 27% more scans answered, and the overloaded one only from 2,015 to 1,961.
So a request is now no reason for a probe until it is as old as requests usually wait for a core, or half a second. That gave 1,740. The test is unchanged.

## Not built

- **Earlier hedges,** at twice the round's median and 2 ms, on a timer of their own. Today a light request is hedged only after about 30 ms. Beside the pace they took 4% off p99, for 4% more requests and 3% more CPU.
- **A worker's word on its own steal.** The oracle bounds what that could add, at 5% of p50 and 11% of p99. It needs a new field, and a file of the operating system that only virtual machines fill.
- **Admission by the slowest set.** When a set is full every join needs it, so refusing is right, and no door gives it more cores.

## What stands in the way

**A crowded coordinator.** Its delays are in every request, and clients choose it.

**A set of three crowded machines.** With 40% crowded, two clusters in three have one, and it sets both the rounds' time and the most joins a second. The pace does nothing for it: see the row for 1,500.
Replicas that overlap would spread its load: with a node's groups in two sets, no three machines would carry a sixteenth alone. But a node would then have four peers, and a join index would be walked for half of its rows at nearly the whole cost, by twice the requests.
[A set's request](the-whole-by-classes.md) is most of a join's CPU, so we expect that to cost more than the 31% of idle cores that it could win. It is cheaper to have the placement swap a lastingly slow machine with one of a quick set. That moves 13 GB, and builds a join index.
