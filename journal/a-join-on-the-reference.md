# Where a join's time goes on the reference set-up

## The problem

[`standard` got slower](standard-after-the-new-layout.md) than 09c368c4, and nobody knew why. The target is 5,000 joins a second, and 3.5 and 13 ms at 300 a second.

Two kinds of run were used. The *reference* is six nodes on 24 cores of a quiet machine, beside 20,000 writes a second, with a sampling profiler attached: three runs before the changes, and three after.
The *pair* is two nodes on five cores of a machine at a load of 100 to 200, beside 3,000 to 6,000 writes a second. Trust its shares and counts, and none of its times within a third.

## The causes

| cause | how it showed | what was done |
| --- | --- | --- |
| A scan with a Bloom filter had eight slices for each core. Each tried the filter on all the projection's keys, and dropped the other slices' rows | Over half of `buyer`'s CPU on the pair. A guest has all 64 shards, so it made 64 passes | A slice of a projection takes as many shards as a page could hold. A `buyer` of 15,000 rows went from 63 ms to 28 |
| The check for doubtful dates asked every shard in every query, through a stream | 2 to 3% of all CPU on the reference | Once for a cut and a field: 0.4% |
| A node counted each of its open requests against itself, but could not see those that its twins had with themselves | 1.6 to 1.8 calls a join at saturation, where 1.15 are made at 300 a second | It goes by its own queue: 1.35 calls, of which 0.11 are hedges |
| A slab is sorted again once one slot in 128 is out of order. A sixtieth of `standard`'s suppliers change each second, so that is always | Building took 10% of all CPU at 300 joins a second | **Still so.** Each node rewrites all its rows about every 8 s. By arithmetic the pointers that this removes cost scans a fiftieth as much, so wear alone should make a slab due only once it has cost them a rewrite |
| 60,000 keys have about as many classes, whose ids were in order of arrival | 7% of a join on the pair, in cache misses for each class | Ids are sorted at the load, and dense combinations get theirs at once |
| A brief statement starts over if its rows outgrow 4 MB, and short text counted as strings | By reading: at 25,000 rows of `buyer` | Rows count as they are held |

**The suspects were mostly wrong.** Guests and programs were in use: 1.15 calls a join, and nine plans in ten reused. Ending a statement, with its accounting, is about 1% of a join.
Of the pair's samples in queries, 98% were in fully compiled code once it had run for four minutes.

## What each change gains

These are shares of the query threads' time on the pair, before the change. Only the first two were measured again by themselves.

| change | before | after |
| --- | ---: | ---: |
| one pass over a projection: all scans by keys | 12 to 16% | 7% |
| sorted classes: finding those that pass | 2.2% | 1.3% |
| a projection's members, found once for a cut | 3% | |
| small epochs' keys on the heap, and a numbering's columns checked once for a cut | 3% | |
| the census moved by the writes since the last cut | 1.6% | |
| a table on UTF-8 keys that makes no strings, in a `buyer` of 15,000 rows | 22% | |

In a simulation of two sets of three nodes with 60 clients, a node read its own replica for 65% of its scans, and now for all. With one core each and long queues it was 73% and is 77%.
**It costs something where one node coordinates everything:** that node keeps more of its work, and the simulation ended 9% fewer scans.

## Together

fea84a9d and 4c7ee49f ran side by side, each as a pair on the same five cores, and got the same queries at the same moments. CPU is that of the threads that serve queries and clients. These runs' answers were not checked.

| | fea84a9d | 4c7ee49f |
| --- | --- | --- |
| `latest`, `spend`, `top` and `buyer` over HTTP with literals inline, 150 a second beside 3,000 writes: CPU-ms a join in the last seven turns of 55 s | 6.6, 6.6, 6.3, 6.4, 6.7, 6.2, 6.7 | 5.3, 5.2, 4.9, 5.0, 5.3, 5.0, 5.2 |
| `helpdesk` at a quarter, 120 a second beside 1,500 writes: CPU-ms a join, in one profile of 25 s | 4.3 | 4.2 |

