# A tree for scans

## The problem

A coordinator sent one request to each node that it read from. On 1,000 nodes that is about 360 requests for one scan of the
orders, each with its own copy of the keys, and in time a connection to every node. The keys of one ordinary join are up to 90 KB.

## A relay is a worker that holds a range

Above 48 groups on 48 nodes, the coordinator divides the groups into at most 24 ranges and sends each to a relay. The relay runs
the same `FanOut` over its range, and divides it again if it has over 24 groups. It merges partial aggregates, top rows and limits,
and answers as a worker does: one page, and the cursors that remain. So [the one rule](scan-failover.md) holds at every level, and
nothing new had to be proved about rows arriving once. A relay keeps the fragment between pages, and never decodes it.

- **Ranges follow the ring, and not the groups' numbers.** Groups with neighbouring numbers share no node, so a range of them needs
  a node for each. They are chained by shared nodes instead, and a light scan on 100 nodes asks 40, where 34 is the least possible.
- **A range's relays are the three copies of one of its groups**, which the asker picks by a hash of its own name. Each asker keeps
  the same few peers, and all nodes share the relaying.
- **Only the coordinator may say that a shard is lost.** A relay that is cut off finds shards unavailable that are not. So a relay
  asks each copy once, and hands back what none served. The coordinator then asks those groups itself, as it does when a range's
  three relays have all failed.
- **A relay is given twice the usual time before a hedge**, so that its own hedge, of one request, comes before that of a whole range.
- **Workers under a relay make smaller pages** if their rows cannot be merged, or a relay's page would be 24 times the usual.
- **A relay's page ends** when the range does, or after a page's worth of rows, or 2 s. It then waits for every request on its way,
  which idles the faster workers. Keeping its scan open between pages would avoid that, but it would have a position to lose. That
  was not built.

Smaller clusters send the messages that they did, with one more number in a request. They were not timed again.

## In the simulation

One light scan of 480 shards, on the real placement ([all figures](../results/query-tree.txt)). Calls are those that the busiest
node makes or handles, with one coordinator. Peers are the most that any node has after 3,000 scans from random coordinators.

| nodes | calls: flat | tree | tree of 8 | all requests: flat | tree | tree of 8 | peers: flat | tree | tree of 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64 | 29 | 8 | 8 | 29 | 35 | 35 | 63 | 48 | 48 |
| 256 | 116 | 16 | 7 | 116 | 115 | 168 | 255 | 118 | 86 |
| 1,000 | 366 | 22 | 8 | 366 | 389 | 449 | 999 | 232 | 136 |

A fan-out of 8 has fewer peers, but a third level and up to 45% more requests, so the default is 24. It was not tuned on machines.

**The tree does not lower the average.** With every node a coordinator, the busiest of 1,000 has 1.4 calls for each scan in the
cluster when flat, and 1.2 with the tree. What falls is the work of one node for one query.

A relay that is killed or paused in mid-scan costs one hedge, 22 more requests to workers, and 25 ms. The test of that first had a
guessed bound of 385 requests, and failed at 388: a healthy scan takes 366. It now allows an undisturbed twin's count and one range.

## On 64 machines

`standard` on virtual machines of one core, about 1 ms apart, with 2,000 writes a second and the cache off. Their network costs CPU:
a machine used nearly twice what its process did. Half the nodes coordinated flat and half through the tree, so the two ran
alternately on one cluster, but with different coordinators. Every answer in the table was replayed and right.

| load | | p50, ms | p99, ms | a coordinator's process, % of a core | it sent, MB/s |
| --- | --- | --- | --- | --- | --- |
| 100 joins/s on 8 coordinators | flat | 46, 44, 45 | 416, 348, 253 | 30, 29, 28 | 15 |
| | tree | 42, 44, 45 | 194, 247, 224 | 30, 30, 29 | 6 |
| 30 joins/s on one | flat | 59,669 | 104,119 | 40 | 17 |
| | tree | 44, 52 | 238, 414 | 36, 39 | 12 |
| the first, with a node paused for 10 s and another killed | tree | 41 | 139 | | |

