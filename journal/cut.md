# The cut

## The problem

A join reads two indices, and writes go on between the two reads. Lower a supplier's rating, wait for the
acknowledgement, then add an order for it: a join on `rating >= 4` must never show that order. Shards exchange no
messages, so every vector of sequence numbers is consistent in Chandy and Lamport's sense. Nearly all of them are
torn anyway, because cause runs through the clients. OpenSearch with a two-step join showed about half of such traps.

What is needed is one real instant *t* at which, for every shard, `revealed(t) <= number <= committed(t)`. A write in
the cut was then sent before *t*, and anything revealed before it was sent is in the cut too.

## The options

The figures in this table come from a statistical model made before the code: 552 shards, 20,000 writes/s, no
failovers, 500 cuts each.

| way to choose the numbers | torn | verdict |
| --- | --- | --- |
| each shard's newest reader | 100% | kept as a planted bug |
| ask all shards at once | 100% | a write lands every 50 µs, so no poll is simultaneous |
| poll twice, accept an unchanged vector | not modelled | the vector is never unchanged |
| one wall-clock timestamp, clocks within 0.1 ms / 2 ms | 0% / 100% | right only while the clocks are, and it cannot tell |
| hybrid logical clocks | not modelled | order only what passes a token; independent clients pass none |
| commit wait, as in Spanner | not modelled | needs a trusted bound on clock error |
| a sequencer, or acknowledging after the cut as Scalog does | not modelled | one slow shard stalls every writer |
| **a bracketed instant with a short hold** | 0 of 500 | chosen |

The chosen way is commit wait turned around. Nobody promises a bound on the clocks. The assembler measures, after the
fact, what each node's clock read at *t*, and the leader checks that it revealed nothing inside that bracket which it
committed after its start. A hold that was too short costs a round and never an answer.

## What the code adds to that idea

**Rounds overlap.** A round starts every 100 ms, is asked 200 ms later, and may take 4 s. With one round at a time, a
slow leader would set the rate of cuts as well as their age. Simulated, with one node's messages delayed:

| delay | oldest cut, slow shard leader | oldest cut, slow assembler |
| --- | --- | --- |
| none | under 400 ms | under 400 ms |
| 30 ms | 450 ms | 620 ms |
| 200 ms | 1,850 ms | 1,950 ms |
| 600 ms | 3,850 ms | 4,451 ms |

Those ages are from before a node that is slow by 80 ms or more [lost its leads](slow-nodes.md), and before the hold had a cap.

**The hold grows a step at a time.** The first version set it to twice the last bracket's width. One garbage
collection that covers all the probes after an instant would then have held every write for 200 ms over the next
seconds. Now it doubles only on a refusal, and shrinks by a quarter on each answer. This was reasoned, not measured.

**Numbers are raised to the last cut's.** A later instant with a wider bracket can have an earlier `early`, and so a
lower number. The larger of the two is valid for the later instant. The last numbers are in the metadata log, so the
next assembler has them.

**A cut waits 3 s before it leaves an index out.** A connection's cuts only advance. If cuts without `orders` came out
during every election, a connection that read only `suppliers` would then be unable to join them to `orders` until
the election ended. The price is that `latest` on a healthy index waits up to 3 s, once, when another index loses a shard.

**A node dates a cut with no assumption about clocks.** The publication carries the last reading of the receiver's own
clock that reached the assembler before the instant. `age_ms` counts from there, so it errs high by up to one probe
interval, and `latest` merely compares two readings of one clock.

**Only old cuts are leased.** A lease on 1,656 copies for each of 300 queries a second would cost more than the
queries. Each node keeps the cuts of the last 20 s unasked. A coordinator that holds a cut older than 3 s tells every node once a
second, and the lease lapses 20 s after it stops, [unless either is out of touch](bugs/45-held-cut-lost.md).

## How we know

`CutSimulationTest` runs the real timelines, assembler and boards over a model log, for 2,000 seeds of crashes, pauses,
one-way and two-way partitions, loss, delay, forced elections, and clocks that drift, stall and jump. It judges each
cut against true time. No seed fails. Of 100 seeds, this many catch each planted bug:

| planted bug | first version | now | now, through relays |
| --- | --- | --- | --- |
| the leader does not check what it revealed | 27 | 24 | 39 |
| the leader does not confirm that it leads | 87 | 58 | 57 |
| each shard's newest reader | 100 | 100 | 100 |
| a new assembler ignores the last one's cuts | 93 | 98 | 94 |

For a while the second was caught by only 2 to 5 seeds, and the test, which asked for one, did not say so. The ledger's later check
for lost writes takes a deposed leader's old numbers for a loss and stops the index's cuts, and a run that ended stuck reported only that,
without judging its cuts. Of the 100 flat runs, 53 were torn and stuck, 5 torn, 31 stuck but not torn, and 11 clean. So the test would still have
failed on the bug, but under another name. Now every run is judged, and each count has a floor. A further story hides the new leader
from all but its voter, so that only the deposed one is heard. It tears all 100 seeds without the check, flat and through relays, and none with it.

## What it rests on

Between the probes on either side of an instant, at most a few seconds apart, two clocks do not part by more than 200
parts in a million and then come together again. The simulation plants one clock fault a run, so it does not test two
that cancel, which [can tear a cut](bugs/k16-clock-faults-that-cancel.md). A clock that stalls makes `age_ms` too small by the length of the stall, though on Linux [not when the machine is suspended](bugs/15b-suspended-machine.md).

## `refresh=wait_for` on other nodes

A writer used to wait for one cut more than its own node needed, and assume that the others had the first by then. On an overloaded machine the
fault check found a node two cuts behind, and two queries there missed a write that had been waited for. The writer's node now asks the others
(`Arrivals`), once for each cut that anyone waits on. That is a message to every node, which a cluster of hundreds will feel if many nodes have such writers.
