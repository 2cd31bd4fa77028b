# The fault check

## The problem

Each layer had its own simulation or property test, written by its author. Nothing held the assembled system against the
promises as a client sees them. The check was written from the public interface, before its author had read the nodes'
code. [docs/promises.md](../docs/promises.md) says what it does and lists the runs.

## Choices

**No search for a linearization.** Cutline tells a client each write's shard and number and each answer's cut, so the order
is given and only has to be consistent with real time. "Never torn" is then one comparison for each cut: the last write to
be sent that it holds, against the first to be revealed that it leaves out. That is cheap enough to apply to all 12 million
writes of a run and not only to planted chains. A general checker was not tried.

**One writer for each document, who leaves it after an unknown outcome.** The history is then complete, so every probe
answer has exactly one right value. The price is that two clients never race on one document.

**Clients that stay with their node.** The benchmark's clients move away from a node that is down, as a load balancer would.
A stale voice is heard only by those who stay.

**A relay and not a packet filter.** The kernel at hand had no `netem`, and a filter needs root. Each node gets a hosts file of
its own, which sends each pair's traffic through its own loopback address. The relay turned out harsher than a real one-way
partition: there TCP's acknowledgements are lost too, so the deaf node soon falls silent. Through the relay it goes on
talking, and that found the third and fourth faults below, which the one-way partition on real machines did not show.

**Loops beside DuckDB.** At 211 CPU-ms an answer, DuckDB replayed 1 to 3% of the joins of a run at full load. Integer keys, or
one table for each cut, would still scan millions of rows for each answer, and were not built. `Loops` instead keeps every version
on the heap, filed under its domain, and has a handwritten loop for each of the nine queries. On 8 cores, after 7 million writes,
DuckDB replayed 896 joins in 30 s, and the loops all 106,200 in 88 s, loading included: at most 7 CPU-ms each. The price is that
they do not run the SQL, and know only this workload. So DuckDB goes first, `LoopsTest` holds the two against each other, and an
answer that either rejects is wrong.

**New clients and faults only when asked for.** Adding a fault to the shuffle, or a client to every run, would have changed what
the recorded seeds mean. For the same reason the probes turn the cache off unless `--cache` is given: they repeat four queries,
and would otherwise have stopped testing scans.

## What it found

At first `check` saw no wrong answer and no lost write. It saw four ways to be late, and a unit test run beside it lost writes.
Findings 6 to 8 came when the gaps in its own list were closed, and 9 to 13 when it was repeated by someone new, after relays, the tree for
scans and security had been added.

**1. Handing leaders back starved the cuts** (promise 4, seed 1: p99 of 1,562 ms on a green cluster, on a busy machine). After a
restart each node handed back one group a second, to spare the writes. But a cut needs every group at one instant, and a
hand-over voids the instants for some 200 ms before it and 300 ms after. Several nodes in turn leave few. Now all
hand-overs fall on multiples of 5 s by the wall clock (938ac82). On six real machines the oldest cut while healthy went from
1,564 ms to 820 ms, in runs with different faults; the p99 was within the promise in both, 396 ms and 503 ms.

**2. A leader with a full disk kept the lead** (promise 6, seed 3). It refused its groups' writes for the whole 8 s although
two copies had space, and then its copies failed one by one, each with an election: cuts aged 7 s. Refusing is what was
specified, and promise 6 does not name full disks, so the check could have been called too strict. Handing over was as
little work (1fb26ed). Writes then stalled for 58 and 211 ms, and cuts aged 0.8 s.

**3. A deaf leader put off its own replacement** (promise 6, seeds 2, 21 and 22, three times of three: cuts aged 5.2 to 5.8 s).
It could send but not receive, so it pinged its followers for the 1.8 s that it takes to resign, and only then did their
timers start. It now stops pinging a follower after 600 ms without an answer (5365ecc).

**4. And then it put it off again.** We took 3 for the whole cause. Of six more deaf spells one still aged the cuts 5,044 ms.
Ratis restarts a follower's election timer whenever it grants a vote, a pre-vote too, as its bytecode shows. So the deposed
leader, standing for election, could hold back the two that were able to win. A copy now hears from a peer before it asks it
for a pre-vote (1542da5). That adds a round trip to each election, which by our reckoning halves the round trip at which a
group can still elect, to about half a second. With the same seed and faults, the oldest cut was then 3,332 ms.

