# What the fixes cost

f5f98ea against fc5887a, alternately, three times each, on a machine of 32 cores that ran nothing else. Nothing was tuned.

```sh
bin/cutline bench --profile standard --node-cores 0-23 --generator-cores 24-31 --join-rate 300 --write-rate 20000 --seed 1 --duration 40 --check-seconds 3
```

| | f5f98ea | fc5887a | median |
| --- | --- | --- | --- |
| joins, p50 in ms | 7.9, 7.7, 8.0 | 8.2, 8.3, 9.4 | +4% |
| joins, p99 in ms | 30.1, 30.4, 28.7 | 31.2, 30.3, 34.2 | within the noise |
| bulks, p99 in ms | 65.6, 63.8, 62.4 | 64.3, 64.9, 69.1 | within the noise |
| the nodes' cores | 9.8, 9.6, 9.6 | 10.6, 10.0, 11.4 | +10% |

Every run answered all its 11,883 timed joins beside 19,953 writes a second. About 150 answers of each were replayed, and were right. The host withheld more CPU from fc5887a's third run than from the others.

That is one seed, with no fault, and all the fixes together. `explosion` was not timed. Each bug's entry has what its fix costs in availability and in formats.
