# Many small nodes

*This is of 2b570f3. [A thousand small nodes, simulated](thousand-simulated.md) says what the product has of it.*

## The problem

The user's stand-in for Harborline is 1,000 one-core machines, with a group for each of 552 shards, at 300 joins and 20,000 writes a second. [64 such machines collapsed](replica-sets.md) at a third of that.

Most of what follows was found on 63 machines or fewer, given as many replicas, bulks and scans each as they would have in the large cluster. All figures are single runs, and are in
[results/thousand-nodes.txt](../results/thousand-nodes.txt). The machines are virtual, their network is a tunnel that runs on their own core, and about a third of them take half as long again over the same work. *Busy* is the whole machine's share.

## What a node did

21 machines with six replicas each, before any change:

| load | busy | calls that a node answered, a second |
| --- | --- | --- |
| none | 27% | 130: 40 for cuts, 33 pings, 25 checks of leadership, 25 heartbeats |
| writes, in bulks that give each group a document or two | 60% | 280 |
| 100 joins a second, and no writes | 41% | 200, of which 55 scans |
| writes and 300 joins a second, from cold | all of it, for 30 joins a second | 550 to 620, of which under 10 scans. 160 to 200 asked who leads a group |

So a call costs the two machines 1 to 2 ms whatever it carries, and the process sees under half of that. No method stood out in any profile. What could be saved was calls.

## The bottlenecks, in the order in which we met them

**Upkeep that a large node does not notice.** Rather than slow every cluster down, there are other `Timings`, which are sparing when more than 16 nodes have one or two cores.
There are then five cuts a second and not ten, a leader confirms with one follower and asks the other only if that is late, and a node sends one routine ping a tick and not five. An idle node with two or three replicas answers about 50 calls a second, leaving out the gossip below, and its process takes 7% of the core.
Pings that are rare grow old, so a node that is asked for a second opinion first pings afresh.

**A log entry for each document.** A bulk of 550 writes touches 330 of 480 groups. Once a group's writers overlap, its entries are now 150 ms apart, and news of a commit waits for the next entry or heartbeat. Appends fell from 119 a second to 30.
A bulk takes 240 ms where it took 100. Calls to groups that one node leads share a message on their last hop.

**A cut needs all 552 groups.** With a hold of 10 ms, busy leaders refused about one question in 200. That is harmless among 20 groups, and would lose nine rounds in ten among 552. The sparing hold is at least 50 ms.

**Polls that fed themselves.** A write that had waited 200 ms had its group polled for a new leader, and the poll stayed queued after the reply had come. A relayed leader is never heard directly, so it always looked quiet. Now a reply cancels the poll,
many late nodes count as an overload, and the larger the cluster, the less often each node polls a group that has no leader. A relay called for the rest of an answer every 20 ms; it now waits twice as long as the answer has taken so far.

**Probes that fed themselves.** Any scan that took 20 ms had its node probed, by each of its callers. Once 63 nodes were a little behind, each answered 116 probes a second beside 110 scans. Small nodes now wait 120 ms. With that, and less spreading of a scan over a set's nodes, probes are under one a second in health.

**One export made every node talk.** A cut that is held for 3 s is leased everywhere, by gossip that each node repeated to all its neighbours for each number of hops, every second: 40 calls a second among 63, and 81 among 1,000 by count. It now repeats only every 6 s what they know already.

**Collections.** The young generation had shrunk to 35 MB, so there was a pause of 15 to 25 ms once or twice a second. On one core the heap now starts at its full size, with a goal of 40 ms. A node of the scaled stand-in pauses for about 10 ms every 12 s.

**The slowest set sets the rate.** With 45 data nodes loaded as in a cluster of 256, joins stuck at 100 to 150 a second while the median machine was 65% busy. Two sets happened to be three slow machines each, and every join needs every set. Nothing can route round that, so it has to be
cheaper for all:

- A node that holds two indices answers two scans a join. So among small nodes a large index leaves out the sets that hold others, where its fullest set is no fuller for that. On 936 nodes the orders lie two groups to a set on 240 sets, and the suppliers and buyers have the other 72.
- A task that has a node's only core still loses it to writes and the compiler, and that time counted as work, so a slow node looked as good as a quick one. Now only the usual time does.
- Keys travel as numbers.

With those, 63 machines loaded as in the cluster of 1,000 carried 300 joins a second at a p99 of 145 ms, 49% busy. We changed the three at once, and cannot say what each gave.

**A door that never closed.** Each coordinator's windows had a least size, which 64 of them multiplied. Beyond 24 coordinators each now has a share.

