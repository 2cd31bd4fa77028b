# Exports of a large join

The export of `explosion` joins 2,000,000 suppliers to 600,000 orders and returns every row. The aim is 3 million rows a second to one client.

Unless a table says otherwise, figures are single runs on six virtual machines of 4 cores, about 1 ms apart, with 2.5 GB heaps and no replicas.

## The problem

Only joins under an aggregate or a limit were [divided](big-joins.md), because a share answers in one reply. So one thread took in all the
suppliers (604 ms), hashed them, and probed with every order (328 ms). The first row came after 0.9 to 1.1 s, and the rest at 1.2 to 1.5
million a second. Dividing had been tried once, on a machine too busy to show a gain, and dropped because a result too large for a reply
was computed twice.

## Ways for a share to return any number of rows

The difficulty is a node that dies after some of its rows have reached the client.

| way | trouble |
| --- | --- |
| keep the share running, and pull pages from it | it needs a lease, a slow reader pins memory on every node, and a stand-in still has to be told where to go on |
| many small shares, each in one reply | every share costs each node a pass over its distinct keys, however few its own |
| split a share by the orders' shards when its reply overflows | the first try is wasted, and one real-size shard may overflow alone |
| **stints** | the share's table is built again for each |

Only the last was built (50cb203). Once a share has a reply's worth of rows, it asks for no more pages of the orders, joins those that are
on their way, and replies with the rows and its scan's cursors. The next stint is a new call that starts at those cursors. So a node still
keeps nothing between calls, a stint is all or nothing, and the retries and hedges that shares already had needed no change. The coordinator
starts a share's next stint when it begins to read the last, which is the back-pressure.

Two things had to be ruled out, since each would repeat or lose rows. A cursor names a batch of keys, and two nodes that fill the same table in
different orders make different batches: so a stint's keys always go as a filter. And a join that reports its table's unmatched rows at the end
cannot stop halfway: it is divided, but in one reply or not at all.

The export takes one stint a share. One of 8.9 million rows took four, which read the suppliers four times and the orders once.

## What it gave

Million rows a second from the first row to the last, and in brackets from the query's start. No writes.

| client | 600,000 rows | 8,900,000 rows |
| --- | --- | --- |
| on the coordinator's machine: pgjdbc, 50,000 rows a fetch | 3.1 to 3.7 (0.9 to 1.5) | 3.5 (2.5, 2.8) |
| there, the same protocol, only counting rows | 3.6 to 6.0 (1.5 to 1.8) | 3.6, 4.0 (3.0, 3.1) |
| there, HTTP | 2.8 to 4.1 (1.3 to 1.6) | 3.7, 3.8 (2.8, 3.0) |
| on another machine: PostgreSQL's protocol | 1.2 to 1.7 | 1.2 to 1.8 |
| there, HTTP | 1.7 to 2.2 | 2.2, 2.4 |

I first took the last two lines for a fault in how we write to sockets. A bare socket between those machines carried 100 MB a second, and a row
is about 60 bytes. So an export cannot be timed across them.

The first rate flatters the small export, whose rows are all made before the first is sent. The larger one is there to show a rate that no
buffer can explain. **Counted from the query's start, the small export misses the target:** it would have to end in 200 ms, and the join
alone takes that long.

What limits the rate now is the connection's one thread, which spends about 250 ns on a row, and pgjdbc is little faster. Encoding rows on several threads,
or on the shares' nodes, would lift the first and not the second, and was not built. Nor was fetching the suppliers' names last: three in four are
read for nothing, which was a tenth of the export's CPU.

## Beside the writes

On the reference set-up, beside 20,000 writes a second, **the target is missed.** Three runs of 6e57751, in million rows a second from the first row to the last:

| client | 600,000 rows | 8,900,000 rows | the latter at 6be2ca6 |
| --- | --- | --- | --- |
| pgjdbc | 1.5 to 2.1 | 2.2, 1.9, 2.4 | 1.6, 1.8, 1.2 |
| the same protocol, only counting rows | 1.7 to 2.6 | 3.2, 2.4, 3.7 | 1.7, 2.1, 1.2 |
| HTTP | 1.2 to 1.9 | 2.3, 1.8, 2.5 | 1.8, 1.8, 1.1 |

These runs were not profiled. They came too late to act on, and they reopen the case for encoding rows on several threads, at least for HTTP.
[results/explosion.txt](../results/explosion.txt) has them all.

## Memory

Replies can wait for a slow reader, so the coordinator is charged for them. At first a refusal failed the query. That was wrong, since
spilling operators fill the budget on purpose. Now the reply is dropped, and the coordinator runs the rest of that share itself, at the reader's pace (f66ba30).

Six exports of 8.9 million rows at once, on 2 GB heaps, all ended within 10.2 s, with their rows thrown away on the coordinators. Four of the six nodes
had one full collection, so that is close to what such a heap bears.

## Tests

`SharingTest` kills a node between two stints, and asks for exact batches under a small cap. It caught both bugs that I planted: batches in a stint,
and a stint that starts inside a shard without reading in order. The second only after an assertion was added for it. `RandomPlansTest` runs with
pages of one byte, small shares and lost replies.
