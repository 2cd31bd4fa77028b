# Rows as bytes

## The problem

Joins that return many rows were where Cutline lost to ClickHouse, and a large buyer set the p99. A profile of an export put 45% in the encoder, which turned strings back into the UTF-8 that they had been made from, and 8% in the collector, copying them.
A buyer's keys were codes in the orders' table, became strings to be put beside the suppliers' rows, and were then looked up in the dictionary to be codes again.

The set-up is that of [totals by subtraction](totals-by-subtraction.md). The client shared the three cores, and only counted bytes. Differences under a fifth are noise. Each answer's digest was the same at every step.

## The roofline

An exported row is 67 bytes. It is read from the join index, gathered, cut into pieces, spelled, and copied to a buffer and into the socket: about six copies and five values, or 50 ns on a quiet core.
A buyer's row has about nine cache misses, which come to 100 to 400 ns if they overlap. A prototype without versions, tables or a network took 230 and 270 ns.

## What each step gave

CPU-ns a row, and for the export also million rows a second from the query's start.

| step | a buyer of 173,000 rows | of 3,200 | an export of 483,000 | as `COPY` | over HTTP |
| --- | ---: | ---: | --- | --- | --- |
| before | 2,115 | 7,200 to 11,900 | 882, 2.0 | 2,125, 0.7 | 1,053, 1.6 |
| text as UTF-8, keys as codes, and a writer for each column that is called for each value | 1,499 | 11,900 | 665, 2.5 | 644, 2.5 | 774, 1.9 |
| encoders that spell a column at a time, origins' columns by number, and keys' codes kept sooner | 959 | 3,470 | 452, 3.9 | 378, 4.7 | 474, 3.4 |
| numbered ids from the cache, and a join table by code. The join index had got its classes, and the machine was busier | 834 | 2,219 | 406, 3.1 | 364, 3.4 | 427, 3.2 |

The third line has three changes. By their shares of the profiles, the encoders saved 100 ns a row of either query, and the origins' columns 100 of the large buyer and 25 of the export. The codes made all the difference to the small buyer.

## The design

**[`Utf8Text`](../core/src/main/java/io/cutline/core/data/Utf8Text.java)** is a third form of a column of text, beside strings and codes. Whoever asks for strings still gets them, so no operator had to change.

| option | verdict |
| --- | --- |
| views into shared bytes, as Arrow has | A gather would copy nothing. But a hundred kept rows could pin a hundred batches, and no budget would know |
| **bytes side by side, for values of up to 256** | Built. A gather copies, 16 bytes at a time. A join cannot multiply a wide value, since a column that has one stays strings |

It is charged as the strings that it may become, so no budget got looser. Only a reader's pieces are cut by their real size. Its bytes on the wire are those of strings, so no wire level was needed.

**The encoders** spell the plain values of a column in one loop, and a second loop copies cells into rows. A row with an escape, a zero byte or a wide value goes to the earlier code, which the tests hold the loops against.
**Our first version failed:** it chose a writer for each column, and called that for each value. We expected 50 ns a row and got 250, since nodes run with little inlining, and each value took four calls.

**Origins lay out fetched columns by number** ([`OutputColumns`](../shard/src/main/java/io/cutline/shard/numbering/OutputColumns.java)). A slot's row never changes, so the layout needs no versions: what it lacks is read from the row.
It is built in the background once such reads have cost what it will. A cache that fills value by value would need no build, but what it holds would depend on which rows were asked for. A cache by segment would outlive an epoch, but keeps the two searches that lead from a number to a row.

**The order's own columns.** A scattered row's keyword took 5 to 8 µs, since its block must be decoded. That was most of the "10 µs a row" at the real size. Codes were kept only once an eighth of a segment had been read in two minutes, and the query that tipped it waited a second for the build.
We measured a read at over 32 rows of a build, so now it is a 32nd within an hour, and the background builds. Numbered ids are kept likewise.

## What it costs

| what | memory |
| --- | --- |
| a laid-out text column | its bytes and 4 more, a row. It is dropped first when numberings have used half their room |
| any other | 9 bytes a row |
| the codes of a key, and numbered ids | about 3 and 2 bytes a row of the segments that have paid, within the cache of columns |

## What is left

- **The aims were 0.3 µs for a buyer's row, and 10 million rows a second.** Both are missed by about three times, and no function now has over 6% of either profile.
- An export uses 1.3 cores of three. One thread encodes a connection's rows, for a third of the CPU, so about 7 million rows a second is its limit until several do.
- A plain scan of 1.6 million rows of 94 bytes went only from 914 to 548 ns a row. It was not profiled afterwards.
- Nothing here was timed beside writes, on several nodes, or at the real size. The one [slow run of `explosion`](what-the-fixes-cost.md) was not looked for.
