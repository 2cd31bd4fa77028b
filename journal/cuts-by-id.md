# Several queries at one cut, and a cut by its id

**The problem.** Six panels of one total disagreed in 7 of 80 refreshes, since each took its own cut. Only a `REPEATABLE READ` transaction could hold one, on one connection, and HTTP had none.

## Reading a cut again

| option | why not |
| --- | --- |
| The id carries the numbers | 4 KB for 544 shards, ids are numbers already, and a client could make up a torn one |
| The node that answered keeps it, and others ask there | an id names no node, and the cut would die with it |
| The assembler keeps them | a call for each query, and none after a failover |
| **Every node remembers the cuts that it is sent anyway** | chosen: no message for a query, and about 2 MB for 544 busy shards, by arithmetic |

A node that has restarted or missed a cut asks up to eight neighbours. An id just ahead of its newest is waited for, and any other is refused at once.

"Named in the last 30 s" slides: a long transaction's answer names an old cut, and so does each pinned read. So the leases that already keep old numbers carry those cuts' ids too. A short query's lease is gone before the renewal looks,
so a cut that was recalled is leased once regardless. Ten minutes end it, as they do a transaction, or one forgotten dashboard would keep every superseded row.

**Cost.** History is kept for 40 s, not 20, whether or not anybody pins: 4 s in which an answer's cut is not leased, 30 s, and time for a new lease to spread. At 20,000 writes a second that is at most 400,000 more superseded rows in the cluster,
for each replica. Its effect on speed was not measured. Keeping only the cuts that answers named would save nothing under steady queries.

## Side by side

The first plan was to open several results in one session, as portals are. That runs them in turn, since a query begins only when it is first read. So each gets a thread and a session of its own, which joins the request's transaction, and
runs as far as its first rows. Rows still stream, in order, and each query passes admission by itself.

Six grouped sums, on one node that shared three cores with its client. Medians in ms:

| documents | in turn | in turn, pinned | together |
| --- | --- | --- | --- |
| 5,000 | 53 | 52 | 18 |
| 2 million | 255 | 293 | 172 |

The node was cold and held 230 other indices, and the second row is of nine runs. In the console, a pinned count stayed at 2,000,000 for a minute while 499,456 of the documents were deleted.

A named cut can use the same setting, which refuses anything but digits.
