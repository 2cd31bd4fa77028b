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

## Left open

- **A node that wakes from a 10 s pause fails the queries that it held**, nearly all 89, with "no longer has the cut": they
  took its last cut, which the shards had dropped. No promise covers them, but starting again at a new cut would save them. The
  2.9 s query came after the waking too, and was not traced.
- **A partition was run only on `small`**, on a busy machine, for 8 s. No query failed and no write was lost, but cuts up to 9.3 s old
  were served, probably by the victim between the healing and its reconnecting. The target is 5 s.
- Other nodes send scans to a returning node while it is cold, and rely on hedges. Hedge delays and the budget are untuned.
- Less inlining and the bound on scans were not measured on `explosion` or `slice`.
