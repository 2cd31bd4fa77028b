# The tail

The target is p99 at 300 joins a second beside 20,000 writes a second, and at most three times that while a node fails and
returns. Figures are from `standard` on the reference set-up, on a machine that ran nothing else.

## What the baseline showed

Losing a node was not the problem. In [the baseline](baseline.md), the ten seconds after a kill had a p99 of 44 and 53 ms in
the two runs that were warm by then, no worse than before it: five nodes have the CPU to spare, and a closed socket is
noticed at once. The tail had three other sources.

1. **A cold cluster is overloaded, and stays so.** For 20 to 40 s after the first join all 24 cores were busy and p99 was in
   seconds. C2 alone used 555 CPU-seconds in a run of two minutes.
2. **The collector.** Nodes were paused for 7 to 13% of each run, load included, and 27 to 49% of pauses were over 50 ms. Recent
   writes live for tens of seconds, so they were copied again and again, then promoted, and the old generation filled with
   dead ones before G1 saw any reason to mark.
3. **A returning node takes clients at once.** The slowest light query, 1 to 3 s, came after the restart.

## Collectors and compilers

One run each, with no warm-up ([all figures](../results/jvm-flags.txt)), so only the large differences mean anything.

| | p99 under 150 ms from | last ten seconds: p99, cores | C2, CPU s |
| --- | --- | --- | --- |
| G1, as it was | 30 s | 50 ms, 10.4 | 555 |
| G1, early marking, 4 compiler threads | never | 10 s, 22.9 | 438 |
| the same with less inlining | 30 s | 57 ms, 13.0 | 235 |
| ZGC, 4 compiler threads, less inlining | 40 s | 39 ms, 14.1 | 232 |
| Shenandoah, less inlining | never | 16 s, 22.6 | 347 |
| generational Shenandoah | did not finish | | |

**Wrong guess: 72 compiler threads on 24 cores crowd out the queries, so have fewer.** With fewer, the cluster never
recovered. I now read it the other way round. A backlog put hundreds of scan threads on the cores, the compiler got a
thread's share like any other, and so the code stayed slow and the backlog stayed. A concurrent collector is starved in the
same way: ZGC logged 19,000 allocation stalls.

**Wrong guess: a collector without pauses would settle it.** ZGC did have the best p99 once warm. But it took longest to get
there, used more CPU, and fails worst when the cluster is already in trouble. G1 stays. ZGC deserves another try now that
less is allocated.

What went in (72342d5):

- **A bound on running scans.** A request's first 50 ms needs one of `cutline.cores` turns, in order of arrival, and no scan
  takes helper threads while others wait. A local cluster gives each node twice its share of the machine, where each used to
  assume it had all of it.
- **Less inlining**, which halved C2's work. What it costs compiled code was not measured apart.
- **Promotion after one collection, and early marking**, which with less inlining cut the time in pauses from 25 to 10 s. That was
  measured with marking at 20% of the heap, a goal of 25 ms and 4 threads. The 30%, 15 ms and 8 threads that went in are
  judgement: more is live now, and a node's neighbours rarely collect when it does.

## A returning node rehearses

Planning three made-up queries at start-up loaded the planner, and nothing else. Warming the rest on made-up data would cost
every start, in tests and on laptops too, and would compile for the wrong queries. So each node keeps its last 64 queries for
ten seconds. A node that starts asks the seeds for them, runs them for at most 8 s, and only then opens its client ports
(5cbd4b4). In a new or idle cluster it gets none, and opens at once. It serves writes and other nodes' scans meanwhile.

On a machine loaded five times over, the 8 s twice passed before the first query was answered. The node then opens cold, as it
did before.

## Before and after

5c7370e is the commit before these changes, and b1e5c13 has them. They ran alternately, with `--warmup 25 --duration 47 --fault
kill --fault-at 10 --fault-seconds 12` ([timelines](../results/failover.txt)). The machine's host was busy this time: *held
back* is the CPU time that it denied the run. Times are in ms. No query failed. Answers were checked in the last run only: 111, all right.

