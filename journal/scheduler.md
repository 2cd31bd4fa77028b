# One scheduler, and admission at the door

## The problem

A query passed five throttles: a queue for ordinary queries, one for big ones, one for tasks of partitioned joins, a limiter that counted a query for
its first 50 ms, and two semaphores for the threads that scan. None heard of the others, or of any other node. The coordinator's operators, relays'
merges and views ran on pools of platform threads that none of them counted, and an open cursor kept its thread.

Nothing was refused until 2,048 queries waited on one node. Six nodes that could answer 1,500 joins a second, and were offered 3,000 for a minute, refused none:
the lightest waited as long as the rest, 53 s at the end, and so did those that came after the surge.

## The scheduler

[`CpuScheduler`](../core/src/main/java/io/cutline/core/cpu/CpuScheduler.java) runs each piece of query work on a virtual thread that computes only while it
has a core. It gives the core back at a checkpoint after 5 ms, and whenever it waits. [`RunQueue`](../core/src/main/java/io/cutline/core/cpu/RunQueue.java) is the
policy, and has no clock or thread, so the simulation runs the real one.

Three ways were weighed, and only the last was built.

| way | against it |
| --- | --- |
| Operators that can be suspended, as Trino's are | Ours push rows and block. Every one would be rewritten, spilling included. |
| Virtual threads on carriers of our own, with a priority queue | Any wait would free the core, and CPU time would be exact. But JDK 25 allows it only by reflection into `java.lang`. |
| **Virtual threads that take a core from us** | A wait must be marked, and one for a monitor keeps its core. A virtual thread has no CPU clock, so a task is charged for the time that it *held* a core, which is too much where nodes share a machine. |

It differs from Trino's multilevel queue in one way. Trino's top level waits for a running split's slice to end. Some of our stretches have no checkpoint (decoding two million
keys, building a column), so light work does not wait for heavy work at all: it may have as many threads as there are cores, beside the heavy ones that are finishing their slices.
Heavy work always keeps a quarter as many. The JVM gets more carriers than that can fill, since connections are virtual threads too.

Raft, cuts and writes are not on the scheduler. They keep their share because queries never have more than a few threads for each core that the operating system could run.

## The door

[`Admission`](../exec/src/main/java/io/cutline/exec/admission/Admission.java) is asked before a statement takes a cut, and before it is planned unless the client prepares it first.
Each reply says how long the oldest light task and the oldest heavy task on that worker have waited for a core. The window narrows while the worst node but one is above
7 ms (2 for heavy work), and widens while it is below. It moves with time and not with answers, so queries that are stuck on a lost shard widen it, where they would fill a fixed one.

Memory still has a queue behind the door (at first a class of its own, and now [two more lanes](../exec/src/main/java/io/cutline/exec/admission/Permit.java), with the rules of [big joins](big-joins.md)). Cores are no
measure of memory, and nobody knows what a query needs until it runs. While anything waits there, the door's window for long queries narrows.

### In order of arrival, or newest first

Both ran in [the simulation](../exec/src/test/java/io/cutline/exec/admission/NoCollapseTest.java): six nodes of four cores and a capacity of 1,553 queries a second. One seed of each is shown, in ms, from before guesses 5 to 8 below were mended.
"Newest first" is adaptive LIFO: it serves the newest once the queue is 100 ms long, and lets the old ones time out.

| | offered | answers a second | their p50 | their p99 | refusals' p50 | 1,000 clients that each wait for their answer |
| --- | --- | --- | --- | --- | --- | --- |
| in order | 2 times | 1,807 | 1,674 | 2,070 | 0 | none refused |
| | 5 times | 2,166 | 1,085 | 2,069 | 0 | |
| newest first | 2 times | 1,832 | 38 | 1,624 | 2,000 | some refused, on every seed |
| | 5 times | 2,271 | 36 | 1,779 | 2,000 | |

Newest first has by far the better median. But every refusal takes the whole 2 s and holds a connection meanwhile, and a pool of clients that the cluster could serve in half a second gets errors.
So queries go in order. A client that wants fast answers or none can lower `cutline.max_queue_wait`.

A quarter of each window is for queries whose shape takes under half the CPU of those ahead. Without that, light queries in a flood of 40 ms ones were mostly refused. With all of it, the heavier kinds
would starve; with a quarter each kept two thirds of its rate at five times capacity. (That is also why more are answered than the capacity: they are lighter.)

### Wrong guesses

The first four were found by the simulation, and the rest on real nodes, mostly by `check --faults query-flood`, which allows a p99 of 4 s.