So `standard` gains a fifth, and **`helpdesk` nothing**. Its joins read few rows of few shards, so that kernels are only 15% of one, and calls and threads about 40%.

## Against the release: spoiled

09c368c4 and ce44e953 ran alternately on the reference, without a profiler, by [the same command as before](../results/standard-after-the-new-layout.txt). **The host withheld much of the CPU in five of the six runs,
so they show neither a gain nor a loss.** No checked answer was wrong, of 137 to 533 in each step.

| | 09c368c4 | ce44e953 |
| --- | --- | --- |
| CPU-seconds withheld, beside 2,200 to 3,000 used | 1,035, 965, 9 | 898, 1,007, 376 |
| at 300 joins a second: p50, ms | 22.3, 13.8, 8.6 | 11.4, 11.7, 13.7 |
| p99, ms | 140, 44, 24 | 62, 49, 77 |
| `buyer`'s p99, ms | 140, 51, 40 | 75, 58, 85 |
| busy cores | 12.2, 10.3, 7.2 | 11.0, 11.0, 10.8 |
| offered 5,000 a second: answers a second | 416, 878, 2,142 | 618, 801, 1,271 |
| the bulks' p99 then, ms | 1,204, 715, 192 | 1,129, 920, 786 |

The profiled runs are the better evidence, though they did not alternate, had other steps, and the later ones had only this entry's changes. The first run after them had 8% withheld, and the second another young generation.

| | before | after |
| --- | --- | --- |
| at 300 joins a second: p50, ms | 8.7, 7.8, 7.5 | 7.7, 6.6, 7.0 |
| p99, ms | 29.9, 32.5, 27.1 | 27.5, 21.9, 25.4 |
| busy cores | 9.6, 9.0, 8.5 | 8.6, 7.6, 8.1 |
| answers a second over 200 connections, of 2,600 offered before and 4,000 after | 2,149, 2,634 | 2,106, 2,976, 2,848 |

**The targets are missed,** by about half.

## Against the release, again

09c368c4 and 7f302f4d ran alternately, with `reference.py CHECKOUT SEED costs`, which now says what each kind of thread used. **The regression is gone once the nodes are warm.** No checked answer was wrong. [Raw lines](../results/reference.txt).

| | 09c368c4 | 7f302f4d |
| --- | --- | --- |
| CPU-seconds withheld, beside about 2,100 used | 94, 9, 2 | 100, 2, 14 |
| the first 10 s after a load: p99, ms | 594, 543, 557 | 2,137, 811, 542 |
| at 300 joins a second: p50, ms | 10.0, 9.2, 9.6 | 8.7, 7.7, 7.1 |
| p99, ms | 25.0, 25.0, 27.5 | 33.5, 26.0, 24.6 |
| busy cores | 8.3, 7.8, 8.3 | 9.7, 8.1, 7.8 |
| of those, the queries' threads | 2.9, 2.6, 2.8 | 2.4, 2.1, 2.0 |
| the builders of columns and join indices | 0.42, 0.38, 0.40 | 0.83, 0.72, 0.71 |
| the compilers | 1.2, 1.2, 1.3 | 1.5, 1.1, 1.1 |
| offered 5,000 a second: answers a second | 1,353, 1,366, 1,827 | 2,215, 1,600, 2,628 |

Queries are a fifth cheaper, and upkeep takes back what they save. They are only a quarter of the busy cores.

## The collector

One loaded cluster was restarted with other flags, **once each**, and timed from half a minute after, with no answer checked. The host withheld most from the two runs without flags, which flatters the others' p99.

| | CPU-s withheld | at 300 joins a second: pauses in 25 s, their median, p99 in ms | at 1,500: the collector's cores, p99 |
| --- | ---: | --- | --- |
| as it was | 33 | 113, 14, 31 | 1.0, 139 |
| the same | 18 | 132, 15, 54 | 1.1, 463 |
| 16 threads in place of 8 | 7 | 124, 15, 66 | 1.0, 118 |
| promoting at once | 3 | 110, 14, 44 | 0.7, 41 |
| the whole heap from the start, and touched | 1 | 48, 16, 46 | 0.4, 34 |
| all three | 2 | 49, 15, 47 | under 0.3, 49 |

