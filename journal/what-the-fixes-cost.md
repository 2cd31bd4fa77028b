# What the fixes cost

f5f98ea against 4d5dcfd, alternately, three times each, on a machine of 32 cores that ran nothing else. Nothing was tuned.

```sh
both='--node-cores 0-23 --generator-cores 24-31 --write-rate 20000 --seed 1'
bin/cutline bench $both --profile standard --join-rate 300 --duration 40 --check-seconds 3
bin/cutline bench $both --profile explosion --replicas 0 --heap 2500m --join-rate 1 --warmup 10 --duration 30 --check-seconds 5
```

| | f5f98ea | 4d5dcfd | median |
| --- | --- | --- | --- |
| `standard`: joins, p50 in ms | 7.7, 8.2, 7.6 | 8.6, 8.0, 8.5 | +10% |
| joins, p99 in ms | 28.8, 29.6, 27.4 | 32.6, 30.1, 30.3 | +5% |
| bulks, p99 in ms | 65.3, 62.6, 56.8 | 61.7, 58.5, 60.3 | within the noise |
| the nodes' cores | 9.6, 10.0, 9.5 | 10.8, 10.4, 10.9 | +13% |
| `explosion`: 34 aggregates, p50 in ms | 356, 366, 349 | 377, 364, 381 | +6% |
| 5 exports, p50 in ms | 1,266, 1,441, 1,260 | 1,491, 1,310, 1,479 | +17% |
| bulks, p99 in ms | 145, 166, 152 | 144, 161, 162 | within the noise |
| the nodes' cores | 9.7, 9.7, 9.5 | 10.6, 9.9, 10.6 | +9% |

No timed join or bulk failed or was refused in any run. Of a run's answers, 129 to 158 of 20,833 were replayed on `standard` and 18 to 20 of 43 on `explosion`, and were right. The host withheld more CPU from 4d5dcfd in five of the six pairs, so the costs may be overstated.

`standard` was timed again in the same way at 01a95e1, which also paces writers and holds off floods. Every join and bulk was answered.

| | f5f98ea | 01a95e1 | median |
| --- | --- | --- | --- |
| joins, p50 in ms | 7.7, 8.4, 8.1 | 9.4, 9.1, 9.6 | +16% |
| joins, p99 in ms | 29.5, 29.7, 31.0 | 33.8, 34.2, 37.3 | +15% |
| bulks, p99 in ms | 63.6, 65.4, 66.5 | 69.7, 66.0, 74.6 | +7% |
| the nodes' cores | 9.9, 10.5, 10.3 | 12.0, 11.8, 12.4 | +16% |

`standard` was timed a third time at 8d45a93.

| | f5f98ea | 8d45a93 | median |
| --- | --- | --- | --- |
| joins, p50 in ms | 9.8, 8.5, 8.3 | 9.7, 8.1, 9.4 | +11%, within the noise |
| joins, p99 in ms | 37.7, 30.1, 28.8 | 37.3, 30.2, 42.6 | +24%, within the noise |
| bulks, p99 in ms | 83.2, 65.5, 62.7 | 74.6, 60.7, 75.0 | +14%, within the noise |
| the nodes' cores | 12.1, 10.2, 10.2 | 12.5, 10.6, 12.4 | +22% |

"Within the noise" means that the median lies inside the range of f5f98ea's runs. That range is wide here: in the first pair the host withheld 60 and 23 seconds of CPU, against 1 to 7 in the other runs. Pair by pair, the nodes used 3%, 4% and 22% more CPU, so these runs give the cost only roughly. The host's figures do not explain the last pair. No timed join or bulk failed or was refused. Of a run's 20,833 answers, 137 to 165 were replayed, and were right.

`explosion` was timed again at 8d45a93 too.

