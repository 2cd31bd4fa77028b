# A thousand small nodes, with the real plans

## The problem

[The first simulation](thousand-simulated.md) promised a p99 of 182 ms, and [the machines](1000-nodes.md) had 332. A plan set that, and the simulation had no planner.
Gates, prepared programs, class sets, guests and lasting sets have come since, and the next real run can be afforded once. Nothing here is of real machines but the column that says so.

## The method

The engine blocks threads, so it cannot run in simulated time. `JoinRecorder` runs it beforehand: 313 real engines in one process, with `standard`'s sizes and skew, and the same three levels of relays.
It draws joins of the mix, lets the real planner and programs run them, and prints each scan's order, bytes at each level, and CPU. `StandIn replay=FILE` then sends those scans through the real exchange, beside the real gates, hearings, leases, placement and routing of writes.
The same recorder ran on 10d010e9, the build of the real run. [Both](../results/joins-among-a-thousand.txt) [recordings](../results/joins-among-a-thousand-10d010e9.txt) and [the raw lines](../results/thousand-replayed.txt) are kept.

**It still lacks** SQL's parser and rewrites, since the logical plans are written by hand. It also lacks `export`, the compiler, and rebuilds. Raft and the shards are models, and a core runs its tasks in order, where a real one shares itself among threads.

## The fit

Two prices were fitted: a call at 70% of the first simulation's, and 14 ns for a byte of a reply. So this is a fit, and no prediction. The figures for each kind were not fitted.

| 10d010e9's plans: p50, p99 in ms | the machines | simulated, for 5 and 8 s |
| --- | --- | --- |
| healthy | 75, 332 | 79, 345 |
| `latest` | 104, 533 | 104, 450 |
| `spend` | 78, 315 | 76, 265 |
| `top` | 64, 237 | 66, 205 |
| `buyer` | 66, 297 | 64, 218 |
| `search` | 63, 226 | 62, 222 |
| `threeway` | 91, 343 | 125, 312 |
| ten dead | 88, **546** | 84, **398** |
| the median machine, and the busiest | 38%, 58% | 35%, 53% |

The machines' figures by kind are of the whole run, faults included. **It does not reproduce the 546.** Those seconds had a rebuild, which is not modelled. The real run's later ten seconds had 450 to 550 too, so add about a third to any figure here with ten dead.

## Where a join's time goes

Each part is measured on the chain of calls that ended last, so they add up. A join has two or three scans in series. Times are means, in ms.

| | 10d010e9: typical | slowest 1% | now: typical | slowest 1% |
| --- | ---: | ---: | ---: | ---: |
| the coordinator: planning, joining, and waiting for its door and core | 12 | **256** | 8 | 19 |
| until a hedge was sent | 5 | 1 | 3 | 8 |
| sending: the asker's core, for this call and its siblings before it | 13 | 18 | 17 | 23 |
| the network and the queue, to relays | 12 | 9 | 10 | 10 |
| to workers | 11 | 7 | 11 | **59** |
| computing on the worker | 3 | 4 | 3 | 7 |
| computing on relays | 4 | 24 | 3 | 3 |
| back: the network, and the asker's queue | 19 | **130** | 21 | **65** |
| **in all** | **79** | **448** | **77** | **195** |
| in the scan of orders, half the workers had replied after | 10 | 12 | 12 | 16 |
| nine in ten | 16 | 35 | 18 | 23 |
| the last | 31 | 49 | 29 | 46 |
| calls; MB of requests | 322; 1.0 | 324; 2.3 | 333; 2.4 | 331; 7.2 |
| the kind | | all `latest` | | 80% `threeway` |

**The limit** for this tree on these machines is about 35 ms: a join passes five to seven levels, each with ten messages at 0.42 ms of a core and a round trip of 0.8 ms, and the coordinator works for 5 ms. The typical join takes twice that. Scanning is a twentieth of it.

**Why the last are last.** In a typical scan the last worker takes 11 ms longer than nine in ten. It is the worst of 240 queues on cores that are a third busy, and a slow machine in 54% of scans, where a third of the machines are slow.
The slowest joins used to queue at a coordinator that took in a heavy `latest`. Now they are `threeway`s that meet a closed path: a coordinator asks each of the buyers' 24 nodes only every few seconds, and this network takes 30 ms each way after half a minute's silence.
The simulation overstates that, since it warms up for 8 s and not 300. Where a first message always finds its path open, p99 is 135 ms in place of 168. The truth should lie between.