The tree had the better p99 in each pair, but flat always ran first and the cluster was still warming, as the last row shows. The
median is the same, **and so is the coordinator's own CPU**, which I had expected to fall: what falls is the bytes that it sends. One join
with 45,000 keys took 0.76 to 1.46 s flat and 0.33 to 0.89 s through the tree, in six pairs with equal rows. Its coordinator sent 70 MB
against 24, while the whole cluster sent 71 against 98. Under the faults no query failed, and no ten seconds had a p99 over 163 ms.

**This is far from 300 joins a second under 100 ms.** The most that was tried warm was 120, at a p99 of 327 ms, and the highest rate was not
searched for. Cold, the cluster fell behind at 40 and at 120 a second, with flat and tree mixed. Then 37 queries failed, since three or four
neighbours on the ring were too busy to answer pings, while the median node had CPU to spare. A group whose copies are all slow is hedged to all
three, which probably keeps them slow. That is not fixed, but [late replies no longer fail a query](bugs/50-overloaded-replicas.md).

**Wrong guess: in an overloaded cluster no node is silent.** The single flat coordinator filled its own link. Every worker then
seemed silent, leaving a silent node is free of the budget, and each hedge was one more copy of the keys on that link: its counter
reached 75,000, and it answered 3.5 joins a second. In the simulation a slow link gave 2,756 hedges where the budget allows 202. Now (47d6bdd)
nothing is free while over five nodes, and most of those in use, are late with pings. Restarted with that, and so cold, the
same node answered 12.5 a second with under 2,600 hedges. That is still not the 30, but a warm flat coordinator was not run again, so the
table's second pair overstates the tree's lead by an unknown amount.

## Samples without a copy

The planner samples its node's own shards. Among 1,000 nodes most hold none of the suppliers, and each asked shards 0 and 1 for
every query: a round trip for each index, and all to the same few nodes. Now each node asks a shard of its own. The second time that a
filter reads the same columns, it fetches about 1,000 rows of them, and from then on evaluates filters there. It fetches afresh when
the shard has had a write for every second document. These are statistics: they steer the plan and reach no answer, so they are
used with the cache off too.

Remembering counts by filter would have been simpler, but a query with a fresh date never repeats one. A filter that passes under 8
of the rows, such as one buyer's, still asks. A test counts the requests saved; **the time saved was not measured**.

## Tests

`RelayTest` runs the fault stories of `FanOutTest` through trees of two to four levels, and has passed 3,000 seeds. It fails if a
relay forgets its remaining cursors, leaks its fragment, or divides by group number. `RandomPlansTest` has three settings with a tree,
which all fail on a wrong merge, and one strain of the differential SQL tests has one. Two fault checks ran on six local nodes with a
fan-out of 2, with no violation: one strained (seed 71, 8 faults), and one with timing judged (seed 72, 11 faults).

With a tree forced on the other tests of big joins, 42 of 43 pass. The last got the right rows, but expects an export to need a second
stint, and a relay's pages were large enough to end it in one.

## Left open

- **Every worker that is asked still decodes and looks up all the keys.** More nodes therefore do not lower a node's work for a light
  join, and the tree does nothing about that. It is likely to be the next limit.
- Nothing ran on more than 64 machines, nor with three levels except on a few local nodes. The 2,000,000-key join was not run there.
- A node may talk to a spare relay or copy only when it hedges, so a network that is slow to reach idle peers slows the hedge.
- A relay admits every request, within the node's memory for queries, and merges outside the scans' turns at the cores.
- A worker's page overshoots by up to a batch, and a relay's by that much for each worker.
- A `LIMIT` that one worker has satisfied still waits for the relay's other workers, for up to about 3 s.
