# Five hundred one-core machines, voters included

**The targets for 1,000 nodes are unmeasured, and on 499 they were missed.** Only 500 machines were to be had, and their hosts were crowded. The cluster formed, no request failed, and all 79,024 answers were right.
[These](../results/five-hundred-nodes.txt) are the raw lines, and [Capacity](../docs/capacity.md#hundreds-of-small-nodes) has the figures.

## The questions

They were written down before the machines were borrowed. [The first run](1000-nodes.md) needed large voters, and missed its aims. [Delegates](delegates.md), [new plans](many-small-workers.md) and a narrower first level of relays had since run at this size only in [simulation](thousand-replayed.md).
One machine bears about thirty nodes, and has neither this network's price for a call nor its closed paths.

1. Do 999 nodes that start together form a cluster and open 552 groups, when each voter has one core?
2. Is p99 within 150 ms at 300 joins and 20,000 writes a second, and within 200 with ten nodes dead? The simulation says 135 to 170, and about 190.
3. Does a paused node raise it to 285, as simulated?
4. What raised p99 by two thirds after the ten deaths of the first run?
5. Where does a join's time go, and how much of the machines do their hosts take?

So they went to 499 servers, with the same 552 groups and half the load, and then with the whole load. A join asks 154 workers for orders there, and not 240, and 72 of those sets hold a second index.

## The run

It was of 7f302f4d, and took 174 core-hours, of which 56 went to starting the machines and copying the build.

1. **499 do.** They started within 2 s, and all were listed after at most 38 s. The first leader led to the end, and listed no live node as down. It was 87 to 98% busy for the first 30 s.
2. **No.** p99 was 383 to 1,125 ms at half the load, and 551 at the whole.
3. It did not show beside the hosts' noise.
4. Not answered. The ten deaths fell on a crest of stolen time.
5. Below.

**The assembler was not killed.** The script asks who assembles, and got its answer. We take it that `grep -q` closed the pipe on a list that was longer than in any rehearsal, which fails the whole line. It now reads to the end.

**The hosts set the latency.** They took 7 to 15% of all cores, in waves of 54 s that went on while our nodes had nothing to do. At any time, 30 to 90 machines lost over 30% and the worst about 70. 41 machines logged 272 stalls of over 300 ms.
Each percent that was stolen added about 16 ms to the median join (r = 0.74 over 35 spans of ten seconds). Doubling the load added nothing that we could see. The first run did not record stolen time, so the two do not compare.

## Where the time goes

At 150 joins and 10,000 writes a second. Times of joins are the mean of the middle tenth, and then of the slowest 1%, from 39,940 timelines.

| phase | took | limit | half done | 90% | the last | computing | sending | on disk | waiting | why the last were last |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | --- |
| forming | 38 s | 12 s | | | 38 s | | | | for the leader, which had no idle time | Not recorded for each node |
| opening 552 groups; loading | 30 s; 25 s | | | | | | | | | Likewise |
| **a join** | **132 ms; 674** | 35 ms | | | | 24% | 11% | 0.4% | 53% idle; 12% stolen | A coordinator that lost over a quarter had 14% of the joins and 31% of the slowest. On quiet ones p99 was still 581 |
| admission and planning | 3; 59 | | | | | | | | | |
| suppliers, by 8 relays | 32; 179 | 10 | 11 ms | 28 | 28 | | | | | The last relay spent 28 ms on its workers, where the mean is 10, and 9 on the way against 5 |
| orders, by 3 relays and two levels below them | 77; 303 | 15 | 34 ms | 55 | 55 | | | | | No relay was last in over 0.5% of the scans. It is whoever has a stalled machine below it |
| suppliers again, in a third of the joins | 13; 102 | 5 | 11 ms | 29 | 29 | | | | | As the first time |
| the coordinator, between and after | 6; 31 | 5 | | | | | | | | |

The shares are of all cores' time, from `/proc`, late in the warm-up. *Sending* is the tunnel's processes. A quarter of the nodes' own time was still the compiler's. Half, 90% and the last are medians over single scans, and count the coordinator's own requests, since a timeline does not look below a relay.
A join's limit is [the earlier count](thousand-replayed.md#where-a-joins-time-goes) of five to seven levels, at about 5 ms each. That of forming is 8 s for a JVM to start, and 499 turns of 8 ms.

**What stands in the way** is that a join needs about 250 calls, in five to seven steps, and one machine in eight was stalling. The machines mostly waited. Fewer calls would help on any host, and a lower price for each only on quiet ones.

## The simulation, fitted again

Its prices stayed as they were. `crowded=25` adds [hosts](../exec/src/test/java/io/cutline/exec/scale/SharedHost.java) that steal as these did. That was set from the stolen shares and the logged stalls, and from no latency.

| 499 nodes, 7f302f4d, in ms | the machines, over all phases | simulated on quiet hosts | on crowded ones |
| --- | --- | --- | --- |
| joins: p50, p99 | 135, 700 | 72, 155 | 182, 553 |
| bulks: p50, p99 | 585, 2,471 | 194, 451 | 606, 1,219 |
| cuts' age: p50, p99 | 1,272, 5,037 | 643, 1,094 | 1,383, 4,692 |
| the median machine | 31% | 31% | 34% |

So stolen time explains the miss, and the model is a third too slow at the median, and too kind to the slowest bulks. **Nothing real confirms its figures for quiet hosts.** It answered 59 scans, 11 relayed ones and 12 writes a second on each node, and the machines 65, 12 and 12.

## What was mended

**Cuts.** The worst that the run showed was their age, which broke promises 4 and 6: up to 6.7 s. [Gates](gates.md) had been expected to suffer where stalls are common among hundreds, and had never met that on real machines.
In the simulation a closing took 240 ms on average and often over 400, when the first gates' timers fired. And a grace that shrank by an eighth missed a leader again within six rounds.

| 499 simulated nodes on crowded hosts, 10 joins a second. Each row has those above it | rounds that lacked a leader | cuts' age: p50, p99 | bulks: p50, p99 |
| --- | ---: | --- | --- |
| as it was, in two spans of 15 s | 41% | 1,289, 3,655; 1,190, 2,859 | 521, 1,143; 487, 1,590 |
| a gate's timer fires after 1,200 ms, and not 400 | 33% | 1,124, 2,805 | 468, 1,431 |
| the grace may reach 600 ms, and not 300 | 21% | 1,080, 2,189 | 491, 1,089 |
| it shrinks by a 24th | 12% | 1,050, 2,193 | 449, 1,060 |

At 150 joins a second, with the probe below, the p99 of cuts' age went from 4,692 to 3,120 ms, and that of bulks from 1,219 to 1,791. **That is still twice the promise.** An answer that misses its beat waits 400 ms for the next, at each level.
The price is that an assembler which fails while the gates are closed holds writes for 1.2 s, among small nodes only. `CrowdedHostsTest` had cuts of 4.9 s or more before, and has 2.6 to 3.1.

**A paused node.** A small node is probed once a request is 120 ms old, but a hedge ended each request after about 30. So it never became suspect, was chosen again, and used up its set's budget for hedges. Then joins waited for the probe.
Now a node that a hedge has beaten is probed. Beside a paused node, p99 went from 255, 274 and 290 ms to 78, 82 and 92, in three seeds of 160 simulated nodes. `ManySetsTest` fails without it.

On crowded hosts, 277 simulated nodes met the same stalls in each of these. Their p99 was 530 to 640 ms throughout, set by stalled coordinators.

| | p50, ms | p90 | |
| --- | ---: | ---: | --- |
| before | 91 | 226 | |
| the probe | 87 | 215 | kept |
| and a node's waits fade in 15 s, not 4 | 84 | 209 | not kept |
| and up to 30 ms of them are remembered, not 10 | 78 | 188 | not kept: [a long memory](small-nodes.md) has crowded one replica after an overload, and that was not tried |
| the probe, and twice the budget for hedges | 83 | 188 | not kept: hedges have tipped such a cluster over |
| and a hedge after one deviation | 81 | 209 | not kept |

## Left open

- **One pause in six holds joins for a second.** In 7 of 46 small simulated runs the slowest join took 770 to 940 ms, with the probe or without. At 999 nodes it happened too, and p99 was 1,328. We take it that a leader had vouched for a write and had yet to tell its followers, who then refuse the cut until they have elected another.
- **A killed node of one core took 16 s to open its ports** on these hosts. The ten were started again after 44 s, and so some of their replicas were rebuilt all the same.
- **`SmallNodesTest` with `-Dcutline.crowd=true` still fails,** with 21 s against 15. Its limit is older than the turns that newcomers wait for, which take up to 10 s, while the leader is half idle. Those keep small voters alive, so they stay, and the test was not changed.
- **Promise 6 with delegates forced on eight nodes** was not run again, since no quiet machine was free.

## Wrong guesses

- That the whole load would swamp the sets that hold two indices. The busiest machine was at 74%.
- That waves of 54 s were our own checkpoints, on nodes that had started together. Our own CPU was flat.
- That a table of six variants showed something. They had all run the same classes, after a failed compile, and p50 ranged from 97 to 137 ms by which coordinators happened to stall. The hosts now draw from a stream of their own.