| | f5f98ea | 8d45a93 | median |
| --- | --- | --- | --- |
| 34 aggregates, p50 in ms | 352, 362, 346 | 357, 379, 382 | +8% |
| 5 exports, p50 in ms | 1,242, 1,259, 1,266 | 1,383, 1,354, 1,235 | +8% |
| joins, p99 (the slowest of 39) in ms | 1,700, 1,791, 1,601 | 1,704, 1,531, 1,984 | within the noise |
| bulks, p99 in ms | 145, 164, 237 | 327, 148, 171 | within the noise |
| the nodes' cores | 9.5, 9.8, 9.2 | 9.9, 9.8, 10.5 | +4% |

The two ranges overlap in every row. The host withheld more CPU from f5f98ea in all six pairs of the two profiles, so these costs may be understated. No timed join or bulk failed or was refused. Of a run's 43 answers, 18 to 22 were replayed, and were right.

Both were timed again at 28379ca.

| | f5f98ea | 28379ca | median |
| --- | --- | --- | --- |
| `standard`: joins, p50 in ms | 7.5, 7.5, 7.7 | 8.4, 8.5, 8.5 | +13% |
| joins, p99 in ms | 31.3, 27.7, 27.7 | 32.0, 32.5, 32.4 | +17% |
| bulks, p99 in ms | 74.5, 57.8, 64.7 | 62.2, 62.8, 63.1 | within the noise |
| the nodes' cores | 9.5, 9.3, 9.5 | 11.4, 11.3, 11.4 | +20% |
| `explosion`: 34 aggregates, p50 in ms | 385, 359, 337 | 390, 369, 416 | +9% |
| 5 exports, p50 in ms | 1,141, 1,240, 1,117 | 1,355, 1,493, 1,533 | +31% |
| joins, p99 (the slowest of 39) in ms | 1,763, 1,699, 1,527 | 2,053, 1,791, 1,903 | +12% |
| bulks, p99 in ms | 146, 136, 147 | 198, 272, 294 | +86% |
| the nodes' cores | 9.6, 9.6, 9.4 | 10.0, 10.5, 11.5 | +10% |

On `explosion`, the bulks' p99 was worse in every pair, which the earlier timings did not show. We have not looked for the cause. The two ranges overlap only for the aggregates and for the bulks of `standard`. The host withheld 18 and 64 seconds of CPU from f5f98ea's first run of each profile, against 1 to 8 in the other runs. No timed join or bulk failed or was refused. Of a run's answers, 147 to 154 of 20,833 were replayed on `standard` and 18 to 20 of 43 on `explosion`, and were right.

That is one seed, with no fault, and all the fixes up to that commit together. Each bug's entry has what its fix costs in availability and in formats.

## Where it goes

We read each thread's CPU from `/proc` every second, logged the collector's pauses, and on `standard` sampled stacks with async-profiler in the last 10 s. **Each column is one run,** with the commands above and no answers checked.

| CPU-seconds of all nodes in 30 timed seconds | `standard`: f5f98ea | 28379ca | `explosion`: f5f98ea | 28379ca |
| --- | --- | --- | --- | --- |
| all | 298 | 380 | 278 | 324 |
| the JVM's compilers | 15 | 40 | 14 | 20 |
| queries | 70 | 86 | 142 | 157 |
| merges, and builds of projections | 74 | 89 | 12 | 18 |
| Raft, and applying writes | 59 | 67 | 22 | 25 |
| checkpoints | 19 | 24 | 9 | 13 |
| the collector | 7 | 7 | 43 | 49 |
| *the compilers, before the timed part* | 131 | 96 | 60 | 64 |
| *bulks, p99 in ms* | 61 | 73 | 141 | 180 |

**No one fix costs the 20%.** The largest part, three tenths, is compiling that has moved into the timed part. Over the whole run there is no more of it. 28379ca merges almost nothing until the warm-up ends, and we suppose that this code is compiled so much later.
The rest is spread thinly. Methods that the fixes added take about 0.2 of a core together: the seeded hash 0.09, counting a text's words 0.03, and the commit mark 0.02. We did not find what else makes queries and builds dearer.