1. **The long queries' window heard only the heavy delay.** At the start of a flood everything is slow, so a shape of light tasks was taken for long. Its window then heard of no queue and grew without
   end: a quarter of the capacity was answered, after up to 75 s. It now hears both.
2. **The heavy delay was that of the highest level that had a queue.** New arrivals passed quickly while the old piled up below them. Every level counts now.
3. **A shape's cost was its time by the clock.** In an overload a query of 3 ms and one of 40 both spend most of their time in queues, and the light one's p99 was 1.8 s. Replies now add up CPU.
4. **Coordinators would share the workers by themselves.** They all hear the same delay, so a window that was small by chance stayed small, and clients piled up behind it and were refused. A node whose queries
   have waited longer now tolerates a longer delay.
5. **Heavy work could wait 35 ms, and later 70, for a slice.** That is dozens of heavy threads on a node, each at a few percent of a core. In the check's flood, 144 of 2,294 joins that take half a second
   got no answer in 10 s. With a target of 7 ms the p99 was still 8 s.
6. **A queue's pace predicts its wait.** Not on nodes that have just started: they refused at once, on the pace of their first seconds. A query is now refused at once only after another has waited in vain, or
   behind 256 others.
7. **What was left of that p99 came from ignoring the worst node.** The long queries' window now heeds its own node too, and a shape of much CPU stays long however fast it ran (the simulation showed it changing
   lanes). That gave 6.4 s, and a heavy target of 2 ms gave 3.9 s and 4.4 s on two seeds.
8. **Silence means empty queues.** Only watching the gauges showed the rest: a window went from 4 to 55 in under a second, while its queries sat on other nodes that had yet to reply. It now widens ten times more slowly
   for 2 s after it has heard of a queue. The seed that gave 4.4 s then gave 3.2.

### A cold start is not an overload

After a first load, nodes whose code was not yet compiled refused 534 of the first 3,000 joins at 300 a second, a load that they served with ease ten seconds later. For its first seconds that cannot be told from a flood.
So [`ColdStart`](../exec/src/main/java/io/cutline/exec/admission/ColdStart.java) lets a query whose wait is up begin all the same, at first only in the first 10 s that a fresh node has a queue, and only up to about 6 s of backlog. On the
machines below, with no ahead-of-time cache, refusals went from 54 to none (one run each), and the p99 of those 10 s was 2.6 s. The price is that a real flood of a fresh cluster is answered late for that long.

### What 200 seeds found

The stories had been run with four seeds. With the 200 of CI, two failed.

- **Fresh nodes refused some queries, on 37 seeds.** All had come just after the 10 s were over, when the nodes were already gaining on their backlog. The exception now goes on until the queue has
  emptied or the bound on the backlog is met. A heavy flood meets that bound early, so it gets no more than before. A slight one is answered late for longer.
- **A query waited up to 235 ms behind stuck ones, on 8 seeds.** Stuck queries that changed lanes filled the long window faster than it could double, although every core was idle. One that changes lanes now
  brings its room along, unless a queue has been heard of in the last 2 s.

Real nodes had also refused queries at a light load just after an outage. A new story showed how that can happen: the stuck queries all go on at once, the window closes behind them, and newcomers wait in vain. It failed on all 200 seeds. An outage
(more than eight queries that have run for 2 s while no worker has a queue) now starts `ColdStart` again. That alone still failed on every seed, since the stuck queries used up the bound, so they are not counted against it.

Three runs of `check` on one shared machine then kept every promise that they judged: `query-flood` (seed 221, p99 2.6 s), and shortened forms of two strained runs that had seen refusals (seed 223 with four outages, and
seed 302 with six nodes, a kill and a pause). The shortened forms were not run on the old code, so they do not prove that those refusals are gone.

### The simulation

It fails with a door that never refuses (the old policy), with one that hears of no delay, and with one that heeds the very worst node.

## On real machines

Six machines of four cores and a generator of eight, `standard`, 20,000 writes a second, 6,000 connections, 300 joins a second with a surge of one minute. One run each, and a sample of each run's answers was replayed and right.
The machines were shared, and far noisier for "after", when some lost a fifth of their time to their host. "Before" is 7789aef. "After" is 7644bde, which also has a new exchange, write path and projections,
so the rise in rate is not the scheduler's alone.

