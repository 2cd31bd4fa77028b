# One memory pool, and idle cursors

## The problem

Seven budgets each took a share of the heap: columns 40%, queries 40%, views 17%, HTTP requests 12%, memtables 8% (16% before a writer
waited), PostgreSQL messages 3%, and 64 MB of writes under way. They added up to more than the heap and none knew of another, in a process that
exits on `OutOfMemoryError`. [Bounded batches](bounded-batches.md) left that open. And some 25 cursors that had fetched a page and then
thought filled a node's memory for queries, after which other clients' queries failed.

## The pool

`MemoryPool` is 70% of the heap, or [down to 55% of a small one](#afterwards), with a child for each use. [The manual](../docs/operating/resources.md#memory) has the shares. There is one rule: a
child's claim is the larger of its guarantee and what it holds, and the claims must fit.

Only this design was built. These were weighed on paper:

- **Fixed shares that add up.** Columns would have had about 20% of the heap where they had 40%, on nodes whose queries mostly hold nothing.
- **Lending idle guarantees to the caches as well.** That frees another fifth of the heap for columns, but a write would then have to wait while
  a column is copied off the heap. As it is, a charge within a guarantee never waits for anything, and columns can still have 46% of the heap.
- **A thread that takes memory back.** A query may charge hundreds of megabytes at once, and would allocate them before that thread had freed
  anything. So the thread that needs the memory takes it, with no account locked.

A charge takes the locks of its own query's accounts, and then one atomic addition on the child. Before, it ended in a lock that all queries shared.
Two charges that race for the last bytes each add first and look afterwards, so at least one sees the other and backs out.

Memtables and columns cannot ask first: a committed write must be applied, and a column's size is known once it is built. They record what
they took, and keep within an allowance that shrinks as others grow. Dictionaries cannot be taken back, since every cached column of a field refers
to one. They are held to three fifths of the columns' limit, about the 27% of the heap that they had before.

## Idle cursors

An idle cursor held the page in hand, decoded, and up to one more from every node, at 8 MB each. Or it held a whole sort. Narrow batches in its
output buffer were not charged at all.

- **Run the query to its end, onto disk**, as PostgreSQL does for `WITH HOLD`. That frees everything, but 300 clients that each look at the top
  of a large index would have it written out 300 times. Not built.
- **Drop everything, and run again to the same row.** The order of rows depends on which replica answers first, so there is no same row. Not built.
- **Built: some of each.** The pages that have not been touched are dropped. Each remembers the cursors at which it began, so a new exchange reads
  them again at the same cut. What is in hand is finished into a file, up to twice what the query holds. The first batch is cut to 64 KB, because the
  client's connection keeps the batch that it is in the middle of.

The plan had been to free build sides too, keeping only their encoded form for the workers. Reading `StageSplit` showed that an export joins on its
coordinator, so there was nothing to gain. Build sides stay. They are what can still fill a node, and so there is a last resort: once idle cursors hold more than a
quarter of the queries' memory, a query that would otherwise fail closes the largest. A plain cap was rejected, as it would close one honest cursor
with a large build side on a node that has nothing else to do.

The price is that a client that thinks for over a second between pages has some pages read twice or more.

### Measured

`standard` on six machines of 4 cores with 3 GB heaps, and a seventh for the client; 300 joins and 20,000 writes a second; three pairs of
30 s, alternating, with the same seed in a pair. A sample of the answers was checked in each.

| | joins, p50 ms | joins, p99 ms | bulks, p99 ms |
| --- | --- | --- | --- |
| no idle cursor | 12.9, 9.9, 11.1 | 47, 40, 62 | 95, 75, 109 |
| 900 idle exports | 11.7, 9.5, 10.5 | 47, 44, 52 | 109, 83, 102 |

All 900 opened each time. On the two nodes that we looked at, 150 cursors held 92 to 95 MB of heap and 120 to 145 MB of disk, and no thread. No column left the heap.

With 1,000,000 orders and 2 GB heaps, one node took 300 cursors of the whole index, 300 of a join with all 20,000 suppliers, and 16 of a sort,
each kind in turn. None was refused, and a light join and a write went through after each step. The 300 joins held 711 MB with their build sides.

## What the fuzzer found

`HungryTest` passed seeds 2 and 3, 100 rounds each. We then ran its rounds on six machines at once, each with three nodes of 1 GB. Four of them first loaded 900,000
documents of 60 numbers and kept querying every column, which put 360 to 390 MB of columns on each heap. There the first hungry rounds sent
over 300 MB of them off the heap, as intended. They do not come back until their segments are rewritten.

690 rounds passed, and in one (seed 6512) a node ran out of heap. The dump showed 275 MB in no account: a `match` had made a memtable index
the two million distinct words of one 15 MB document, while Lucene was flushing another with about 150 MB. We had guessed that flushes or Raft's cache would be
the next culprit; Raft held 43 MB. That index now counts as part of its memtable, and leaves out long texts and whatever comes after 16 MB, which are searched word by word.

After that fix another 380 rounds passed, seed 6512 four times among them, and two went wrong. So the fuzzer could still end a node with a heap of 1 GB.

- Seed 6517, with the columns loaded: out of heap again, with no single culprit. About 190 MB were documents in memtables that readers held. A memtable
  leaves its account when it is flushed, though a running scan keeps it. Another 150 MB or so was a flush, and 120 MB an update's buffers.
- Seed 6750: a node froze for five minutes, until we ended it. One carrier thread used a whole core, and the JVM could not be attached to, as if it could not reach a safepoint. We
  did not get that thread's stack. That seed has a `strpos` in a text of 15 MB of `x`, and `String.indexOf` is quadratic on a long near miss and has no safepoint. So
  `strpos` now finds a long needle in one pass. That this was the cause is a guess.

### Afterwards

**Neither failure came back when its seed was run again**, once each, ten rounds, before the two changes below. A seed fixes what is sent, but not the timing, nor what earlier
seeds left on the nodes. And `strpos` was mended by then. So that the seeds pass after the changes shows little.

`replace`, `split_part`, `LIKE` and `ILIKE` now share `strpos`'s search, and `trim` looks a long list of characters up in a set. `LongSearchTest` gives each a near miss of a million
characters in a text of eleven million. On the old code none of its five cases had ended after a minute; now they take under a second together. The search
was Knuth, Morris and Pratt's, whose table took four uncharged bytes for each character of the needle. It is now a rolling hash, which takes none.

What seed 6517's dump showed, some 460 MB, is still not counted. It depends on the size of documents and not of the heap, and 30% of 1 GB is 307 MB. So the pool's default is now the heap less 512 MB, but
from 55% to 70% of it. A heap of 1 GB has 461 MB of slack, and one of 2 GB or more is as it was. Below 55% a query could not have the 30% that `query_memory` promises.
The price, at 1 GB and below, is a fifth of every share of the pool, the largest request included. Charging flushed memtables until their last reader leaves would be exact, but
then a slow scan could make writers wait for a flush that frees nothing. That was not built.

With both changes, on one busy machine, 160 rounds passed and none failed, ten for each seed: 6517 and 7001 to 7003 with 900,000 documents of columns loaded, 7101 to 7107
with 500,000, and 6750 to 6754 with none. The failures had come about once in 400 rounds, so
**this does not show that a node of 1 GB can no longer be ended.**

## Settings

Sixteen system properties were read in five classes, and a misspelt one did nothing. `NodeSetting` now lists them all, and a node refuses a name
or a value that it does not know. We did not make settings of the children's shares: nobody has needed one, and they must add up.
`cutline.slow_query_ms` became `cutline.slow_query`, which takes a unit.

## What is still open

`translate`, and a piece of a `LIKE` pattern with a `_` in it, can still take the product of two lengths. That holds one thread, not the collector, and cannot be cancelled.

Flushed memtables that readers still hold, the plans of views, parsing, Lucene's buffers, and Raft's log cache are in the slack. [They have since been bounded](bugs/32-memory-charged-to-nothing.md), each on its own.
An answer that came from a view, of up to 8 MB, counts against its session's limit while a cursor holds it, but not against the pool.
A divided join does not drop its pages when its reader is idle; it only runs on into the file.

## The shares and thresholds at 10d010e9

One pool, of `cutline.memory`, holds all that a node accounts for. Each use has a guarantee, which is kept free for it, and a limit. Between
the two, memory goes to whoever needs it. When the pool is full, a use takes memory back from those above it in this table, from the top down.

| use | guarantee | limit | when memory is short |
| --- | --- | --- | --- |
| `plans` | 1% | 4% | Cached plans and samples are dropped. |
| `columns` | 8% | all that is not guaranteed to others: 66% | They move to native memory, or are dropped once that is full. Dictionaries stay. |
| `memtables` | 12% | 24% | They are flushed at half of what they could have. From five eighths writers are slowed to the pace of the flushes, and at all of it they wait for one. |
| `wide_documents` | none | none | What applying, flushing and merging take, for jobs of over 1 MB. One waits for another, and none is refused. |
| `logs` | none | 18.5% | The newest log entries, and the results that are kept for resent writes. They keep this budget, however many groups a node has, and it comes from the slack. |
| `short_requests` | none | 12.5% | SQL messages of 2 to 64 KB. They keep this budget. |
| `fields` | none | 25% | What Lucene knows of the fields of wide segments. New rows of wide indices are stored without columns. |
| `segments` | none | none | Filters of ids, at about a byte a document, and tables for decoding text, of which the oldest are dropped beyond about 4%. Nothing is refused. |
| `queries` | 6%, for light ones | `node_query_memory` | They spill, or start over. At last one fails with 53xxx, naming the setting. |
| `sql_requests` | 1% | 4.5% | 53xxx. |
| `http_requests` | 8% | 18% | 429. |
| `writes` | 6% | 64 MB | 429. |

Percentages are of the pool. No query can take what is guaranteed to writes, and no heavy query what is guaranteed to light ones, which
are those that hold less than an eighth of that guarantee. `off_heap_columns` and `projections` share `cutline.off_heap_memory` in the same
way. The first is guaranteed an eighth, and the second a third.

A request whose client has kept the node waiting for a second in all, to send it or to read an HTTP reply, gives way as soon as another needs
its memory. An upload then gets 429, and a reader loses its connection. Each megabyte of a reply earns a second back, and one second can be earned in advance.
The body of a query counts as `queries` once it has been parsed.

HTTP requests and writes of up to 1 MB have a reserve of a quarter of their guarantee, for when larger ones fill the rest. SQL messages under 2 KB are always let in. HTTP headers that have yet to arrive in full
share a sixteenth of the heap, and beyond that the connections that hold the most are closed.

A `GET` of a document over 4 KB is charged to `http_requests` at twice its size, and to the leader's `writes` until it is sent, where such documents may fill a quarter. It gets 429 if either lacks room.

A committed write cannot be refused, so replicas take turns. Applying entries, reading and rewriting documents, parsing them for a late field, flushing and merging each have a lane for small
jobs and one for large ones, of a tenth of the pool each. Each job is charged to `wide_documents`. One that is wider than its lane, or for which the pool has no room, runs alone in its lane.
Memtables that hold a document of over 2 MB, as parsed, are flushed one at a time beside those lanes.
Such documents wait for their flush in 6% of the pool, beside the other memtables. Shards that hold few of them have 3% more, and an entry that fits there goes at once.
While there is no room, a write with a source of over 1 MB waits at its leader, outside the log, and other writes pass it. It gets 429 after 15 s, or at once if such writes fill three quarters of `writes`. On a follower it waits in the log. Indices take turns at the room that a flush makes, and so do the shards of each.
The words of one document may take 24% of the pool in Lucene, which is about 2.8 million different words with a heap of 1 GB. Those after that are not indexed, and `match` reads that text through.

A scan may keep a memtable after its flush until another 12% of the pool has been flushed. Its page then starts over, at the same cut. The checksums of open files take 0.8% of their size in native memory, besides `cutline.off_heap_memory`.

The charges are estimates, and the pool does not count such memtables, half-read headers or the collector's own room. The rest of the heap is for those: 30% of a heap of 2 GB or more, and 45% of one
of 1 GB. That is an allowance, not a bound. With 30% of 1 GB, documents of
15 MB beside queries at their limit exhausted it once in several hundred rounds of a fuzzer, and [too few have run since](memory-pool.md#afterwards) to rule that out.

Lucene keeps about 800 bytes for each field of each segment, so 100 shards of 1,000 fields want 80 MB for each segment that they have. That is charged to `fields`, but for 32 KB a segment. Once it is full, an index of more than
about 40 fields has its new rows stored without columns, and the log says so once. Queries then parse the sources of those rows, and of older ones that are merged with them, until they are written again. That is right, but slow: use a larger heap, or fewer shards.