**5. An index made just after the cluster formed had one copy** (promise 5). `FormingTest` failed once on a busy machine, with
groups of "1 of 3 copies" whose only disk it had wiped. The metadata lists the founders one by one, and is green with the
first. An index created in between was placed on that node alone, and acknowledged writes. The launcher waits for all nodes,
which is why `check` never met it. Creating an index now waits until the founders are listed (97007f2). The cause was read from the
failure's message and the code, and there is no test that forces the race. It remains true that an index created while
fewer than three nodes are up starts with fewer copies, and is yellow.

**6. A file that was damaged under a running node gave wrong answers** (promise 1, seed 61). Of 63 reads of a whole index,
12 were wrong. The six that the report showed were of the orders, with the right number of rows. No join was wrong, and none of 16,488
sources. We take it that the joins' columns were on the heap before the damage, so the usual load would not have shown it. Six flipped
bytes, as in `corrupt-file`, seemed too few to be read, so this fault flips one in every file and then asks for every field.
[rotting-files.md](rotting-files.md) has the fix (9af5c68), after which the same seed was clean.

**7. An index made while a disk was full never got a leader** (seed 62). The full node's copy won the roll call, and Ratis's
election thread then died storing the term. Nothing noticed, and the group was still without a leader three minutes after the
space came back. Such a copy now fails and is reopened (9af5c68). It took the `schema` clients to show it: an old group
needs no roll call for one full disk.

**8. An answer older than `max_staleness`** (31.4 and 31.7 s with seed 66, and 30.2 s with seed 62). Since 86851cc a node that is out of touch waits 2 s for a
fresher cut. The limit was tested as of the query's arrival, and `age_ms` was taken after the wait. It is now tested when the cut is given out (2c8d44b),
and three runs of seed 66 since then were clean.

**9. Hand-overs went on during a failure** (promise 6, seed 84: a cut of 5,329 ms). A node was killed while copies were moving to a new one.
The elections took their usual 3 s, but leaders that were to leave their groups kept handing over, outside the rounds of finding 1. One such group had
four voters, the dead node among them, and its hand-over timed out after 1.4 s. Now a leader hands over only if its voters answer, and no node has
gone down in the last 5 s (737fd08). Three runs then gave 2.7 to 3.2 s. That is weak evidence, since three other seeds gave 3.0 to 3.5 s without the fix.

**10. A stopping node got its groups back** (seed 81, no promise broken). At SIGTERM it handed over in 0.2 s, and then lived on to its limit
of 15 s. We first took that for a hang. Thread dumps showed its last checkpoint, of 285 shards one after another. Meanwhile it looked caught up, so its peers
returned all six groups, and it ended as their leader: writes stalled 1.9 s, as for a kill. A stopping copy now says so (737fd08), and with seed 95 they stalled 0.4 s.

**11. `refresh=wait_for` only assumed that other nodes had the cut** (seed 83, 2 answers of 3,484, for one write). It waited for one more cut on its own node. On a
machine with a load of 25 to 60 on 8 cores, another node was further behind. It now asks every node, and gives each 1.5 s (8cba887). The same seed
was then clean, but the better evidence is a test in `CutServiceTest` that fails with the old line put back.

**12. A deleted index is read under its successor's name** (seed 94, once in 141; not fixed). A transaction read an index that was created after it
began, where 40001 was due. A cut names indices by UUID, so the node must have taken the name for the earlier, deleted index. The record had no time
for it, but the logs show that node cut off from the metadata's leader around then, and learning of deletions 4 to 8 s late. By hand: pause a node, delete and create the
index through another, send the paused one `count(*)`, and resume it. In 7 tries of 8 it counted the old index's row, at a cut 3.1 s old. Asking the
metadata before every query would rule that out, at the price of a round trip, and of all queries while the metadata has no leader. Twenty more broken links (seed 97) did not bring it back. The check's rule was left as it is, so a run with `--beside schema` can fail on this.

