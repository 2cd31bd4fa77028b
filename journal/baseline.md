# The baseline

The first version that did the whole job is **ab337c8**. Later versions are measured against it.

These figures are from a 32-core AMD EPYC virtual machine that ran nothing else: `standard`, six nodes with 3 GB heaps on
24 cores, three copies, fsync on, the cache off, 300 joins and 20,000 writes a second. Its host had other tenants, and
held back 43, 24 and 136 CPU-seconds in healthy runs 1 and 2 and kill run 1, and about one in the others. Timelines and
the figures for each query are in [results/baseline.txt](../results/baseline.txt).

```sh
common="--profile standard --node-cores 0-23 --generator-cores 24-31 --check-seconds 5"
bin/cutline bench $common --seed N --warmup 30 --duration 30
bin/cutline bench $common --seed N --warmup 20 --duration 55 --fault kill --fault-at 10 --fault-seconds 20
```

No query failed, and all 1,673 answers that were checked, of 121,430, were right. Times are in ms.

| healthy, seed | p50 | **p99** | p99.9 | max | writes/s | bulk p99 | cut age p99 | cores | peak RSS MB | load s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 14.7 | **63** | 126 | 186 | 19,597 | 82 | 390 | 12.0 | 4,082 | 35 |
| 2 | 17.6 | **2,460** | 2,831 | 3,164 | 19,344 | 589 | 1,423 | 15.6 | 4,159 | 29 |
| 3 | 12.8 | **50** | 89 | 195 | 20,496 | 65 | 385 | 11.4 | 4,208 | 23 |

| kill, seed | whole p50 | whole p99 | p99 before | around the kill | around the return | slowest light, return | oldest cut | write stall | writes saved |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 55.5 | 7,622 | 8,238 | 5,990 | 202 | 3,071 | 4,487 | 3,290 | 99.45% |
| 2 | 14.5 | 76 | 112 | 61 | 77 | 996 | 2,613 | 2,065 | 99.92% |
| 3 | 15.6 | 340 | 835 | 122 | 101 | 1,010 | 3,120 | 2,547 | 99.90% |

The seconds-long figures are not the kill's. A cluster that has only loaded cannot hold 300 joins a second for the first
20 to 40 s, and the backlog outlasted the warm-up. Once past that, p99 was 44 to 65 ms in every ten seconds without a
returning node, but one of 97. [tail-latency.md](tail-latency.md) takes it from here.