**A thousand nodes look for one leader.** This was found by reading, and shown in simulation. When the metadata's leader died, each voter got 1,800 calls in a second, which is more than its core can answer, while it should have been voting. Nodes that take no queries need no lease, so they now
take turns over ten seconds, and the new leader waits for them before it lists them as down. A voter gets under 400. Where all nodes coordinate, the crowd remains.

## On 256 machines

The stand-in itself, with all 552 groups, on 255 servers. 219 held data, and 31 of the others coordinated. They had joined after 9 s, the indices were green 14 s later, and all was loaded after 45 s.

**It did not carry the full load.** As the load rose from cold it collapsed at about 100 joins a second, to 30, and did not recover. Later, warm and with a quarter of the writes, it carried 165 at a p99 of 234 ms, and tipped at about 185. Neither run's answers were checked.

So we ran the faults at a quarter of the load: 75 joins and 5,000 writes a second. No request failed, all 16,800 answers were right, and so were the totals of each index.

| phase | p50, ms | p99 | oldest cut, s |
| --- | --- | --- | --- |
| healthy | 64 | 165 | 0.8 |
| a node killed | 73 | 207 | 3.1 |
| one paused | 73 | 238 | 3.3 |
| the cuts' assembler killed | 79 | 634 | 5.7 |
| ten in one zone killed | 82 | 230 | 3.8 |
| those twelve start again | 613 | 5,426 | 2.7 |

## One saturated set

On 256 machines, and twice on 64, three machines had no time left while the median was about half busy, and the collapse lasted as long as the load. One of the three answered 321 probes and 103 cancellations a second
beside 165 scans. Reading the code gave five causes, and each was mended where it lay.

| cause | now |
| --- | --- |
| Hedges had one budget, of a tenth of all answers. With 21 answers a join, that was two hedges a join, and all could go to one set. | Each destination also has a bound, earned only by answers that it could have given. |
| Probes and hedges went by a peer's wait in *our* run queue. On one core most of the wait is in the socket and the operating system. | Among small nodes the whole wait counts, a probe's too. |
| That wait faded in 1 s, and each of 64 coordinators hears from a node about once a second. So each forgot the overload between two replies. | It fades in 4 s. A request that is no older than its node's usual wait sets off no probe. |
| The door ignored the worst quarter of the nodes. | It also hears the worst *set*: how much longer than elsewhere a light task waits on the best of its replicas. Above 40 ms the window narrows, down to one query. |
| An abandoned task cost a cancellation, a reply to that, a release, and the translation of its keys. | Only the cancellation, unless its fragment is large. |

`SaturatedSetTest` runs the real exchange, health and door on 48 simulated nodes, where each call costs half a millisecond. One set can answer 154 scans a second and is offered twice that. Seed 0, over 10 s:

| | answers a second | median, s | slowest, s | probes and releases |
| --- | --- | --- | --- | --- |
| before | 118 | 5.3 | 13.0 | 1,397 |
| now | 152 | 1.7 | 2.7 | 108 |

The times include up to 2 s at the door. The simulation is kinder than the machines were, since it has no compiler to starve.

It also caught a mistake. At first the choice of replicas used the slow fade too. After an overload all callers then crowded the one replica that they had heard well of, and at half the load some scans took 500 ms.
Adding chance to the choice did not mend that. Now only waits of up to 10 ms are remembered for long.

## The default layout

Left to [split by itself](splitting-groups.md), `standard` took 121 s to load on 64 machines, against 51 s with its groups given, and had got from 6 groups only to 12. The one leader whose log we read had a group of 92 shards
and twice timed out, we take it in the checkpoint before the seal. It would have ended at 21 groups, with one on the suppliers' set, which is the busiest already: 81% against 45 to 65% when it had no orders at all.

So among small nodes a new group has at most 48 shards, and an index grows to two thirds of the sets. `standard` has 14, 2 and 1 groups from the start, each on a set of its own. A join makes 15 calls, where it made over 40, and a bulk 16 requests.
The price is that a lone index leaves a third of the nodes empty until its owner raises `number_of_groups`.

## The tail

With that, a scan takes 5 ms, of which 4 are outside the worker, and a join's scan of orders 11. What makes a join take over 100 ms, on a warm cluster:

- **Rows.** The largest buyers have 16,000 to 60,000 orders, which take a one-core coordinator about 5 µs each. Those and the exports are 0.65% of the joins, and leave only a third of the last percent for all else.
- **Pauses of the coordinator,** which no hedge can go round. Collections took 30 ms every 3 to 5 s. A virtual machine gets a page when it is first touched, and G1 had given pages back. With the heap touched at the start and never shrunk,
  two nodes paused for 21 ms, beside two that paused for 27 and 42. A start takes about 4 s longer. A smaller young generation, and promoting at once, gave nothing.
- **Checkpoints.** Committing 64 shards in 6 s took all of a core. On one or two cores they are now spread over 25 s. We did not measure that apart.

