# Timings against the baseline and the peers

*These are from 8e97e96, before [one execution model](scheduler.md). [The page on performance](../docs/performance.md) has the present ones.*

At 300 joins and 20,000 writes a second, **p99 is 29 to 32 ms, and 33 to 38 ms in the 30 s around a node's death.** One PostgreSQL
has 151 to 170 ms at that load. Cutline held 1,200 joins a second in three runs of three, and 1,500 in one. That is well short of
the target, and the lightest queries are slower than PostgreSQL's.

All of this is the [benchmark's](../docs/internals/benchmark.md) reference set-up: `standard`, six nodes on 24 cores, three replicas, fsync on, the cache
off, and the client on 8 more cores, of an AMD EPYC virtual machine that ran nothing else. There were two sittings, each of three
alternating pairs of runs:

- 6be2ca6 ("before") against f459f86 ("after"), which has the latest round of work on speed;
- the [baseline](baseline.md), ab337c8, and the peers against 8e97e96 ("final"). Later commits were not timed.

Times are in ms. A cell lists every run, in order. The raw lines are in [load-curve.csv](../results/load-curve.csv) and
[performance.txt](../results/performance.txt), and an older sitting is in [performance-8feec3c.txt](../results/performance-8feec3c.txt).

## 300 joins a second

30 s timed, beside the writes. Cutline warms up for 30 s after its load.

| | p50 | **p99** | cores | bulk p99 | largest node, MB |
| --- | --- | --- | --- | --- | --- |
| **final** | 7.0, 8.0, 7.6 | **29, 32, 31** | 8.6, 9.7, 9.5 | 51, 57, 55 | 3,764, 3,635, 3,680 |
| baseline | 30, 14, 15 | **5,144, 98, 110** | 17.5, 12.8, 13.9 | 740, 126, 132 | 4,153, 4,164, 4,083 |
| PostgreSQL, one copy, no fsync | 13, 14, 12 | **165, 170, 151** | 9.4, 9.9, 8.2, with its client | 44, 42, 41 | |
| before | 10.2, 9.4, 9.3 | **42, 33, 31** | 10.7, 9.7, 9.6 | 74, 54, 50 | 3,905, 3,903, 3,932 |
| after | 8.8, 6.9, 7.2 | **36, 28, 28** | 10.6, 8.6, 8.9 | 65, 54, 51 | 3,690, 3,710, 3,671 |

Read that as three times better than the baseline. Its first run still had a backlog from its cold start, and the host held back 168 s
of CPU time during that run and the peers' after it. From before to after, p99 fell in each pair, but by less than it varies between
runs. The median's fall is clearer. Starting, loading and this first step together took 2 to 6 s longer than before.

Each query's median. Cutline's are within the mix. PostgreSQL ran each alone for 2 s, beside the writes, which favours it.

| | final | baseline | PostgreSQL |
| --- | --- | --- | --- |
| `latest` | 7.0, 8.1, 7.7 | 26, 14, 14 | 21, 23, 21 |
| `spend` | 7.6, 8.6, 8.1 | 31, 16, 16 | 24, 26, 23 |
| `top` | 6.3, 7.3, 7.1 | 30, 15, 16 | 6.8, 9.0, 8.6 |
| `buyer` | 6.0, 6.8, 6.7 | 30, 12, 13 | **1.0, 1.2, 1.1** |
| `search` | 5.8, 6.8, 6.5 | 25, 12, 13 | **2.8, 2.9, 3.5** |
| `threeway` | 10, 12, 11 | 46, 24, 25 | 33, 27, 29 |
| `idle` | 12, 13, 12 | 41, 20, 20 | 19, 19, 21 |
| `export` | 140, 146, 154 | 259, 188, 246 | 319, 262, 205 |

## Higher rates

![p50 and p99 against the rate of joins, with a line for each run](load-curve.svg)

On the same cluster straight afterwards, with 5 s of warm-up and 20 s timed, still beside the writes.

| joins a second | | p50 | p99 | cores |
| --- | --- | --- | --- | --- |
| 1,200 | before | 1,348, 8.4, 8.6 | **1,874**, 39, 38 | 21.6, 15.2, 15.4 |
| 1,200 | after | 7.5, 7.6, 7.1 | 35, 37, 32 | 14.5, 15.1, 13.9 |
| 1,500 | final | 7.0, 8.0, 109 | 50, **296, 1,105** | 15.6, 17.0, 19.9 |
| 1,700 | after | 7.0, 8.2, 6.6 | **127, 404**, 38 | 16.1, 17.3, 15.3 |
| 2,200 offered; 1,978, 1,856, 2,231 done | after | 2,796, 3,827, 1,488 | **3,479, 5,217, 1,851** | 21.7, 21.4, 21.8 |
| saturated: 754, 701, 759 | PostgreSQL | 13, 16, 14 | 191, 197, 193 | 23.4, 23.4, 23.3 |
| saturated: 140, 178 (one run) | OpenSearch, 12 + 2 shards | 117, 93 | 999, 838 | 23.9, 23.8 |

Final did worse at 1,500 than after did at 1,700. It came there straight from 300, and the host held back 69 and 22 s in its two bad
runs, against at most 6 in after's. We have not ruled out the code.

## While a node fails

Final, at 300 joins and 20,000 writes a second. The node that assembles cuts is hit for 10 s. A window is 30 s, and healthy is the
11 s before the first. A partition needs relays between the nodes, so it had a cluster of its own.

| | healthy p99 | **p99, fault** | p99, return | slowest light query | oldest cut | write stall | writes saved, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| kill | 29, 29, 36 | **35, 33, 38** | 36, 33, 38 | 79, 65, 89 | 2,754, 2,614, 2,369 | 2,150, 1,999, 1,726 | 100, 99.87, 100 |
| partition | 36, 34, 36 | **34, 40, 33** | 33, 43, 30 | 226, 152, 179 | 2,959, 3,092, 2,252 | 2,439, 2,446, 1,643 | 100, 100, 100 |
| pause | 29 | **35** | 35 | 370 | 2,987 | 2,434 | 100 |
| slow | 29 | **33** | 33 | 80 | 833 | 292 | 100 |

No query to another node failed. The worst ten seconds had a p99 of 47 ms with a kill, and 71 with a partition. **The table leaves out
queries in the victim's own hands.** A kill caught 4 to 7, which were answered elsewhere within 149 ms. The pause held 74, for up to
10.3 s. The slowed node answered within 240 ms. A cut-off node had 134 to 145, and in each run some of those failed.

All 97,593 answers of the runs with kills, the pause and the slowing were replayed, and were right. In the other runs 0.3 to 1.3% were, and those were right too.

## The targets

A figure is from the runs above unless it links elsewhere. The linked ones are from earlier commits, and some from other machines.

| target | measured | commit | |
| --- | --- | --- | --- |
| 1. p99 at most 50 ms at 300 joins a second | 29, 32, 31 | 8e97e96 | met |
| and a fifth of PostgreSQL's | 5.8, 5.3 and 4.9 times lower | 8e97e96 | just met in two runs, **missed** in one |
| no median over PostgreSQL's by more than 3 ms | `buyer` by 5.0 to 5.6, `search` by 3.0 to 3.9. [Why](light-joins.md) | 8e97e96 | **missed** |
| 2. With p99 under 100 ms, 5 times PostgreSQL's saturated rate: 3,770 a second | 1,200, or 1.6 times. [Why](light-joins.md#saturation) | f459f86 | **missed** |
| and 10 times OpenSearch's: 1,400 to 1,780 | 7 to 9 times | f459f86 | **missed** |
| 3. The writes alone in 6 cores, with a bulk p99 of 100 ms | 3.8, 4.1, 4.5 cores; 46, 50, 49 ms | 8e97e96 | met |
| cut age p99 under 1.5 s, and a node under 4 GB | 0.37 s, and 3.8 GB | 8e97e96 | met |
| 4. On `large`, `latest` costs at most 3 times as much, and aggregates 10 | [2.96, and 1.7 to 8.8](real-size.md#where-it-is), in one run | 8011dc5 | met, `latest` within the noise |
| 5. On `slice`, CPU a shard, and heap | [3 to 105 ms, and 117 MB a million documents](real-size.md#where-it-is) | ba796ec | measured |
| what grows is under a budget, and built before it is served | [some 6 bytes a row are not, and a restarted shard serves first](real-size.md#what-is-left) | ba796ec | **partly** |
| 6. The 2,000,000-key aggregate in 1 s | [0.41, 0.53, and 1.7 s on a starved host](key-explosion.md#where-the-targets-stand) | 6e57751 | met in two runs of three |
| its first run in 2 s | 2.1, 2.8, 2.4 s | 6e57751 | **missed** |
| light queries beside it at a p99 of 150 ms | 133, 149, 884; beside six at once 200, 213, 409 | 6e57751 | just met in two runs; **missed** beside six, and in [a later run](../results/explosion.txt) (167 and 319) |
| the export at 3 million rows a second | [1.5 to 2.4 million](exports.md#beside-the-writes) through pgjdbc | 6e57751 | **missed** |
| Repeated dashboards at a tenth of the CPU | without the writes' CPU, [a 16th to a 26th on `slice` and a tenth on `large`](reuse-across-cuts.md#measurements) | eb33629, 8acb442 | met, just on `large`; **missed** there with the writes' CPU |
| Under a fault, no failed query | none on other nodes; some on a cut-off node | 8e97e96 | met, **but for those** |
| p99 at most 3 times the healthy one, and a light query at most 1 s | at most 1.3 times, and 370 ms, on other nodes | 8e97e96 | met |
| cut age and write stall at most 5 s, and 99% of writes saved | 3.1 s, 2.4 s and 99.87% | 8e97e96 | met |

`standard` is kind to the engine. Of 66 queries on
[three other schemas](other-workloads.md), 47 were faster than PostgreSQL's, 10 slower by at most 3 ms, and 9 by more.
Separate machines have had [worse tails under faults](tail-latency.md#left-open). So has [the fault check](fault-check.md)
with the cache on, which is the default: at 8cba887, small joins took up to 3.9 s beside a silent node, and after a fix (48f5ef8) up to 0.6 s, in one run.
See also [64 machines](query-tree.md), [the cost of TLS](security.md) and [the full size](../docs/capacity.md).

## Reproducing it

On Linux with 32 cores, in a checkout of 8e97e96, with the commit to time in `../other`. The seeds were 8101 to 8103, and then 8201 to 8203.

```sh
bin/cutline build && ../other/bin/cutline build
harness/scripts/load-curve.py ../other 0-23 24-31 8201 300
harness/scripts/load-curve.py . 0-23 24-31 8201 300 1500 0        # the first sitting: 300 1200 1700 2200
faults="bin/cutline bench --node-cores 0-23 --generator-cores 24-31 --seed 8201
        --fault-assembler --fault-at 12 --fault-seconds 10 --check-seconds 2"
$faults --fault kill,pause,slow --warmup 30 --duration 141 --check-all   # the other two seeds: kill, for 47 s
$faults --fault partition --warmup 20 --duration 47
harness/scripts/plot-load.py < results/load-curve.csv > journal/load-curve.svg # as the script was then
```

**The peers' scripts are not in this repository.** Each peer had the same 24 cores, and its client the other 8. Their data, queries and writes
follow `standard`, from another generator, with integer ids and only ratings changing among suppliers. Each first matched DuckDB on 106 queries.

- **PostgreSQL 15:** one node, `synchronous_commit` off, 8 GB of buffers, covering indexes, eager autovacuum, no JIT and no parallel query.
  It ran 5 s of joins, 8 s of writes, the 300 joins a second over 96 connections, and then 24 clients flat out for 12 s.
- **OpenSearch 3.9:** three nodes with 10 GB heaps, 12 + 2 shards, three replicas, an asynchronous translog and no request cache. The client
  joins in two steps, so its answers can be torn. After 20 s of joins and 8 s of writes, 24 clients ran flat out for twice 12 s.

On an earlier day, with longer runs and the client on the servers' cores, PostgreSQL had a p99 of 272 to 315 ms and saturated at 457 to 507
joins a second, and OpenSearch at 195 to 210. The targets were set from those figures, and are judged here by the new ones.

## Not measured

- **Anything long.** These steps last 20 to 141 s, and miss later waves of merges. [sustained-writes.md](sustained-writes.md) has longer runs of writes alone.
- The highest rate was bracketed and not searched for, and final was not run at 1,200. The runs were not profiled.
- The baseline and the peers under faults, and the baseline above 300 joins a second. Pause and slow have one run each.
- OpenSearch with 544 shards, as Cutline has. On that earlier day it reached 10 to 18 joins a second.
- A real network, separate disks, TLS or the cache. The nodes here share one machine, and talk over loopback.

## What had been timed only on builds before 10d010e9

| | |
| --- | --- |
| [PostgreSQL and OpenSearch](first-timings.md), on the same set-up | PostgreSQL had a p99 of 151 to 170 ms at 300 joins a second and saturated at about 740. OpenSearch saturated below 180 |
| [the death of the node that assembles cuts](../results/execution-model.txt) | a p99 of 27 to 37 ms in the 30 s around it |
| [rising rates](load-curve-later.svg) | beyond the capacity, and with enough connections, answers had a p99 of about 2.2 s |
| [`helpdesk` and `bank`](../results/other-schemas.txt), one run each | a p99 of 21 and 36 ms in 11 cores, against PostgreSQL's 46 and 40 in 2 |
| [TPC-H](../results/other-schemas.txt) at scale 1 | 0.18 of PostgreSQL's time, and 1.8 times DuckDB's |

## The release against 13ce5d01

This is the [benchmark's](../docs/internals/benchmark.md) `standard`, with three replicas and fsync on. Six trained nodes with heaps of 3 GB shared 24 cores, and the client had 8 more, of an AMD EPYC virtual machine that ran nothing else.
They talked over loopback, without TLS. The release and 13ce5d01 ran alternately, on the same seeds, and a cell lists every run in order. About 100 answers of each warm step were replayed, and all of those were right.

| | ba9da66c, the release | 13ce5d01 | aim |
| --- | --- | --- | --- |
| warm, at 300 a second: p50, ms | 9.4, 8.9, 9.1 | 9.3, 8.2, 8.4 | |
| p99, ms | 36, 35, 34 | 25, 24, 23 | 16: **missed** |
| cores | 10.6, 10.4, 9.8 | 6.8, 6.3, 6.4 | |
| median of `buyer`, ms | 7.5, 7.0, 6.9 | 7.4, 6.5, 6.6 | 3: **missed** |
| median of `search`, ms | 7.4, 7.1, 7.4 | 6.8, 6.0, 6.0 | 3: **missed** |
| answers a second, of 4,000 offered | 1,070, 1,110, 970 | 1,650, 1,966, 2,049 | 4,000: **missed** |
| the first 10 s after a load: p50, ms | 1,561, 106, 21 | 2,272, 2,131, 2,105 | |
| p99, ms | 2,837, 2,331, 1,835 | 3,387, 2,655, 2,798 | 500: **missed, and worse** |
| the first 10 s after a restart of all nodes: p99, ms | not timed | 175, 160, 225 | 500 |
| from that start until the ports are open, s | not timed | 23, 23, 23 | 10: **missed** |

No join failed at 300 a second, warm or cold. Offered 4,000, the rest were refused or waited for one of the client's connections, and the answers' p99 was 2.9, 12.7 and 7.4 s, against the release's 2.4 to 3.0.
The steps are short, so they miss later waves of merges, and the flood meets nodes that are still compiling.

```sh
bin/cutline build
taskset -c 0-23 bin/cutline cluster start --dir DIR --nodes 6 --heap 3g
bench() { taskset -c 24-31 bin/cutline bench --cluster DIR "$@"; }
bench --seed 7100 --warmup 0 --duration 10 --check-seconds 0    # 7110 and 7120 in the other runs
bench --seed 7101 --skip-load --join-rate 4000 --connections 2000 --warmup 14 --duration 10 --check-seconds 0
bench --seed 7102 --skip-load --warmup 3 --duration 20 --check-seconds 2
bin/cutline cluster stop --dir DIR && taskset -c 0-23 bin/cutline cluster start --dir DIR
bench --seed 7103 --skip-load --warmup 0 --duration 10 --check-seconds 0
```