| offered | | answers a second | their p99 | refused | unanswered | writes saved | from 5 s after: p50, p99 | before the surge: p50, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 | before | 1,460 | 53 s | 0 | 0 | 100% | 44 s, 49 s | 10 ms, 1,053 ms |
| | after | 1,803 | 2.1 s | 68,964 | 0 | 100% | 24 ms, 231 ms | 12 ms, 122 ms |
| 7,500 | before | 1,374 | 72 s | 0 | 262,212 | 100% | 52 s, 56 s | 19 ms, 779 ms |
| | after | 1,775 | 2.1 s | 341,782 | 0 | 100% | 23 ms, 299 ms | 16 ms, 135 ms |

The unanswered found no free connection in the generator. At 7,500 each kind kept over 60% of its share of 1,500 a second: `spend` 284 of 375, `threeway` 56 of 75, `idle` 20 of 29. The p99 before and after a surge is mostly
that of a generator with 6,000 threads. By the nodes' own clocks the mean was 8 to 14 ms before, and 7 to 16 ms after. Elections were not counted.

- **At 300 joins a second the scheduler changes nothing.** The commits just before and after it ran side by side on those machines, twice: p50 13.4 and 13.9 ms against 14.1 and 13.4, p99 53 and 112 against 67 and 106, and the same CPU.
- **900 idle cursors:** p50 8.2 ms and p99 31 beside them, 8.6 and 34 without.
- **A light join costs no less than it did.** In a profile of one node in the surge, tasks took 44% of its CPU, and half of that was scanning columns. Waking threads took under 2%, so there was little to gain from fewer hand-overs.

## On the reference set-up

[Three alternating runs](../results/execution-model-earlier.txt) of the whole new execution model against c8af770 were less kind than the single ones above. The wait is bounded, as meant. But the rise in rate was not there:
offered 4,000 a second, the old code answered 1,677 and 1,836, and the new 1,481 to 2,038. At 2,000 the old code answered more. We had hoped that fewer threads would raise the capacity, and they did not.
One run of 4c1e320, before the windows were narrowed for heavy floods and before the node-wide projection, answered 2,070 of 2,000 offered and 2,133 of 2,500. Those two changes are the first places to look. ([Much of it was the collector](crowded-nodes.md), and not the windows.)

## Not done

- Light queries beside joins of 2,000,000 keys were only simulated.
- An outage in which queries fail at once, or few are stuck, is not recognised. If it leaves a warm node over 2 s behind, queries are refused.
- Planning, and encoding rows for a client, run on their own threads and not on the scheduler.

## The thresholds at 10d010e9

All query work on a node shares `cutline.cores` cores, in slices of 5 ms. Work that has had under 40 ms of CPU goes first, heavier work keeps
a quarter as many threads as there are cores, and upkeep gets what is idle. On a full node merges and checkpoints wait for up to 60 s. A query that waits, for another node or for its client, has no core and no thread of the operating system.

Each node lets in as many queries as keep the workers' queues for a core at a few milliseconds. The rest wait at the door, without a cut or memory, and are
refused (SQLSTATE 53000, HTTP 429) if they have not begun within the session's [`cutline.max_queue_wait`](../docs/reference/sql.md), or at once if the queue is
clearly longer than that. Queries that usually run for over 250 ms, or take over 200 ms of CPU, have a queue of their own, and those that cost less than half as much as the ones ahead of them may pass.
The first time that queries queue on a node that has just started, it begins them late and does not refuse them: for 10 s, and then until the queue has emptied, unless it is many seconds behind.
It does the same after an outage in which more than eight of its queries were stuck for over 2 s.
A client that is refused should back off, and not try another node at once: the limit is the cluster's. There is nothing to tune ([why](scheduler.md)).

Once writes to an index queue, a node keeps about 0.7 s of them under way, and answers a bulk's further items for that index with 429. If those are fifteen sixteenths of the bulk, all of it gets 429,
and nothing in it was applied. Up to 1 KB for an index, unless the bulk is made of such parts, and the first 16 bulks under way, are not refused in this way,
and nothing is until 2 MB are under way ([why](write-floods.md)). Indices that are late together share those two allowances, and with `http_requests` two thirds full the 16 become 2.
Single writes and bulks under 8 KB are also counted: once 1,024 are under way to an index, or to all that are late together, those for a shard that falls further behind get 429, down to 256.
A write on a new connection also gets 429 if it has waited a second for a thread, and 256 more connections wait behind it.
Writes and `GET`s to a shard that does not answer wait for up to 20 s. But when 4,096 requests wait at a node, or 1,024 and the shard has been silent for 5 s, or `http_requests` is two thirds full, further ones for that shard get 429 at once, so that
others find room ([why](bugs/43-floods-of-writes.md)). Writes go before queries, so a flood of them gets queries refused. A replica that cannot keep up falls behind, which shows as yellow.
