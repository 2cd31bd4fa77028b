# Batches bounded in bytes

## The problem

A batch was 4,096 rows, whatever they held, and memory was charged after it had been allocated. So
`SELECT max(length(repeat('x', 1000000) || k)) FROM t` over tiny rows asked for 4 GB, and the worker ended with
`OutOfMemoryError`. To the coordinator that was a lost node. It sent the fragment to the next copy, and then to the last.
A join to one text of 1 MB did the same, and so did a scan of `_source`, which is what `backup` runs.

## The choice

Values are shared by reference, so a batch costs memory only where a value is made, read, written out or counted. The bounds
are at those places. A join's output is not measured: that would fetch every string of every narrow join, to no purpose.

| place | what happens |
| --- | --- |
| a scan | `BatchBuilder` learns each text's length before decoding it, charges, and ends the batch at 1 to 2 MB |
| an expression | A function says how much it may add before it runs. Past 4 MB `Scratch` drops the attempt and goes on with a quarter of the rows, down to one, which may take whatever the query is granted |
| many columns or aggregates | fewer rows to a batch |
| a sort, a spill file, the hand-over to the client | batches are split by bytes. A merge opens fewer runs when rows are wide |
| a page or a fragment on the wire | the buffer is charged each time before it grows |
| planning | A constant that grows by more than 512 bytes is not folded, but computed once for each batch |

All charges go to the query's existing account. The first 256 KB of each use are free, and then it is charged in steps, so
narrow batches hardly touch it. For wide work each charge is also a checkpoint, so it can be cancelled.

A worker ends a page only between two batches of its scan. A projection that makes one batch a thousand times as wide
therefore fails there. The query already started over, once, with less sent to the workers. That second attempt now also
makes its text on the coordinator, which streams and spills. This does not help a query that has given rows already: it fails
with `53200`.

A fragment that breaks its own limit, or wants more than half of the node's, is not sent to another copy. A smaller one
that finds a node full of other queries still is, because a healthy query must not fail for one busy node.

Only this design was built. We considered estimating an expression's width from its inputs before evaluating it, but
`repeat(k, n)` and `replace` have no useful bound short of looking at each row. We considered sizing a scan's batch from the
rows before it, but a run of wide documents after narrow ones defeats any average.

## Uploads that trickle

A body is charged as it arrives, and a client that then sent a byte every 30 s kept that memory for ever. A least rate
would refuse honest slow links even on an idle node. Instead, a request that finds no room takes it from uploads that have
waited a second or more for their clients, and those get the 429.

## What reading and the fuzzer found

`HungryTest` sends rounds of eight random statements and two bulks at once to three nodes with heaps of 1 GB. The build
before this work fails its first round. Eight rounds run with the tests; `-Dhungry.seed` and `-Dhungry.rounds` give more.

From reading the code:

- An update built a tree of the whole document, an object for each number of an array. It now streams the document.
- A bulk of tiny updates rewrites a wide document once for each, and a tail is flushed only between log entries. An entry may now
  rewrite 12 MB of a shard, and its other updates get 429.
- Finding duplicate keys keeps every key of the open objects. They are limited to about 100,000.
- `replace`, `split_part` and `match` made a list of all the parts or words of a text.
- `backup` fetched 1,000 rows at a time, a gigabyte in the tool itself. It now uses `COPY`.
- Ten statements at once, each with a list of 400,000 numbers, ended a node, as a script then confirmed. Tokens are now charged.

From longer runs, with a heap dump each:

1. Seed 2, about round 17: 478 MB of literals such as `1e131000`, which is 8 characters and 54 KB. They are no longer written
   out in a plan, and a statement may have about 400.
2. Seed 2, round 39: no single culprit. Queries were at their limit, while writes of 15 MB documents held as much again in tails, flushes
   and an update's buffers. Each shard also kept its last document for as long as it was idle. That is mended, an update no longer
   goes through a string, and the bound on rewriting, which was 32 MB, was lowered.

After that, seeds 2 and 3 each passed 100 rounds: 1,600 statements and 400 bulks. Statements have 2 s, so many end by timeout.

## What it costs

We compared CPU time for four narrow queries over 200,000 rows, before and after, on a busy machine, so only large differences
show. At first `max(length(upper(d) || n))` took 44 ms against 31, with a function asking for room twice on each row. It
now asks for 32 KB ahead, and took 26 to 29 ms against 25 to 26. A join with a sum, a `LIKE` on a text field and a top 100 were within
the noise.

## What is still open

The budgets for queries, column caches, kept answers, tails and requests add up to more than the heap, and parsing, flushing and
Raft's log cache are in none of them. Each is bounded, but all at their limits together can still end a node. That needs one
pool for all of them, which [came later](memory-pool.md), with what follows here.

Sessions' named statements are charged only when they are
long, and a cursor's parameters not at all.
