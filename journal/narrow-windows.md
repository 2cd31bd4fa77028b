# A narrow window against many keys

**The problem.** "By country for the last days" reads 2% of the orders, of all the suppliers. A join index holds each key's rows together, so it tested all 33 million rows of `slice`, twice over for a [left join](totals-by-subtraction.md).
Running sums spare that, but only for plain counts and sums by the suppliers' columns, and they still search each class's rows.

| option | verdict |
| --- | --- |
| bands of time in the slabs | [Weighed before](layout-by-classes.md), and every look-up by key pays for them |
| make the window the table, and fetch its keys' suppliers | About 0.6 µs a row, and a further round |
| **read the window from the shard's segments, and look up each row's class** | Built, as [`WindowJoin`](../joinindex/src/main/java/io/cutline/joinindex/scan/WindowJoin.java). Segments lie roughly by time, a key's code is its id, and the worker follows each id's class anyway |

It is the worker's own choice, behind the same `JoinScanner`, so nothing new is sent, and any steps may follow. It looks only at joins to a quarter of all keys or more, so the usual mix never pays for the question.

Classes change under it. It notes the log's position, reads the classes of 32,768 rows, and only then asks for the exceptions, as a layout does. To ask only when the position had moved would be wrong, since a change shows a moment before its position does.
If the log no longer reaches back, the node declines, and the join goes by numbers.

It needs the key's codes in the window's segments, which take a second each to build. It never waits for that: until the background has built them, the slabs serve.

`overview`, in CPU-ms as in [few groups](few-groups.md), for the same two queries of 13 days or less: 205 to 240 by the slabs, 190 with running sums, and 136 by the window. A table of each class's tag, and a loop of their own for the plain rows, took that to 90. It visits 0.66 million rows a term in place of 33 million.

**What is left.** The inner and the semi join each read the window, and a third scan totals it. One pass that also gave the rows without a member would cost about half, and serve extremes and medians too. The planner would have to know beforehand that every worker will choose it.