**13. Repeated queries waited seconds for a silent owner** (seeds 81 and 95 on six machines at full load, no promise broken). Each of seven silences made the slowest join on a
sound node take 1.3 to 3.9 s. The record does not say which joins had the cache on, and a further client that we started after the cold start saw at most 0.35 s as a node fell silent. With the
cache off (seed 98) the slowest took 0.5 to 1.5 s, and the two over 0.5 s were sent as the silence ended. [reuse-across-cuts.md](reuse-across-cuts.md) has the cause. After the fix (48f5ef8),
three silences in one shorter run of seed 95 gave 587, 372 and 468 ms.

**14. A lossy leader was replaced late** (promise 6, seed 512 on six machines: a cut of 5,512 ms; since fixed in 8923784). One node lost 40% of what it sent. The metadata listed it as down after 4.3 s, and as up again
after 5.4 s, and its followers took its seven groups after 5.8 s. Our guess, from the logs and the code alone, is that it fell between two rules. An election needs a whole timeout of
silence, and `Takeover` needs a leader that has been heard within four heartbeats. A connection that backs off is heard rarely, and in bursts. With seed 412 the same fault gave 2,989 ms, and none of that code had changed in between.

**15. A flood of writes is served near the limit** (promise 9, seed 230 on 00d821c: 276 bulks/s of 450; not fixed). Four other runs gave 295 of 371, 310 of 434, 300 of 348 and 273 of 295. So the rate in the flood
hardly moves, and the verdict turns on the capacity, which is measured for 6 s and also sets the flood's size. The last two, on 60c5446, passed because theirs was lower, and we did not find why it was. Our guess is that sending and refusing 1,500 bulks a second takes the missing CPU.

**16. Cold nodes refused their usual load** (promise 6, seed 302: 97 queries, on six strained nodes with 8 cores between them; and seed 223, after outages). Queries now begin late until the backlog of a cold start or of an outage
is gone (95317f8). Both seeds have passed twice since, but 223 had also passed once just before that.

**17. They still do** (promise 6, seeds 601, 613 to 617, 700, 712, 713, 715 and 716; not fixed). Admission excuses a backlog only up to a bound, and these passed it. In the strained runs about 50 joins were queued before the first fault.
We took seed 615 for a regression, since f5f98ea passed it on the same machine and recovered from the first `kill` in 36 s, not 67. But that `kill` alone, dealt three more times with keys as numbers off, on `auto` and at random, refused nothing. Its slowest join took
6.0, 7.2 and 10.7 s, against 5.5 and 6.8 s on f5f98ea. So these runs are at the machine's limit, and dropping dictionaries at random adds to the load. Whether the code has also become slower when cold, we have not shown. With seed 712, on six machines,
each node's warm-up ended at its limit of 20 s, after 350 to 660 queries. The same faults refused nothing in four earlier runs.

**18. A split waits for the metadata's next leader** (promise 6, seeds 613 and 713: cuts of 5,590 and 5,477 ms; [fixed](splitting-groups.md#cuts-during-a-split)). With seed 613 that leader went deaf about 0.1 s after the seals. Its groups had new leaders after 1.2 s, but the metadata only after 2.3 s.
The last split was proposed 0.4 s later, and cuts came back about 2.3 s after that. One node deleted the parents a second after the other, because its search for the new leader had come back to the silent one.