## What each change gives

All have 480 and 64 separate groups. With 1,500 to 4,200 joins in a run, a p99 is good to about 15 ms.

| p50, p99 in ms | healthy | ten dead | busiest coordinator |
| --- | --- | --- | --- |
| 10d010e9's plans | 79, 345 | 84, 398 | 52% |
| [today's plans](many-small-workers.md) | 76, 179 | 74, 161 | 41% |
| and the coordinator asks four relays in place of seven, and relays no writes | 77, 168 | 79, 144 | 31% |
| today's plans, hedged after one deviation and not two | | 77, 143 | 42% |
| today's plans in two levels, 16 × 15 | | 83, 193 | 46% |
| today's plans, if a call cost 36% less | | 55, 100 | 34% |

In the run of the third row, p99 was 135 ms after a kill, 143 after the assembler's death, and 139 as all returned. **Beside a paused node it was 285,** and the slowest waited 217 ms for a hedge. We take it that the budget for hedges ran out, since leaving a silent node is free only after 250 ms.
The deaths came late in each run, when more paths were open, which is why they look no worse than health. With the third that the fit missed, expect 135 to 170 ms when healthy and about 190 with ten dead. **So 150 and 200 are in reach, but not assured.**

The two changes of the third row were run only together. They keep the depth, and save 13 relays' calls in a scan of orders. The earlier hedge was within the noise, and hedges have tipped this cluster over before, so it was not kept.

**What stands in the way of 80 ms is the price of a call.** Four fifths of a join are sending, queueing and returning, and the last row shows that they fall nearly in proportion. Most of that price is these machines' tunnel.

Next, by expected gain:

1. `latest` has three scans in series, and asks all 64 groups of suppliers twice. `spend` and `buyer` first wait for a sample. Each stage costs 15 to 20 ms.
2. Prefer a replica whose path is open. That must not send every asker to the same one.
3. Leave a paused small node sooner.
4. Let the model move a replica, so that it can show the rebuild.

## The newer parts at this size

| | |
| --- | --- |
| gates | They run in the simulation. The p99 of cuts' age is 0.85 to 1.2 s. |
| programs | Relays pass them on unopened. A heavy `spend` sends each worker 102 kB, nearly all of it the suppliers. |
| class sets | By the sizes of its requests, the planner sent keys in the recorded joins, and no numbers or classes. So no worker polls the suppliers. |
| guests | None are granted above 16 nodes. |
| lasting sets | [Two steps were quadratic](delegates.md#also-found-by-reading-and-timing-at-this-size). Ten lost nodes move 19 replicas for the 15 that were lost, and 15 when they return. |

## Checklist for the real run

It served for [499 machines](five-hundred-nodes.md). Step 6 wastes no minute if the client begins at once, and the servers are told TIME during the warm-up.

Before any machine is started:

1. `bin/cutline build` on at least four cores, with the machines' JDK. Then `harness/scripts/many-nodes/pack.sh FILE`. It is 85 MB, where `build` is 275, and only the client needs the rest.
2. Write the settings: `hosts` (999), `work`, `results`, and then `. "$(dirname "$0")/thousand.sh"`. Leave `watched` off.
3. Run `step.sh SETTINGS rehearse` on that build with some twenty loopback hosts, and the simulation with `discover_within=10`.

Then, with no look at any server in between:

4. On each server, in one command: unpack the archive, and `step.sh SETTINGS start N`. On the client at once: `step.sh SETTINGS load`.
5. Expect `joined` within 90 s of the last start, and `loaded` 90 s later. If it has not joined in three minutes, stop and wipe all, and start again with `head_start=30 starts_per_second=20`.
6. Choose TIME a minute ahead. On each server, in the background: `step.sh SETTINGS faults N TIME`. On the client: `step.sh SETTINGS bench TIME`.
7. At TIME + 480 s, `step.sh SETTINGS collect` on each server. Fetch `results`, and give the servers up. The client's checks need none of them once `--check-writes` has read its sums.

The first victim's replicas are rebuilt 60 s after it is listed as down, which is in the middle of the later faults. Keep that, since it is the default, and look at those seconds apart.