**The 86% did not come back.** It was 28%, all in the first 10 s, in a run from which the host withheld 12 seconds of CPU against 2. In both builds the collector stops each node for 6 to 7% of the time.
With no replicas each commit has a second sync, for its mark. But 4d5dcfd had that too, with no loss. So the cause is not known.

## After the merge

`standard`, alternately, with seed 80801. Every answer that was checked was right.

| | 2b570f3 | 01bfe4f2 |
| --- | --- | --- |
| joins, p50 in ms | 8.4, 8.2, 8.1 | 8.0, 8.4, 8.2 |
| joins, p99 in ms | 26.9, 26.8, 26.3 | 27.7, 32.6, 32.9 |
| bulks, p99 in ms | 64, 63, 61 | 65, 74, 87 |
| the nodes' cores | 9.2, 8.8, 8.7 | 10.7, 11.3, 11.3 |

Then single runs, profiled as above, on two machines of one kind. The flags are [2b570f3's for the collector](crowded-nodes.md#the-collector), and the turn is [its rule of one flush at a time](cold-nodes.md#making-the-work-smaller).

| machine | | cores | by ten seconds | joins: p50, p99 | bulks: p99 |
| --- | --- | --- | --- | --- | --- |
| first | 2b570f3 | 8.9 | 10.2, 8.0, 8.8, 8.4 | 8.1, 26.3 | 60 |
| first | 01bfe4f2 | 11.2 | 14.1, 11.5, 9.8, 9.2 | 8.5, 28.9 | 65 |
| first | with the flags | 10.9 | 14.0, 10.8, 9.3, 9.4 | 8.3, 28.2 | 65 |
| second | 01bfe4f2, while the host withheld 34 s of CPU | 12.7 | 14.5, 11.6, 12.7, 12.0 | 10.4, 36.7 | 88 |
| second | with the turn | 11.0 | 12.4, 10.9, 10.7, 10.2 | 8.8, 28.8 | 65 |
| second | with both | 10.8 | 12.6, 10.9, 9.5, 10.3 | 8.7, 28.9 | 67 |
| second | with both, and `--groups suppliers=2,buyers=2` | 9.8 | 12.2, 8.9, 7.8, 10.1 | 8.0, 26.0 | 64 |

- **Half of the gap is the number of groups:** 1.1 cores. 2b570f3 starts the two small indices with two groups each, and we give them six, so a bulk makes 18 log entries in place of 10. It could afford that because its groups split.
  Ours keep their number for life, and one thread applies each, so the default stays. An owner who knows that an index is small can set `number_of_groups`.
- **Most of the rest is in the first 20 s,** when the compilers take about two cores. Over the first 30 s 2b570f3's took about one, counting only threads that lived to the end.
- **The flags gain 0.2 to 0.3 of a core** here. On `explosion`, timed for 40 s, 2b570f3 took 6.3 cores with a bulks' p99 of 171 ms, and 01bfe4f2 6.8 and 127. With the flags it took 5.6 and 94, and paused half as long, though it also merged less in that run.
  They stay out until the fault check has run with them: they were [suspected of takeovers](refused-work.md#left-open), and 2b570f3's run, which has them, had the only full collection.
  To try them, set `CUTLINE_JAVA_OPTS` to `-XX:InitiatingHeapOccupancyPercent=45 -XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=25`.

**Wrong guesses.** The first was the collector, which takes 0.15 of a core on `standard` in both builds. The second was that flushes in cold code slow one another down. fce5e793 has the turn, fitted to wide documents and the pace of writers.
It flattened the first 10 s and saved nothing that we could see, so 4fe276b7 took it out again. Its own machine's run without it was spoiled, so that rests on comparing two machines.

**Not timed by itself:** b6c380d5 keeps a small file's checksums in an array, so that no hot `MemorySegment` lies on the heap. Reading segments had seemed 0.15 of a core dearer in one profile.

**Not tried.** A merge writes through an output of its own class in order to give way, which may make the JVM compile Lucene's writers again when merges begin. The training run may be too short to have merges in it.

## The merged code misses its aim

The aim was to be within a tenth of 2b570f3. Three alternating runs each, with seed 80801. No join failed, and every checked answer was right. The single pair on `explosion` above was too kind.

| | 2b570f3 | e3ae5c24 | median |
| --- | --- | --- | --- |
| `standard`: the nodes' cores | 8.8, 8.3, 8.3 | 11.0, 11.6, 10.7 | +31% |
| joins, p50 in ms | 8.1, 7.9, 8.0 | 8.3, 8.8, 8.3 | +3% |
| joins, p99 in ms | 27.8, 26.0, 24.4 | 30.2, 29.7, 27.1 | +14% |
| bulks, p99 in ms | 64, 61, 63 | 68, 71, 61 | +7% |
| the load, in s | 20, 16, 16 | 21, 21, 22 | +32% |
| `explosion`: the nodes' cores | 5.8, 5.3, 6.2 | 7.2, 5.9, 7.1 | +23% |
| aggregates, p50 in ms | 112, 106, 116 | 119, 110, 115 | +3% |
| exports, p50 in ms | 921, 1,010, 1,197 | 1,352, 1,134, 1,217 | +21% |
| bulks, p99 in ms | 117, 129, 115 | 144, 122, 136 | +16% |
| the load, in s | 41, 44, 41 | 50, 48, 51 | +22% |

The slower load has not been profiled.

### After the join index

`explosion` was timed again in the same way, with the command above and seed 80801. **It is further from the aim than before.** Twelve of each run's 34 answers were checked, and were right. The host withheld 27 CPU-seconds from the first run of 2b570f3.

| | 2b570f3 | 27c0d9a1 | median |
| --- | --- | --- | --- |
| the nodes' cores | 6.6, 6.2, 5.8 | 7.6, 8.6, 8.2 | +33% |
| aggregates, p50 in ms | 108, 121, 105 | 66, 61, 94 | -39% |
| the slowest of 19, in ms | 475, 539, 397 | 3,374, 5,834, 5,827 | 12 times |
| exports, p50 in ms | 1,225, 1,236, 969 | 2,143, 3,321, 2,787 | +127% |
| bulks, p99 in ms | 192, 263, 142 | 199, 417, 370 | +93% |
| the load, in s | 50, 41, 41 | 40, 40, 39 | -3% |

These runs were not profiled. They cover the 40 s after a load, in which join indices are probably being built. Exports were changed afterwards, in ca6aa490, which this does not time.

### With the export mended

[fe770ffe's runs](../docs/performance.md#beside-postgresql-and-earlier-builds) give two usable pairs, since the host spoiled the first. **The aim is met in part.**
`standard` takes a fifth less CPU than in 2b570f3, with a lower p99, but its median is 7 and 13% higher, and its load 18 and 4% longer.
On `explosion` the aggregates' median is a third or less, and the exports' 20 and 13% lower. But in one pair the slowest aggregate took 3.0 s against 0.2, the bulks' p99 was 50% higher, and the load 14% longer.
The host withheld 35 CPU-seconds from that run and none from its partner. In the other pair it was 2b570f3 that had an aggregate of 2.1 s. Neither was profiled.

## The fixes after fd08bf64

The commands at the top, with seed 80801, alternately. No join or bulk failed, and every checked answer was right: 469 to 541 a run on `standard`, and all 34 on `explosion`.

| `standard` | fd08bf64 | 5e7b893e | median |
| --- | --- | --- | --- |
| joins, p50 in ms | 10.2, 8.8, 8.5 | 11.1, 9.5, 8.7 | +8% |
| joins, p99 in ms | 30.6, 24.3, 25.6 | 35.7, 26.5, 25.2 | +3% |
| bulks, p99 in ms | 66, 54, 57 | 85, 63, 57 | +9% |
| the nodes' cores | 7.9, 7.1, 6.9 | 8.8, 7.9, 7.4 | +10% |

Each median lies within fd08bf64's range, but the cores were 6 to 10% more in every pair. The host withheld 154 and 129 CPU-seconds from the first pair.
At 456e6f47, before [each entry waited for a quorum](bugs/252-suspended-leader-takes-a-failed-write.md), the cores were 7.4, 7.3 and 8.2 against 7.4, 7.5 and 7.5.

| `explosion` | fd08bf64 | 8169c2e6 | median |
| --- | --- | --- | --- |
| joins, p50 in ms | 67, 64, 46 | 76, 121, 65 | +20% |
| joins, p99 in ms | 2,203, 3,664, 2,647 | 3,518, 3,700, 2,860 | +33% |
| bulks, p99 in ms | 121, 168, 104 | 288, 235, 133 | +94% |
| the nodes' cores | 5.8, 7.6, 5.4 | 7.8, 8.0, 6.8 | +34% |

**`explosion` was worse in every pair.** It was not profiled, nor timed again after the later fixes. `slice` was not timed.

## The fixes after 09c368c4

Alternately, with seed 90901 and only 20 timed seconds. [The commands and raw lines](../results/fixes-after-09c368c4.txt) are kept. No timed join failed, and every checked answer was right:
447 to 643 of a run's 11,998 on `standard`, and all 31 on `explosion`, which had no replicas.

| | 09c368c4 | 79faffc7 | median |
| --- | --- | --- | --- |
| `standard`: joins, p50 in ms | 9.6, 10.0, 10.4 | 11.0, 9.1, 9.1 | -9% |
| joins, p99 in ms | 24.9, 26.5, 25.3 | 28.6, 23.7, 23.8 | -6% |
| bulks, p50 in ms | 36, 38, 39 | 26, 22, 21 | -42% |
| bulks, p99 in ms | 58, 62, 61 | 50, 40, 43 | -30% |
| the cut's age, p99 in ms | 356, 356, 357 | 306, 307, 305 | -14% |
| the nodes' cores | 8.3, 8.8, 9.0 | 9.7, 8.3, 8.2 | -5% |
| `explosion`: 15 aggregates, p50 in ms | 44, 41, 36 | 38, 46, 35 | -7% |
| the slowest of them, in ms | 1,637, 931, 1,409 | 656, 760, 70 | -53% |
| 6 exports, p50 in ms | 1,438, 1,361, 1,186 | 1,351, **19,942**, 1,126 | -1% |
| the slowest of them, in ms | 2,421, 2,437, 2,239 | 2,413, **21,708**, 1,996 | 0% |
| bulks, p50 in ms | 38, 34, 34 | 21, **176**, 18 | -38% |
| bulks, p99 in ms | 151, 140, 185 | 124, **705**, 127 | -16% |
| the cut's age, p99 in ms | 354, 391, 439 | 395, **836**, 359 | +1% |
| the nodes' cores | 8.9, 7.2, 7.4 | 7.3, **16.2**, 6.0 | -1% |

**On `standard` we see no cost.** Bulks were quicker and cuts younger in every pair. We did not time which change did that. For joins and cores the ranges overlap, so we claim no gain.
79faffc7 lost the first pair, from which the host withheld 191 and 108 CPU-seconds, against 1 to 23 in the other runs.

**One run of `explosion` fell off a cliff, which the medians hide.** Its exports took 15 times as long, and the nodes used more than twice the CPU. The host withheld only 7 seconds from it, and the seed was that of the other runs.
Its aggregates stayed quick, so the trouble seems to lie with exports. No profile or log was kept, and the cause is not known. One run in three against none in three does not show that the fixes brought it.
To look for it, repeat that command on both commits with `--dir` and `--samples`, and see whether the slow exports go by the join index, and how long the collector runs.

`slice` was not timed.
