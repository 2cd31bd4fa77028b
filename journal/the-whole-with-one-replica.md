# The whole with one replica, before the join index

4 billion orders in 480 shards and 60 million suppliers in 64, 300 joins and 20,000 writes a second, with the cache off.

**The whole has been run once, on 80 machines of 8 cores. Its answers were right, and it did not carry the load.** No rate that was tried kept p99 within a second, because of a bad estimate that has since been mended.
Without the queries that met it, **50 joins a second** did, and the cluster was overloaded near 75. The aim was 300, and at least 100. **300 a second projects to about 1,100 busy cores,** against an aim of 500.

## The run

Each virtual machine had 32 GB and held six shards of orders, with one replica. Sixteen also held the suppliers, eight the 20 million buyers, and twenty took queries. Every figure is from
[one run](../results/full-size.txt) of [the script](../docs/internals/benchmark.md#full-size), on the engine of 2b570f3, whose `cluster` module and collector flags differ from today's. Such machines differ in speed by up to a factor of two, and other tenants took up to 2.5 of one's 8 cores.

| | |
| --- | --- |
| founding the cluster and loading 4.08 billion documents | 6.7 minutes |
| warming | 3.9 minutes. The first queries took 10 to 25 s, and the usual times came after 75 s |
| answers checked against plain loops | 700 of 17,724, drawn from every stage and kind, the export among them. **All were right** |
| the German suppliers rated 4 or more | 1,970,445 keys, which own 118.7 million orders |
| their sums by category, alone | **136 ms** (the median of 20) |
| the export of those rows to one JDBC client, alone | 257 s, or 0.46 million rows a second |

The mix without `export`, beside 20,000 writes a second, for 30 s at each rate:

| `:since` | joins a second | p50, ms | p99, ms | failed | the nodes' busy cores, of 640 | with the network's |
| --- | --- | --- | --- | --- | --- | --- |
| **7 to 365 days back, as the workload has it** | 25 | 182 | 4,305 | 1 | 106 | 138 |
| | 50 | 389 | 4,544 | 7 | 191 | 238 |
| | 75 | 1,509 | failures | 398 | 244 | 298 |
| 14 to 365 days back | 50 | 216 | **918** | 0 | 181 | 229 |
| | 75 | 431 | 3,455 | 9 | 267 | 324 |
| | 100 | 1,818 | failures | 664 | 282 | 343 |

That build took the orders of the last 7 to 9 days for 651,000, where there were some 40 to 50 million, and made them the build side. A few queries in a thousand then ran for 13 to 30 s, and held up the rest.
The second three rows leave those out, so **they are a diagnosis and not the workload.** The planner now [samples such data more closely](join-order.md), and on one real-size shard its estimates were within 8%. It has not been run at this size.

The cluster answered at most 78 joins a second, with little over half its cores busy. We did not find out why. With one replica every query waits for the slowest of 80 machines, and no hedge can go round it.

## Cores

At 48 and at 71 joins a second, the nodes used 3.8 CPU-s for each join, writes included. That is 8 ms a shard, and **1,130 cores at 300 a second,** or 1,400 with the network's. A good p99 needs cores to spare besides.

Each kind was also timed alone, eight at a time and with no writes, on the whole and on an eighth. The eighth had ten such machines and 60 shards of orders, and was made to use relays as the whole does.

| query | share | CPU-ms on the eighth | a shard | CPU-ms on the whole | a shard |
| --- | --- | --- | --- | --- | --- |
| `latest` | 30% | 125 | 2.1 | 960 | 2.0 |
| `spend` | 25% | 1,017 | 17 | 6,065, with a bad plan among 124 | 13 |
| `top` | 15% | 681 | 11 | 4,380 | 9 |
| `buyer` | 15% | 22 | 0.4 | 245 | 0.5 |
| `search` | 8% | 85 | 1.4 | not measured | |
| `threeway` | 5% | 2,116 | 35 | not measured | |
| `idle` | 1.9% | 2,073 | 35 | 12,042 | 25 |
| all | | 550 | 9 | | |

Eight times the eighth is 1,320 cores, which counts the suppliers' side eight times. The eighth kept a p99 of 0.9 s at 25 joins a second and 2.3 s at 50, and all 800 answers that were checked were right.

**Fewer and larger machines should need fewer cores.** Every node decodes, translates and looks up every key, however few shards it has, and with six a key has less than one order there on average. That layout was set by
these machines' disks, and the gain from another has not been measured on a cluster. One node with eight shards and nothing to coordinate took [14 to 18 CPU-ms a shard](key-order.md) for `spend`, and 8 to 9 for the mix.

## Memory, disk and network

| on a node of the whole, with 50 to 54 million documents | measured |
| --- | --- |
| disk | at most 14.9 GB, and 17.5 while loading; about 1.1 TB for each replica |
| dictionaries, which come to hold all 60 million domains | 3.2 GB |
| projections and other columns | 1.3 and 0.8 GB, or 41 bytes a document |
| live heap; the process at most | 4.8 GB of 17; 24 GB |
| bytes for a key to a node, with its category | about 1.4 |

Each node fetches the text of every domain while it warms, which is about 2 GB. The run took 26 minutes and 276 core-hours.

## With the cache on

A [repeat](reuse-across-cuts.md) costs in proportion to the writes, and took 6 to 10 CPU-ms on `large` and `slice`. It has not been measured on `full`.
