# Light joins: the fixed cost, and what happens near saturation

## The problem

At 8feec3c a join that found a hundred rows took 7 to 9 ms, nearly as long as one that visited 100,000. And 1,200 joins a second
either ran on 15 cores with a p99 of 48 ms, or on 21 with a backlog that never cleared. So a join cost twice as much in an overload
as outside one.

A profile at 1,000 joins a second was flat. Of the queries' CPU, about 30% went on waking threads and on the network, 22% on the
scan and join of the orders, 12% on encoding, and no single method had over 6%.

## Fewer threads

A join of two scans passed through 17 threads one after another, and woke about 28 in all. Now (57a0af0):

| change | saves |
| --- | --- |
| A small message goes into the socket from the thread that made it (`Outlet`). Netty still reads, and takes what does not fit | 2 hand-overs for each remote request, and 1 for the answer |
| A query's thread scans its own node's shards while it waits for the others (`Pages`), and that page is not encoded | 3 or 4 wake-ups a scan |
| Calls on a connection share one timer, and the scheduler wakes its thread only if it would oversleep | 2 to 4 wake-ups a query |
| A cancellation has no stack trace. Every query ends with some | 4% of coordinators |

**Wrong guess: the hand-overs were most of the 7 ms.** With no writes, `buyer` went from 4.9 to 4.5 ms and `search` from 5.7 to 5.0.
That is one run each, on different machines, so it shows only that the gain is small. Nor was it the compiler: once warm, 98% of the
Java samples were in optimised code. What is left is a long path that finds nothing in the caches. The hottest lines are first touches
of arrays and of class data, on virtual machines where a miss in the TLB is dear.

Not built: running the query on the connection's thread, which would save two more hand-overs but let heavy queries hold the carriers
of all connections. And text that stays as bytes from shard to client: the profile promised 3 or 4%.

## One projection for a node's groups

A key's rows lay in three projections on a node, one for each group, with about 11 rows in each. The cost was the misses for each
key, and not the rows. We had ruled out one projection a node because a query may read only some of the groups. Sorting by key *and then
by group* answers that: any set of groups is one or two ranges, and no other row is visited. `Bundles` joins groups up to 2.8 million
documents (bbcff00).

Two smaller things followed from the next profile:

- A superseded row cost three misses to dismiss. A projection now notes each second which rows are superseded, and a reader that is
  past that note looks at one bit (`Settled`). Tests of visibility were 5.4% of the queries' CPU, and are about 2.5%.
- The first scan at a new cut brought the projection up to date, some thousands of writes, while other scans waited. A busy
  projection now follows in the background every 100 ms. That was 2% of the queries' CPU, in lumps of several ms.

## Saturation

A backlog waited among the workers, up to 64 queries from each node. There every request outlived its patience, so it was watched,
its node was pinged, and about one in eight was hedged. The nodes' waits differed by chance by more than the price of asking one more
node, so scans spread over three or four, and each paid for decoding and looking up the keys.

Two cures, tried in one cluster that switched between them every 6 s, so that all shared the same machines and compiled code. Joins a
second in each period, saturated, beside 20,000 writes a second, on six virtual machines of 4 cores about 1 ms apart:

| | offered 1,200 | offered 1,900 |
| --- | --- | --- |
| neither | 1,031, 961, 933 | 898, 984 |
| start at most 8 young queries a node (`Pacer`) | 1,034, 804, 893 | 921, 1,017 |
| price another node higher when every node has a queue | 1,012, 1,025, 1,090 | 945, 944 |
| **both** | **1,206, 1,296, 1,263** | **1,127, 1,165** |

We would have dropped either, had we tried it alone.

The table is of the second cure's first form, which added four times a request's usual delay to the price. That failed a simulated
fault test: beside a paused node some scan took over 15 ms. We blamed the network's share of the delay and counted only the wait for a
core, and it still failed, on an addition of just 0.4 ms (a521b8d has that failure). The price is now the larger of the two, so a cluster
with no queues chooses as it did before.

The nodes were still 17 to 33% idle. So, with both cures on, we tried 16 young queries and 12 scans at once in place of 8 and 4:

| | 4 scans | 12 scans |
| --- | --- | --- |
| 8 young queries | 979, 1,115, 1,045, 832 | 1,075, 1,199, 1,149 |
| 16 | 1,078, 1,036, 1,042, 1,047 | 861, 945, 910 |

That shows no clear way, and neither was changed. This cluster was slower than the first throughout, while the hosts were busier.

[first-timings.md](first-timings.md) has the figures for all of this together, on the reference set-up. The changes were not timed apart there.