## A new assembler

On 256 machines, killing the assembler aged a cut by 5.7 s, and on 63 by only 3. A new assembler on one core is slow for some seconds, so its brackets are wider than the leaders' holds. A leader lengthened its hold only after a refusal of its own,
which needs a write to fall inside the bracket. A cut needs all 552 groups, so cuts resumed only when nearly every one had had its refusal. Now any bracket that is too wide lengthens the hold, by up to four times among small nodes.

In a simulation of 255 nodes whose new assembler's messages were 60 or 120 ms late, no cut came in 5 s before the change. Now the oldest is under 4.2 s. The logs of the real run were not kept, so this is a cause that fits, and not one that was seen.

## On the machines again

Single runs, with a trained JVM, which the earlier ones lacked. So we cannot say how much of the gain is from the changes above. Every answer that was checked was right.

**64 machines, the default layout, the full load at once from cold.** Where 80 joins a second had been answered for as long as the load lasted, all 300 are answered after 20 s. 2,915 were refused, nearly all in the first 20 s.
From the third minute p99 was 140 ms, and 142 around a kill. The busiest machine was at 62%. Another cluster, in groups of 14, 1 and 1, got to 128 ms. **The target of 100 ms is missed.**

**Four times the replicas,** beside 2,000 writes a second:

| machines | replicas | joins a second, and p99 in ms, when warm | most that were answered |
| --- | --- | --- | --- |
| 16 | 3 | 300: 143. 375: some refused | 408 |
| 64 | 12 | 900: 122. 1,125: 130. 1,350: 156 | 1,432 |

That is over three times the joins at the same p99. Both took five minutes or more under load to get there: earlier, 300 on 16 machines had a p99 of 2.1 s, and 1,350 on 64 had refusals. The 16 did worse than [other machines once did](learners.md), with
87 ms at 300. Their busiest had no time left at 450, so the door was not what held them back, but we do not know whether the product or the machines were slower.

**2,000,000 keys** on 64 machines take 304 ms at the median, and 538 beside 20,000 writes a second. All machines together send 56 MB for a join, and the busiest 9 MB on average. The first ten joins after the load took about 9 s each,
and in that minute the busiest sent 3 GB, which we take to be the text of keys.

**The calls of 256 machines,** on 45 that held all of `standard`, were more than those could carry. They answered 96 to 240 joins a second, more as they warmed, and the busiest answered 2 to 5 probes a second where it had been 200 to 320.

## What is not solved

- **256 and 1,000 machines have not been run with these changes.** The last run suggests that 256 would not collapse, and does not show that they would carry the load. Writes to many small groups, relays and the compiler took more of each core than scans did.
- **In that run the rate fell to 138 after the assembler was killed,** and 8,000 queries were refused while the client worked off its backlog. We did not find why.
- **A node is cold for minutes.** The compiler takes 10 to 20% of its core, and a cold cluster refuses joins for 20 s. One that returns gets a [slow start](cold-nodes.md#a-small-node-that-returns), which has only been simulated.
- **An idle node's process still takes about 7% of its core,** against an aim of 5. With two nodes dead, each other one answers 16 pings a second and not 4.
- **A split under a flood of writes can be put off for minutes** on one core. The default layout now avoids that for `standard`, but not for an index that outgrows its first groups.

## Tried or weighed, and not kept

| | |
| --- | --- |
| Only the quick compiler | It loaded the data in 115 s against 174, and collapsed from cold just the same. Warm, 100 joins a second took 54% of a machine against 41%. |
| A higher priority for the compiler than for all other threads | 123 s to load, and the same collapse. The compiler got 10% of the core against 8%. |
| Probing a suspect small node once a second, not ten times | It halved the probes on a saturated set, and 64 machines collapsed from cold as before, to 60 joins a second. |
| One message for the appends and heartbeats of groups that two nodes share | Not built. Among 1,000 nodes two hardly ever share more than one group with the same leader. Among 256 it would save about 15 calls a second, and a slow group could hold up another's heartbeat. |
| Merges, checkpoints and the compiler at nice 19 | p99 went from 152 to 115 ms within one run, but the nodes were still warming, and it was 114 and 143 later. Not built. |
| Hedging after 16 ms at most, on twice the budget | 114 ms against 115 and 143 in the half minutes before and after. That is within the noise. |
| Moving leads or groups off a saturated set | Not built. No set stayed saturated once the sides of a join had sets of their own. |
| One message for several queries' scans | Not built. A worker's scans come from dozens of relays, so few would meet. |

**Wrong guess: the compiler was starved, and that was all of the collapse.** Much of it was the write path and the calls that only watched other calls. The compiler takes 10 to 20% of the core for some minutes, so a load must still rise over that time.