| seed | | held back, s | p99 before | around the kill | around the return | slowest light, return | oldest cut | write stall | saved | cores | pauses, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | old | 55 | 40 | 74 | 71 | 840 | 2,929 | 2,377 | 99.96% | 13.5 | 15.7 |
| 1 | new | 185 | 41 | **665** | **664** | **1,215** | 2,414 | 1,910 | 99.96% | 14.2 | 7.1 |
| 2 | old | 234 | 7,188 | 4,653 | 439 | 3,649 | 5,062 | 3,520 | 99.65% | 20.4 | 32.8 |
| 2 | new | 143 | 80 | 55 | 48 | 89 | 2,496 | 1,975 | 99.91% | 13.3 | 4.4 |
| 3 | old | 125 | 158 | 123 | 147 | 1,952 | 2,212 | 1,598 | 99.92% | 17.7 | 9.5 |
| 3 | new | 63 | 35 | 40 | 40 | 101 | 2,816 | 2,195 | 99.92% | 12.1 | 2.7 |

Pauses fell and peak memory stayed under 4 GB in all three pairs. Two new runs meet every target, and the first misses two. In
it the generator itself was late (p99 11 ms, against 4 and 5) and the nodes got only 12 to 14 of their 24 cores, which points at the
host, but that is not shown. In every pair the run with more held back was the worse one, so these runs alone do not prove the
gain in p99. The changes were not measured apart.

Other faults, for 10 s at the assembler, one run each of b1e5c13, answers not checked:

| | p99 before | around the fault | around the return | slowest light | oldest cut | write stall | saved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pause | 33 | 45 | 45 | **2,903** | 2,795 | 2,249 | 100% |
| slow | 33 | 60 | 58 | 181 | 1,500 | 563 | 100% |

## After a pause or a partition

The benchmark now lists every request (`--samples`) and takes several faults in turn. On 6be2ca6, p99 was within the target
through every fault ([all figures](../results/failover-faults.txt)). What was wrong lay on the victim, once it was back.

**The queries that it held failed:** 80 of 81 after a pause of 10 s, on six virtual machines. They had a cut that the shards
had since dropped, and the paused node could not lease it.

**New queries on it took up to 3.2 s.** They came over three seconds, and all ended together, 4 s after the waking. That is
how long a scan keeps trying copies that refuse. So we read it as the doomed queries holding the node's places meanwhile.

**It served cuts 10.5 and 11.0 s old**, after a pause and after a partition: the last that it had heard of.

Three changes (86851cc):

- A scan fails at once if every copy has dropped its cut, since none will get it back.
- A query that has given no row then starts once more, at a newer cut. Not so in `REPEATABLE READ`.
- A node whose newest cut is over 4.5 s old holds queries for up to 2 s, unless the assembler has said that a group of theirs is
  lost. The limit has to be above what an election costs, or every failover would stop all queries.

| virtual machines | 6be2ca6 | after |
| --- | --- | --- |
| failed, of those that the paused node held | 80 of 81 | 0 of 83, 91, 78 and 86 |
| slowest light query around the waking | 3,190 ms | 324, 398, 145 and 389 ms |
| oldest cut around a partition's healing, one run each | 10,952 ms | 775 ms |

On the reference set-up the old code failed none of the held queries in three runs, and the new code failed 5 in one of three. Whether
the cut is gone after just 10 s is evidently close. The only such failures whose kind we know, two after a partition, were
`buyer`, which streams rows as they come. That would rule out a second start, and we take the five for the same.

**The wait broke a promise.** `max_staleness` was tested as of the query's start, and `age_ms` was read after the wait, so
the fault check saw 31.4 and 31.7 s. The limit is now tested when the cut is handed out (2c8d44b).

## The reference set-up, through three faults

