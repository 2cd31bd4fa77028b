# The first joins after a load, and small joins by numbers

## The problem

The join index made small data worse. Warm, `standard` went from a p50 of 7.0 ms to 9.6. Straight after a load, a node on four cores [refused a third of its first joins](join-index-numbers.md#the-first-joins-after-a-load).
The aims were no refusal and a p99 of 500 ms in the first 10 s, a warm p99 of 16 ms, and 4,000 joins a second. After the first attempt only the refusals had gone, and on the reference set-up the first 10 s were worse than the release's. [The second](#the-second-attempt) found why.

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

## The second attempt

One node on four cores stood in for a sixth of the reference set-up. It had 240 shards of orders, 100 joins and 10,000 writes a second, and a client on two other cores. Its JVM was told of 24 cores, as those six are.
That reproduced the seconds of delay. The machine was busy and its speed drifted, most runs were under a profiler, and **each figure is one run.**

The node was full for ten seconds. Beyond its warm load it had about 10 CPU-seconds of optimising compilation to do, 4 of building and 2 of the load's last checkpoint. It had eight threads for that compiler, which took 40% of the cores.
So queries got a third where they needed nearly half, and the builder, which would have made them cheaper, got a quarter of a core.

| first 10 s: p50, p99 in ms | 12 compiler threads | 3 |
| --- | --- | --- |
| 10d010e9 | 1,561, 3,792; and 152, 2,791 | 48, 2,397 |
| A: one query at a time tries declined numbers, and a small join index waits up to 4 s | 2,624, 4,584 | 2,044, 5,475 |
| A and D: no delay for methods that were lukewarm in training | | 2,050, 3,803 |
| A and R: the rehearsal | 62, 2,438 | |
| D and R | | 36, 1,523 |
| A, D and R | | 27, 364 |
| A, R and P: a first load builds its keywords' postings | with D: 62, 2,573 | 45, 758 |
| **A, D, R, P and G: a young generation of at least 25%, marking from 45%** | | **15, 172; and 16, 192** |

**No change does much alone.** The rehearsal and fewer compiler threads need each other, and A shows only beside both. P and D are not shown to gain anything by themselves, beyond the 6% of the first queries' CPU that P takes out of the profile.
Rows differ in their training too, which matters: with the one of row A, the loop that unpacks a column was interpreted for seconds, we suppose while it waited for the optimising compiler. No profile with the rehearsal had that.

`cluster start` gives its nodes their share of compiler threads. A node on a machine of its own keeps the JVM's choice. Two nodes with a replica each, sharing six cores with their client, went from 318 and 2,526 ms to 17 and 802, though only the first were told of 16 cores.
On half of `rides`, which nothing was tuned on, the stand-in ran 10d010e9 and the new build alternately at 70 joins a second. Its p99 was 466 and 457 ms, against 130 and 117, and its median 8.1 and 8.8, against 8.3 and 10.1. The load was no slower.

**The reference set-up has not confirmed this.** Its host withheld 20 to 56 CPU-seconds for each 100 that it gave, and warm medians were 10 to 96 ms. In that state everything together gave 237 and 2,210 ms, and 270 and 2,348 without the rehearsal.
Four runs that lacked the fewer threads, D, or both P and G had medians of 1.8 to 4.6 s, and the one without D, on the worst host, refused 1,169 joins.

**The price:** the load took 19 to 24 s with the rehearsal, and mostly 17 to 22 without. It gets through about 400 of its 800 queries in that time. A small join index comes up to 4 s later.

### What failed

- **Wrong guess: that trying numbers was the cause.** The tries were a tenth of the queries' CPU. `key_numbers=off` gave 18 and 1,240 ms once, and 902 and 3,161 the next time.
- Lowering the priority of flushes, merges and checkpoints in the operating system: 146 and 2,914 ms beside A. With the optimising compiler lowered too, 2,417 and 5,392, or 74 and 1,556 after a rehearsal. A thread also hands its priority to any that it starts.
- Doing without `SkipTier2IfPossible`: 1,224 and 3,752 ms beside A.

### Warm joins, again

The profile is as flat as before: selecting numbers has 13% of the queries' CPU, the session and its output 13%, the slabs' unmerged rows 8%, and planning and encoding 4% each. No step was removed.
In a flood soon after the load, the stand-in answered 405 joins a second with A, 627 with D and R too, and 724 with everything. Its median at 100 a second was then 7.6, 6.6 and 5.7 ms.

### A p99 of 12.7 s beyond capacity

That run offered 4,000 joins a second over 2,000 connections, and 2,000 a second were answered. So a query was in the nodes for about 1 s, too short to be refused, and the rest of the backlog grew in the generator. The release answered half as many, and so reached the 2 s.
That is arithmetic, since the run's samples are gone. With 8,000 connections, answers had a p99 of 2.2 to 2.6 s from when they were sent in five of the six runs above, and 3.0 on the worst host.

Looking for it showed a real fault. `ColdStart` excused late queries until the queue emptied or passed 6 s of work, and clients that each wait for their answer can stay between the two for ever.
The stand-in refused under 1% of the queries of 3,000 such clients, which at its rate means 4 s each. Excuses end after 2,000 answers or 20 s. `NoCollapseTest.freshNodesRefuseAFloodOfSuchClientsOnceTheyAreWarm` failed before, and two real nodes then had a p99 of 2.1 s under that flood.

### The fault check

On six busy cores, seed 302 had no violation with all of this, in one run. 10d010e9 with only the flags D and G broke promise 6 three times there.

**Seed 230 still breaks promise 9.** Its flood of heavy queries met fresh nodes that served 14 a second, and 103 of 2,161 had no answer in 10 s. Its other three faults broke nothing.
We suppose that the cause is `ColdStart`, whose least bound of 32 queries a node is over 10 s of such work. Excusing only nodes that have hardly been asked would end that, but also the excuses after a replay. That was not tried.
