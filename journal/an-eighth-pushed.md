# An eighth, pushed by a burst and the wide mix

Six machines of 8 cores and 32 GB held 500 million orders and all the suppliers, with three replicas. [These](../results/an-eighth-pushed.txt) are the raw lines. Each figure is of one run. It took 87 core-hours.
1,200 of its 201,452 answers were checked at the end, after every node had crashed once, and all were right. The wide mix's answers cannot be checked at this size.

## The questions

1. Does [the mend for a burst of changes](bursts.md) hold with replicas, on real machines? One node had said so.
2. What does the wide mix do at the real size, where it had never run? And an export?

## What happened

The joins are 300 a second, beside 20,000 writes.

| | bd13111c | 480e5da1 |
| --- | --- | --- |
| the time that the hosts took, in the second mix | 10% | 25%, and over half of two machines |
| the first minute after warming | 2% refused | 6% refused |
| the second | p50 31 ms, p99 139 | p50 79 ms, and 8% refused |
| 120 s after an hour's supplier changes | **76% refused,** to the end | 8% refused, none after 80 s |
| the next run of a minute | p50 35 ms, p99 225, two minutes later | p50 83 ms, and 1% refused |
| an export of 20.8 million rows, alone | 24.5 s | |
| the wide mix, at one query a second for 120 s | 37 of 104 failed | 55 of 126 failed |
| the usual mix after that | **all six nodes ran out of heap** | **84% refused, and 88% three minutes later.** No node ended |

**The second column is not the first with a mend.** Its hosts were worse, its JVMs were untrained, and its burst took about 41 s where the first had taken 27. So it shows that a burst no longer stops the joins, and not what that build does on quiet machines.
Of its sampled queries that took over a second in the second mix, 37 of 52 had one of the two crowded machines for their coordinator. Its client also needed 23 to 31 s to get ready, against 3 to 8, and we did not find out why.

**The first mend did not hold.** 82% of a profile built the codes and postings of `domain`, for joins that had fallen back on Bloom filters. [Two more causes](bursts.md#what-one-node-could-not-show) came of that.

## Six nodes out of heap

They ended 1.5 to 5 minutes after the usual mix had begun. All were green 35 s after they were started again.
Just before its end the last had 12.0 GB alive, where its accounts had 7.5. A healthy node has 1 to 2 GB more than its accounts. Nearly all the excess was a few large arrays of bytes.

We staged it again on the same build, and had the flight recorder trace old objects to their roots once the heap was 2.8 GB over its accounts. Codes hung from `BestFirst`'s ranges, and postings from scans' shortcuts, on the stacks of parked threads. About 290 scans waited for their turn to build a column.
[Scans now share what the cache has evicted](bursts.md#what-one-node-could-not-show). **That second staging reached 3.6 GB over the accounts and ended no node, so the survival of 480e5da1 proves little.** Where we counted its heap, it was at most 3.0 GB over.
The code that held the arrays is older than that day's changes. We did not run an older build, so we cannot say whether those made it likelier.

## What stands in the way

**After the wide mix the usual one does not recover.** This is not mended. The wide mix joins orders to buyers, so each node begins a second join index, by `buyer_id`. That never finds room, and stays `waiting` with 864 MB of the heap to its name.
By the code, those are the learnt keys of `buyer_id`, which the first index also has for `threeway`, so dropping the second may free nothing. The first grew from 5.5 to 5.8 GB, of the 6.4 that columns may have, and the cache stood at 7.8. The columns outside the heap also stayed at 1.3 GB, where they had had 2.6 to 3.0. We infer that the usual mix's columns no longer fit: in the second staging its scans were waiting to build them again.
A request for orders then spends 113 ms with a core and waits 1,141 on its node, where it had been 5.6 and 0.8, and planning takes 1.3 s. It is the door that refuses, after `cutline.max_queue_wait`.

On bd13111c a restart did not end that, since the second index was saved. On one node it was even built first, in the room of the main one. Deleting `joins` and `queries` on the stopped nodes did end it.
**On 480e5da1 neither a plain restart nor time ends it.** After a restart, 35% of the joins were refused throughout ten minutes, the last of them 15 minutes after the start, with a tenth of the time stolen. Four nodes listed the second index again, we take it for the recent queries that they warm up on, and never dropped it.
The main index had 7.8 GB outside the heap by then, where it had had 6.7, and the columns there stayed at 1.3. That room may be the cause, more than the heap.
The next step is to find which columns are evicted and built again, and what the main index has gained.

**The wide mix does not fit these machines.** In its first 40 s on bd13111c, most shapes took 0.2 to 9 s. No `month_end` or `regions` was answered, and as those piled up the other shapes failed too. Nothing had warmed its columns.

## Where the time goes

bd13111c, settled, from 2,400 timelines and `/proc`. Times are the mean of the middle tenth of joins, and then of the slowest 1%. [The whole's table](the-whole-by-classes.md) says how the limits were counted.

| phase | took | limit | half done | the last | computing | sending | waiting | why the last were last |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- | --- |
| load | 665 s | 110 s | 613 s | 665 | | | | The last had the most stolen, 8% |
| **a join, in the engine** | **22 ms; 175** | 5.4 ms | | | 37% of all cores, tunnel included | | 50% idle, 3% on disk, 10% stolen | `buyer` and `top` are 15 of the slowest 24 |
| the selective side | 4.7; 17 | 2.0 | 1.2 ms | 4.6 | 43% | 53% | 4% for a core | The way |
| orders | 11.0; 78 | 2.6 | 5.0 ms | 8.3 | 64% | 27% | 9% for a core | Two machines were last in half of the scans |
| names | 3.0; 20 | 1.2 | 1.5 ms | 4.5 | 45% | 52% | 4% for a core | The way |
| the coordinator | 3.3; 59 | | | | | | | Large buyers |

## Wrong guesses

- That the old generation's size after a collection tells what is alive. After a young one it was up to 4 GB more, and set off our first trap on healthy nodes.
- That a run of the wide mix leaves the check of the other answers alone. It kept answers that the loops cannot read, which reading the code showed in time.
