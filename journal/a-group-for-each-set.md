# A group for each set

## The problem

On the reference set-up, at 300 joins and 20,000 writes a second, `helpdesk` took 18.8 cores and `rides` 16.9 under a profiler. We suspected flushes, merges and the join index.

| share of the nodes' CPU at 1d75ccab, % | `helpdesk` | `rides` |
| --- | ---: | ---: |
| queries' threads | 10 | 18 |
| the join index's upkeep | 4 | 7 |
| flushing and merging | 1 | 3 |
| compilers | 6 | 7 |
| the collector's pauses | 1 | 1 |
| the rest: logs, replication, applying, messages and the threads that hand them on | 78 | 64 |

A quarter of `helpdesk`'s CPU was the kernel switching and waking threads. All that goes by the groups that a bulk touches, and its six indices had 26. [An earlier build](compiled-ahead.md#small-bulks) gave each index one for each set, but its groups could split.

## Options

These are runs of 15 s, from 20 s after a load, in turn on one machine and without a profiler. They came after [small bulks began to share entries](fewer-entries-and-wakes.md). Only the last run's answers were checked, and its 110 were right. [Raw lines](../results/collector.txt).

| an index of up to 200 shards gets | `helpdesk`: groups | cores | joins' p99, ms | bulks' p50, ms | `bank`: cores |
| --- | ---: | --- | --- | --- | --- |
| two or three groups for each set, as it was | 26 | 18.3, 16.5 | 37, 26 | 24, 20 | 17.7 |
| **two, or one once the cluster has a group for each node** | 16 | 16.0, 16.0 | 27, 26 | 14, 15 | 15.4 |
| always one | 12 | 14.1 | 18 | 12 | not run |

The host withheld 15 CPU-seconds from the first run. So the chosen rule gains 3 to 13%, and a third of a bulk's time. The other loads took 35 to 38 s. Floods of writes were not run.

**Always one is cheaper, and we did not take it.** A cluster of six nodes with one index would have nothing to give to a seventh, as a test of the planner showed at once. The owner of a cluster that will not grow can ask for it with `number_of_groups`.

## What it costs

Such an index spreads over more sets only by a reshape, where it could double before. Nodes that are added still take whole groups of it, and of the others. The number now depends on which indices were there first.
Clusters of under six nodes, those with a node to spare, and indices that exist are as they were.

## Against the release

[The manual](../docs/performance.md#the-reference-set-up) has 96a0eb48 in turn with 5ab525a0. It has [the shared entries](fewer-entries-and-wakes.md) too, which were widened after the runs above, and which must be most of the gain.
In the pairs that the host left alone, the nodes' CPU was 0.74, 0.64 and 0.65 of the release's on `helpdesk`, 0.70 on `bank` and 0.73 on `rides`. **So the target of 0.7 is met on average by `helpdesk`, barely by `bank`, and missed by `rides`.** The two spoiled pairs had 0.84 and 0.91.
Bulks now wait for each other, so their median is up to 10 ms worse than the release's. These schemas have no `--unkind`, and ran with their own writes.

## What stands in the way

With twelve groups, all but the queries and the compilers still took about ten cores, for 363 bulks a second. Each entry passes through the threads for documents, the network, holds, the log, its followers and applying, and on a virtual machine each wake is dear.
