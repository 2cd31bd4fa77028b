# The first joins after a load, and small joins by numbers

## The problem

The join index made small data worse. Warm, `standard` went from a p50 of 7.0 ms to 9.6. Straight after a load, a node on four cores [refused a third of its first joins](join-index-numbers.md#the-first-joins-after-a-load).
The aims were no refusal and a p99 of 500 ms in the first 10 s, a warm p99 of 16 ms, and 4,000 joins a second. **Only the refusals have gone.** On the reference set-up [the first 10 s are worse than the release's](../docs/performance.md).

## Flags

b6c57f5b on the reference set-up, one run each. The host held the first row back for 94 CPU-seconds and the others for under 5, so it is a poor control.

| | first 15 s: p50, p99 in ms | the median is over 1 s for, s | answers a second, of 4,000 | warm: p50, p99 |
| --- | --- | ---: | ---: | --- |
| as built | 2,294, 3,263 | over 12 | 1,215 | 10.0, 24.1 |
| `MaxInlineLevel=6` | 1,333, 2,693 | 9 | 1,248 | 9.5, 25.4 |
| marking from 45%, and a young generation of at least 25% | 318, 2,574 | 7 | 1,500 | 9.4, 23.1 |
| six carrier threads, and 9 s for the load's flushes to end | 73, 2,399 | 4 | 1,812 | 8.6, 21.7 |
| `cutline.key_numbers=off` | 20, 1,516 | 2 | 1,591 | 8.3, 25.3 |
| only the quick compiler | 4,050, 7,141, and 1,159 refused | over 12 | | |

Less inlining shows no clear gain. The collector's flags and the fewer carriers may have one, but single runs on heaps of 3 GB are too little to change every node by. No flag was changed.

In the first 3 s the compilers took 8 cores, queries 7, checkpoints 2, and the builders over 1. The machine is full, so all of these count. **The fifth row is the best lead:** while there is no join index, a join asks
its origins for numbers, is declined by the workers, and starts over by its keys. So two paths are run and compiled. Having coordinators go straight to the keys for a while after a decline was not tried.

## One node on four cores

`standard` with no replica, 50 joins and 5,000 writes a second, with the client on the same cores. One run each, trained and under a profiler. The time of the load shows how the machine's speed drifted.

| | load, s | first 10 s: p50, p99 in ms | refused, of 1,000 |
| --- | ---: | --- | ---: |
| b6c57f5b | 46 | 4,676, and refusals | 200 |
| with cheaper builds of join indices, and sifting (below) | 29 | 57, 2,327 | 0 |
| the same, after 500 made-up joins on other indices | 30 | 42, 1,617 | 0 |
| with the three changes below, and 800 such joins inside the node | 48 | 111, 1,441 | 0 |

In the first row two projections took a quarter of the CPU for over 15 s, mostly to pack ids. Holding short text as numbers, and adding columns in place, are the likely reasons for the second row, which has many other changes too.

In the second, queries got only one core in their first 2 s. Three things stay, none of which was timed by itself, nor without the made-up joins:

- The first scans all visit the segments in one order, so we suppose that they waited in turn for the one that built each segment's postings. An unordered scan puts such a segment off.
- Every early scan of a small origin waited up to 500 ms for its first epoch, though no worker had a join index. Only the one that proposes the epoch waits.
- Two builds took four threads. A projection of under 8 million rows gets one. That lengthens the time without it, and may be a loss on the reference set-up.

## A rehearsal

A new node ran 800 random joins in a sandbox, with no port and no log, once it had 250,000 documents. It takes the interpreter out of the first seconds: 92 ms of the queries' first 2 s, against 496.
But p99 fell by under a third, and it would be one more way of warming up. 4b5696cd has it, and the next commit takes it out. It was not timed on the reference set-up.

The other ways all stay. Without [the replay](warming-up.md) a restart has a p99 of seconds, and with it about 200 ms. Joins that wait 2 s after a load would be refused without `ColdStart`. `ShadowTraffic` was not timed.

## Warm joins

At b6c57f5b, on two nodes, a join allocated about 3 MB. The largest single cost was `latest` reading the names of all its suppliers to return a hundred: the origins' reading of rows was a tenth of the queries' CPU, before those were sent.
The planner charged a sifted try for every shard, though by numbers it looks into none. Without that charge `latest` fetches about a hundred names. Each read of a part's text also made a SHA-256 digest of its column, which is now remembered.
Neither was timed apart. `latest` had a median of 10.2 to 11.1 ms in the first three runs above, and has 9.1 to 10.4.

What is left is flat. On one node no method of ours has over 3.2% of the queries' CPU, and streams have 13% in all. Selecting numbers in 64 tiny shards has about 15%, the session and its output 16%, and planning 5%.
Prepared scans, one word index for a node, and buffers that are used again were not built. They are what 4,000 joins a second would need.

**Wrong guess:** that projections were being dropped and built again under load, since the builders took 2 cores in some floods. A trace on one node at a low rate showed no drop. Those 2 cores are unexplained.
