# A quarter of Harborline, after the fixes of memory and of returning nodes

## The questions

They were written down before any machine was borrowed. Twelve data nodes of 8 cores are the fewest that have a node's real share of orders and also four sets of replicas, from which on a summary's holder is used.

1. Does a node's return still stall the other nodes' joins ([903](bugs/903-a-returning-origin-stalls-joins.md))? And a zone's?
2. Do the usual joins go on beside a burst of changes, a reshape of the suppliers and a move of their alias? Neither of the last two has run at real size.

## The run

[These](../results/a-quarter.txt) are its raw lines. The load was 300 joins and 10,000 writes a second, which gives a node twice its share of the orders' writes. Each run was made once. It took 142 core-hours.
600 answers from around the faults of the first three runs were checked, and all were right. Later answers were not checked.

**Returning nodes.** One node's return stalled nothing on a92e6ab4, so a quarter does not show that case of the whole. A zone's return did.

| build | p99 in the two worst spells of 10 s after a zone's return | refused |
| --- | --- | ---: |
| a92e6ab4 | 1,072 and 1,102 ms | 0 |
| 1c7c5954 | 494 and 542 ms | 0 |

Nearly all the slow joins that remained had been sent to a returned node. On 25b38738 one node's return gave 1.7 s for 20 s in one run, while that node's JVM paused for up to 1.3 s, and 291 ms in the next.

**The reshape** took the suppliers from 64 shards to 32. It copied for 18 minutes, checked for one and warmed for one, and no join failed. **From its switch 3,851 were refused** ([732](bugs/732-new-edition-stops-joins.md)). Some disks had under 2 GB free by then.
At the next restart most nodes had no saved join index, and joins took up to 94 s until those were built.

**What the later fixes cost.** 25b38738 has queries ask replicas to vouch for a cut's age ([1000](bugs/1000-suspended-voters-hide-a-cuts-age.md)). Its first runs were slower than the earlier builds', so it took one turn with 1c7c5954. One machine was by then losing half of its time to its host.

| after a restart of all nodes and 50 s of load | p50 | p99 | bulks' p50 | refused in those 50 s |
| --- | ---: | ---: | ---: | ---: |
| 1c7c5954 | 27.6 | 266 | 107 | 556 |
| 25b38738 | 29.2 | 187 | 82 | 0 |

So the host explains most of that. One pair cannot show a cost of a few milliseconds, and 48 machines would send four times the probes.

**Not run.** The burst, and the move of an alias. The disks had no room for a further edition beside a saved join index.