**No flag shortens a pause, or shows a gain in p99 at 300 a second.** But a restarted node paused twice as often as a freshly loaded one. The young generation's floor is a share of the heap that the JVM has taken, and we suppose that it gives most back while a start leaves it empty.
Heaps with that floor are now taken whole and kept (1f489801). They are not touched beforehand, which would hold up the start. The price is that a node with little data may come to use more of its heap.

## The last timing

[The raw lines](../results/reference.txt) have 09c368c4 against cb06021e. The median is an eighth lower, but **p99 and the busy cores are worse than the release's** in both runs on a quiet host, where 7f302f4d was level.

- The builders fell from 0.7 cores to 0.47, once small slabs were rewritten less often. The compilers had 1.6 where 7f302f4d's had 1.1, and we do not know why.
- Pauses were 15 to 17 ms, and the longest 39 or 40 in every run, where 7f302f4d's were 24 to 27. Taking the whole heap may be the cause. It was not timed by itself after a load. In a flood there were about 60 pauses in place of 100.
- **One flood stalled.** No write was acknowledged in its 12 s. Joins took 18 s from when they were due, though none was refused and the nodes were half idle. The client's meter gave 27.9 of 24 cores, so it woke late too.
  That points to the disk or the client, which keeps its records there, but no log was kept. The first flood, on a crowded host, had bulks of 3 s. The release's six floods had no such stall, nor had 7f302f4d's three.

## Where the time goes now

On the reference at 300 joins a second, from [the queries' timelines](../docs/operating/monitoring.md), in ms. Each scan counts by its slowest request. The host withheld 8% of the CPU in this run.

| | the middle half | from p98 to p99.7 |
| --- | ---: | ---: |
| admission and planning | 0.3 | 0.9 |
| scans of small indices, nearly all on the coordinator | 1.4 | 3.1 |
| scans of orders | 2.0 | 6.8 |
| on the way | 0.8 | 2.9 |
| the coordinator, between and after its scans | 1.35 | 7.2 |
| **in the engine** | **5.8** | **20.9** |
| the share that are `buyer` | 7% | 47% |
| the share that met a collection on one of their nodes | 0.2% | 26% |

The client sees 1.7 ms more at the median. At saturation the query threads have 54 to 58% of the cores, or 4.4 to 5.7 CPU-ms a join, where they had 7.0. Compilers still have 11% after a minute and a half.
An estimate of the hardware's limit is 0.8 CPU-ms, and 5,000 a second need about 3.

## What stands in the way

**The profile is flat.** On the pair, kernels were 38% of a join. Of the rest no method of ours but the write to a socket had over 1.3%. A join allocates 1.8 MB, and the reference's cores have 512 kB of their own.
One more call costs about 0.55 CPU-ms in encoding, sockets and threads, and 0.25 more to open the join index. So trimming will not give the factor that is left. It takes a join that runs far less code.

**The p99 cannot be 13 ms while collections take 17.** Each node pauses every three seconds.

## Tried and left

- A young generation from 5% and a goal of 6 ms, in one run: pauses of 8.9 ms, a p99 of 21.9 against 25.4 and 27.5, and no fewer joins at saturation, though nodes then paused 2.5 times as long in all.
  It undoes the floor that [floods of writes needed](crowded-nodes.md), and those were not run.
- Hedges use their whole budget at saturation, a tenth of the calls, and gain nothing there. They were left, since the same budget serves faults.
- A tenth of the plans are made again at 300 a second, probably because `suppliers` has a write for every fourth document in 15 s.
- Not built: one numbering and one index of words for a node, bound scanners kept for a cut, and handwritten codecs. On the pair they could gain at most 7%, 2% and 6% of a join.