Three alternating runs of each commit, with each fault at the assembler for 10 s. The figures are the worse of the windows around the
fault and the return, for seeds 1, 2 and 3. No query to a sound node failed, 100.00% of writes were saved, and
the 300 or so answers that were checked in each run were right.

| | 6be2ca6 | f93661c |
| --- | --- | --- |
| p99 before, in 11 s | 36, 35, 32 | 36, 34, 40 |
| p99, kill | 35, 51, 51 | 46, 46, 76 |
| p99, pause | 35, 38, 41 | 36, 47, 38 |
| p99, slow | 35, 32, 44 | 36, 39, 40 |
| slowest light query | 262, 179, 129 | 409, 244, 247 |
| oldest cut | 2,645, 2,904, **10,461** | 2,733, 2,602, 2,636 |
| write stall | 2,242, 1,846, 2,328 | 2,125, 2,039, 2,039 |
| cores | 9.0, 9.4, 10.3 | 10.6, 10.7, 11.0 |

f93661c meets every target in all three, with p99 at most 1.9 times the healthy one. But **it is no faster than the old code,
and it used a core more**. It also holds other work, and a profile put 0.4 cores on shortlists, so the rest may or may not be
the [earlier hedges](scan-failover.md). The worst ten seconds are those in which the killed node starts, and the nodes use 14 to
20 cores. Here it compiles on the others' cores.

## Elections

With 28 partitions of the assembler, on five nodes with `small` and a busy machine, no cut was older than 2,921 ms and writes
stalled for at most 3,114 ms. Ratis's log showed about a hundred elections, and the slowest ended 2.3 s after the leader was last
heard. Nearly all of that is waiting: a follower sleeps for a whole timeout of 1 to 1.4 s before it looks at how long the silence
has been, so it notices after one to two timeouts. The voting took about 10 ms. We left the timeout alone, since the leader's
resignation and the limit on a vote's round trip follow from it.

That does not explain the rare cuts of 4.2 to 4.6 s, in the fault check and in one run here. A split vote would. If both survivors
stand within a round trip of each other, each grants the other's pre-vote and then votes for itself. They may wait a second for the
silent copy, and then wait for their timers again. Now a candidate holds back its pre-vote from a rival with an equal log and a
later name (aabaf63). To measure that, we cut off the leader of a test group 180 times, with a timeout of 0.5 s and requests delayed by 30 ms:

| | elections that took more than one term | median, ms | slowest three, ms |
| --- | --- | --- | --- |
| before | 17 | 1,215 | 4,784, 5,141, 7,431 |
| with the tie-break | 0 | 1,201 | 1,579, 1,617, 1,749 |

The first form of this experiment delayed only replies, found no split in 150, and nearly made us drop the idea. A request that arrives
at once ends the rival's candidacy in time. The slow runs themselves had no election log, so that they were split votes is inferred. So it
is for the two stalls of 5.8 and 7.4 s in [the fault check](fault-check.md): a starved machine has long round trips too. With the
tie-break, a check of eight faults (seed 53) broke no promise, and its faults of one node aged the cuts 3.2 s at most.

## Left open

- A query on a paused or cut-off node that has begun to stream fails if its cut is dropped. No promise covers it.
- One run on virtual machines missed two targets after a kill: p99 was 563 ms and a light query took 1,890 ms. For two seconds the
  clients of three nodes were held up, in many cases before their queries got a cut, while the other two nodes' clients were not. The
  generator's machine counted 191 TCP timeouts over that run and the one before, so we suspect its network. That is not shown.
- A fault check on four machines of 4 cores, with the cache on for half the joins, saw joins of 5.4 and 4.3 s as a killed node returned. Not traced.
- The reference set-up has not been through these faults since f93661c. The last runs on virtual machines had a healthy p50 of 18 to 26 ms
  against 9 to 14 before, and in one of the three a kill took p99 to 3.1 times the healthy one. Whether the machines or the code had changed is not known.
- The partition has one run on `standard` for each version, on virtual machines.
- Less inlining and the bound on scans were not measured on `explosion` or `slice`.