**19. Splits age the cuts of a healthy cluster** (promise 4, seeds 614, 617 and 714; [fixed](splitting-groups.md#cuts-during-a-split)). That was by design, but the promise makes no exception. At full load (617), groups of 80 shards took 1.1 to 2.0 s from the seal until the split was proposed.
The worst, a cut of 4.7 s, came while a node that had just returned was also losing its leads.

**20. The flood of writes seemed to have lost capacity** (seeds 230 and 709: about 160 bulks/s, where earlier commits gave 295 to 450). It was the machines. Our guess had been a split during the measurement, but on three nodes an index starts with all the
groups that `auto` allows, and no log shows one. We ran `write-flood` alone with seed 709 on two machines of 8 cores of the same type. The figures are the capacity, then the rate in the flood, in bulks a second, and the oldest cut.

| nodes | first machine | second machine |
| --- | --- | --- |
| f5f98ea, which has the code of the earlier runs | 135, 163, 2.2 s | 172, 214, 1.8 s, under a profiler |
| 48d38fe | 156, 173, 4.1 s; and 147, 204, 3.5 s under a profiler | 234, 232, 3.4 s |

So the old code is no faster on the same machine, and the two profiles are alike. The capacity is measured in the first seconds of a new kind of load, while compilers take 15 to 30% of the CPU, which is why the flood is then served faster than it.

**21. In a flood of writes, followers take the lead from a sound node** (no promise broken; [the rule has since been changed](cold-nodes.md#old-cuts), and not tried in such a flood). That happened in all three of those runs on 48d38fe and in neither on f5f98ea, and the oldest cut was 3.4 to 4.1 s against about 2. Our first guess was a new leader with
a backlog to apply. But with a rule that kept such followers from standing, the takeovers went on in two runs of two (cuts of 2.8 and 2.7 s), so we dropped it. The log of the first showed that it is the pings that condemn the leader. The likely cause is two changes that meet: two stalls
of 140 ms now count as lost packets (6084948), and the [floor under the young generation](crowded-nodes.md) makes collections longer. In the profiled runs 43 pauses were over 100 ms, against 1. They were on different machines, and we did not undo either change to make sure.

## What it missed

An outside check of c8af770 found lost writes and outages that this one had passed over in dozens of runs. There were five reasons.

- **Faults were shorter than `max_staleness`,** and delays far below any timeout. A node 1.1 to 1.3 s late stops all cuts, and one 2 s late does not,
  so no single delay would do, and there is now a sweep.
- **`broken-link` was excused,** as a fault of two nodes. Promise 6 now covers a node that is cut off from some of its peers. Either end
  can be called that node, so the check excuses only one, and `assembler-link` is dealt once for each.
- **Each HTTP request counted as a connection of its own,** so promise 3 could not fail there.
- **The judge expected the bug.** It dropped the NULLs from rows before comparing them, and no document had a field before it was mapped.
- **Promise 8 was judged by status and not by time,** and no statement was hungry for memory.

[docs/promises.md](promise-runs.md#the-longer-faults) shows each new fault failing on those nodes. This time the new faults joined the usual
shuffle, since a check that passes by default on nodes known to be wrong is worth less than old seeds. A seed from before no longer deals the same order.

The relay's old delay holds up one read after another, so that bytes wait between once and twice as long. That is too vague for a window of
0.2 s, and `slow` has a queue that delays each byte exactly. Its loss was a single wait of 200 ms, where TCP loses the retransmission too and backs off. It now does that, also for `loss`.

Two faults were too mild at first (seed 103). `stutter` sent its two signals by two commands, which let the node run for longer than the 20 ms
that were meant, and stopped it for 0.9 s. It now uses one command, and 1.3 s. `narrow` did no harm at 1,000 and 2,000 writes/s, and needs a higher `--write-rate`.

The slack for timed writes, 25 ms at the median and 100 ms at p90, was chosen before any run, as well under the 400 ms of delay. The promise gives no number.

## Promise 9

The check runs on its nodes' machine, of any size, so a flood can have no fixed rate, and its client must be cheap. Harborline's joins take a few milliseconds on `small`, so
four times their capacity would have needed thousands of connections, and measured the client. The flood's join has 8 million pairs and one row for an answer, and 8 cores
serve about 22 a second. That also makes Harborline's joins the light ones, which the promise puts first. A flood of new documents would have outgrown heaps of 1 GB,
and one of rewrites leaves no trace of what was refused. So a bulk is 500 rewrites between two new documents. Neither alternative was built.

`stalled-clients` at first passed on nodes that were known to be at fault (seed 213). Harborline's joins need too little memory to miss any. With
one query that needs much, 58 of its 58 runs were refused (seed 215). That run also showed that only 11 of the 225 cursors had been let in, since the sorting ones took all
the memory first. They now come last. `wipe-in-flood` has never failed: the old nodes answered no query in time, and recovered all the same.

## Changes to fault tests, read by someone who did not make them

These are the changes from c8af770 to 7789aef.

| change | verdict |
| --- | --- |
| `loss` backs off exponentially | Stricter. The first wait is as likely and as long as before, and more may follow. |
| The HTTP probe keeps its connection | Stricter. Its client may reconnect unseen, which could raise a false alarm and cannot hide a step back. |
| `broken-link` excuses one end | Stricter. It excused every node. |
| `stutter`, and the other long faults | New. |
| Fields that are mapped late, in `--beside schema` | Stricter. NULLs are now compared. |
| `Rig`, `Storm`, `Roles`, `Dataset`, `Schedule` | The same. The draws are from the same lists in the same order, and the streams keep their numbers. `Rig` founds a cluster only at its first start, so a wiped node gets no help. |
| `FaultCheckTest` and `CausalChainTest` plant by an agent | The same. They demand a violation, so an agent that did nothing would fail them. All eleven bugs were caught again (seed 214). |
| `ExchangeTest` | The same faults, seeds and bounds. Its planted bug is the same expression, now in the simulated worker. |
| `CutWorld` | The same assertions. Followers in it now replace a lagging leader, by the real rule over a model of the election, so the real election is left to `TakeoverTest`. |
| `CutServiceTest` isolates n1, where it blocked one link | As strict. Cuts now go round one link, so n1 would no longer be cut off. `SlowNodeTest` has that link. A third story still blocks one link, and still fails when the wait for every node is taken out. |
| `RecoveryTest`, `AdminTest` | The same. `checkpointNow` no longer waits, so they wait for it. |
| The shard's `Model`, `Draws` and property tests | Stricter. More kinds of bad value, five times as often, and changes between two readers are compared too. The model expects other values in fields that are mapped late, as the interface now says. |
| `TakeoverTest` has an election timeout of 3 s, from 0.5 | Stricter in two stories, where no ordinary election can now do the takeover's work. **Weaker in the third,** which watches for 3 s that a slow follower causes no election: none could have come in that time. It has 0.5 s again. |

One new short run was weak as first written. With faults of 3 s, the absent node was back before the deletion was done, and the nodes of c8af770 passed both `recreate`
faults. The node now stays away until the index has been made again, for up to 20 s, and those nodes fail.

These are the changes from 7789aef to 00d821c. They were judged by reading, unless a run is named.

| change | verdict |
| --- | --- |
| `ResendSimulationTest` shares entries | As strict. The old stories keep their one shard, their faults, their seeds and their assertions. The new ones demand that some entry was in fact shared. In those, only the lone client's writes are read back, and only the first shard gets ahead of its checkpoint. |
| `PlacementPlannerTest` has learners | As strict. A group may now lose a voter, but only one at a time, and only down to what its index asks for. In the old histories that number never changes, so such a plan still fails. The limit on arrivals counts learners too. |
| `ModelRaft`, `RecoveryStory`, `MovingStory` | The same without learners: no draw is added, so a seed tells the same story. A disk may be lost only while a *voter* keeps what is committed, which in the old stories is every node. Two new planted bugs must be caught. `feedLearners` is a model of `LearnerFeed`, so the real one is left to `LearnerTest`, `LearnersTest` and `change-replicas`. |
| `SimulatedScans` | Stricter. A worker now refuses a shard that it does not hold. Queues and overload are off unless a story asks. |
| `ViewTest`'s build that is given up | As strict. It no longer sees the reason, since no asker waits for a build. So we took the deadline out of `ViewEntry`, and it failed. It now also demands that the memory is first taken and then given back. |
| `ConcurrencyLimiterTest` is `AdmissionTest` | Stricter. Both stories are there, the second with 500 queries in place of 100. |
| `CoresTest` is in `RunQueueTest` | As strict. The same story, without threads. `CpuSchedulerTest` has the threads. |
| `CrowdingTest`, `EngineTest` | The same assertions, less the one on `max_queued_queries`, a setting that is gone. The stalled reader no longer holds a node's only place, so that story rests on a gauge, and on `AdmissionTest`. |
| The `recreate` faults last longer | Stricter. The absence is never shorter than it was, and what is judged is the same. If making the index again takes over 20 s and longer than the fault, the node is back first, and nothing says that the fault showed little. |
| `TimingRules.percentile` gives 0 for no samples | **Weaker.** It used to throw. A spell in which no join or bulk was sent kept promise 9, and one with no timed write kept promise 8. The clients' loops are open, so that takes a rate near 0, or a client that has died. Such a spell is now a violation: two doctored records passed before, and fail now. |

## What was wrong with the check

- When a cluster did not recover, the record was judged while writes were still under way. With seed 62 a `GET` and a query had
  seen a write in the last 0.1 s that the record lacked, which showed as three violations. The clients now finish first.
- `rotting-files` at first damaged both copies of the node's name. The node then refuses to start and says what to do, which is right.
- `add-node` failed twice for the check's own reasons: it gave the new node no transport port, and then a port that the
  system also handed to outgoing connections (there from 16,384, so `--base-port` was needed).
- A `storm` waited for green before it undid its drain. An index that the `schema` clients make meanwhile on three nodes has two
  copies, rightly, so green never came. That wait now excuses this one problem of these indices; the wait after the drain is undone excuses none.
- With `--http`, the log of faults was read before the wait for recovery, through which the clients go on. With seed 91 a power loss that
  lasted until 321 s was thus closed at 290 s, and ages of 4 s at 294 s broke promise 4. The log is now read after the wait (fa7d0c9).
- Harborline's SQL clients have no timeout. After a real power loss, three waited on connections that nobody would ever reset, and the run did not end
  until they were reset by hand. That is not fixed.
- Eighteen nodes, each with its own probes, are far too many for 8 cores, and six strained ones are too many. The eighteen moved to six machines.
- Five of the eight promises had no planted bug, only doctored records, which test the judge and not the clients.
- The planted `trust-any-disk` broke ten promises on a busy machine, but not promise 7, for which it was planted: the two
  doubtful nodes were left alone for 3 s, and had not elected a leader yet. The spell now grows with the time that they take
  to start, and every later `GET` counts too (9214247).
- The planted `no-failover` did no harm with seed 411, so there was nothing to catch. Scans now share their view of a peer's health with writes and cuts, which
  usually find a dead node first. With seeds 413 to 415 it failed one query each. It now also ignores that health, and with the same options
  seeds 411, 413 and 414 fail 76, 71 and 60.
- `add-node` met a taken port again with seed 406, on a machine that hands out ports from 16,384. The check now asks Linux for that range, and keeps out of it.
- The client for external versions at first left a document after an unclear answer, as the probes do. So an outage made it forget all that it knew, and it passed nodes that had lost their logs (seed 622). It now sends
  a write until the answer is clear, and on such nodes it finds 47 violations (seed 721).
- `old-disk` and `stale-wiped-down` wait for a probe's write on every shard, which with `--probe-shards 36` takes minutes.
- `write-past-seal` at first applied writes after the seal. They were lost, or stopped the split for good, or reached the children in the shards that those inherit, so it did not always break the promise that it was planted for. It now acknowledges
  them and applies them nowhere. The check and its options are the same.
- A fault that is aimed at any node may hit one that has not got its leaders back from the last. Such a fault shows a stall of
  20 to 50 ms, and proves little.
- No key set came near the term cap, so batches, shares and spilling never met a fault. `--term-cap 3` with low thresholds
  reaches them on `small`: `EXPLAIN ANALYZE` showed three shares, 8 to 13 batches in each, and filters, and a three-way join spilled 10 MB.
- A helper of the Raft tests, `TestGroup.writeAndTruncate`, once threw on a busy machine. It let the leader truncate before a slow
  copy had caught up, which then got a snapshot and had no log file to look at. Cutting a copy off for 5 s reproduced that. Now
  all copies catch up before any truncates, and the assertion is the same.

The checker's own last two changes (efeab1f and 60c5446) were read by someone else. The first only adds ways to fail. The second makes a planted bug worse, and
touches no rule, limit or seed.

## Not explained

With seed 2, on a machine whose load was three times its cores, `empty-disk` and `old-disk` aged the cuts 5.8 and 7.4 s, and
the logs show hand-overs timing out. On quiet machines the same faults gave at most 3.2 s, but that was after the first fix.
We take it for overload, and have not shown it.

In strained runs (seeds 31, 32, 44 and 52), each fault that silences a node made the slowest join on another node take 4.9 to 7.1 s.
Our guess was that a share on a silent node is waited for. Shares are now hedged, and on 2c8d44b such faults gave 0.5 s. One `partition` of five
nodes without strain (seed 45) gave 3.9 s, and cuts aged 4.6 s.
