# Warming up

## The problem

[The drill](cold-start.md) warmed a node on made-up joins, eight of eleven of which mirrored the benchmark, and did nothing after a restart. The aim: at 300 joins a second, after a first load and after a restart of
all nodes, a p99 of at most 1 s in the first 10 s and within twice the warm one from 20 s on, on any schema. To see that at all we first wrote [another schema](../harness/README.md#other-schemas), `rides`.

All figures are from six virtual machines of 4 cores and a seventh for the client, with 3 GB heaps, beside 20,000 writes a second and with the cache off. **Each is one run**, the machines' speed drifted, and the scheduler and the
door for queries arrived between the older runs and the newer. The reference set-up has [its own figures](../docs/performance.md), in which a first load is 0.2 to 0.4 s worse than it was with the drill. [Raw lines](../results/warming-up.txt).

## Compiler or columns?

At 8e39f76 without the drill, on `standard`:

| | first 10 s: p50, p99 in ms | next 10 s: p99 |
| --- | --- | --- |
| a first load: cold code, no columns | 323, 2,542 | 45 |
| the indices deleted and loaded again: warm code, no columns or projections | 11, 442 | 30 |
| a restart of all nodes: cold code for writes too, columns from the warm set | 2,359, 4,376 | 88 |

So it is mostly the code. Columns and projections alone stay under half a second. By the end of the first run a node's best compiler had used 25 to 32 CPU-seconds, over half of them after the load.

## After a restart: replay

Each node keeps its last eight queries of each of 32 shapes, in a file, for a day. At a start it takes those or a busier seed's, and runs as many as that node had in half a minute, for at most 20 s, before it opens its ports.
That builds the projections too. Before, it replayed only what a seed had run in the last 10 s, which after a restart of all nodes is nothing.

| restart of all nodes | ports open after, s | p99 of each 10 s, ms |
| --- | --- | --- |
| `standard`, before | 3 | 4,376, 88, 47, 48 |
| `standard`, after | 22 | **65**, 65, 66, 39 |
| `rides`, after | 20 | **93**, 60, 103, 74 |

**The target is met, by keeping clients out for longer**, writers too. A quiet cluster replays little, and waits 3 s at most. We kept the constants, since made-up ones would match no rows and leave the loops cold. They
lie beside the documents, no user can read them, and `cutline.keep_recent_queries` limits or forbids it. The file is deleted during the replay, so that a query which ends the process cannot do so at each start. [That was not enough](bugs/23-warm-up-repeats-harm.md).

In a rolling restart, one node every 25 s, p99 was 48 to 102 ms in each 10 s, against 47 to 61 before it, **but for one of 794**. Our script did not wait for green. The second node stopped 19 s after the first had started, and writes then stalled for
14 s, we suppose because the first had not caught up. Three more runs of that script, two of them on the old code, had stalls of 5 to 8 s. So those runs do not show "within twice throughout".
A later one on the reference set-up, which did wait for green and had the cache on, [kept p99 at 19 to 32 ms](../results/execution-model-earlier.txt), and its slowest join took 93.

## After a first load: the ahead-of-time cache

Nothing has been asked yet, so only something general can help. The earlier entry found that the JVM's cache did nothing for the first joins. It holds profiles and no code, so the compiling is still done when a method first runs.
Two flags change that: `AOTCompileEagerly` compiles a class's methods when the class is initialised, and `SkipTier2IfPossible` gives them to the best compiler at once. The node then initialises all its classes as it starts.

To find out whether it was worth building, we trained on `rides` and timed `standard`, at 8e39f76:

| | first 10 s: p50, p99 in ms | loading, s |
| --- | --- | --- |
| nothing | 323, 2,542 | 22 |
| the drill | 15, 1,478 | 27 |
| the cache alone | 17, 1,782 | 20 |
| with classes initialised, and eager | 19, 2,809 | 23 |
| **and the best compiler at once** | 10, 1,179 | 16 |

What ships is trained on neither benchmark: [random joins](../harness/src/main/java/io/cutline/harness/train/RandomQuery.java) that cross kinds, keys, filters and outputs. By then the door refused what waited for 2 s, so the refusals, of about 3,100 queries, say as much as p99:

| first 10 s | p50, ms | p99, ms | refused | p99 from 20 s on |
| --- | --- | --- | --- | --- |
| `standard`, untrained, two runs | 67, 98 | - | **207, 572** | 35 to 45 |
| `standard`, trained, two runs | 15, 17 | 1,688, 1,561 | **13, 0** | 31 to 51 |
| `standard`, trained, 200 dashboards with the cache on | 123 | - | 214 | 70 |
| `rides`, the drill, at 8e39f76 | 48 | 2,498 | | 101, 172 |
| `rides`, trained | 35 | 1,682 | 0 | 92, 157 |

So training about makes up for the drill, without knowing the queries. **Without it, deleting the drill has made a first start worse.** Since these runs a fresh node answers its first backlog late and does not refuse it (7644bde).

**The first 10 s after a first load miss the target.** Only a quarter of the engine's profiled methods reach the best compiler beforehand. Initialising all 7,476 classes in the cache made that 379 methods in place of 303, so we did not. We suppose that the rest
wait for lambdas, which only running them initialises. We did not get to try more compiler threads or other thresholds.

A profile of other queries could have made warm code slower. At 900 joins a second the nodes used 9.6 cores with it and 9.8 without, and on `small` on one machine 2.09 and 2.11 against 2.17 and 2.17.

Training takes about a minute, so only an explicit `bin/cutline build` does it. In the background it would have competed with the very start that it is for. A node on one core listens after 3.1 s with the cache and 2.1 to 2.5 without,
and on four after 1.2 s either way. Its first run also found a bug: `GROUP BY b.g` was "ambiguous" if two tables had a column `b`.

**Wrong guess: the JVM would pass over a damaged cache.** With `VerifySharedSpaces` it did for four of five kinds of damage. Bad bytes near the end, in the archived heap, kept the node from starting. Nor did it notice a jar with a new date. So the launcher checks a checksum itself, and
keeps the cache in the folder of the jars, which never change, under a name for the JDK.

## What is left of the warm-ups

Replay, the ahead-of-time cache, and the warm set of columns in each commit. The drill is gone, and so is the planning of three made-up queries at each start.
Without a cache, a node loads its classes in the background instead. An idle node's first join took 111 and 133 ms with that planning, 227 and 234 with nothing, 124 and 159 with the classes loaded, and 46 and 54 with the cache.

## Flags at a restart, and ports within 10 s

The aim became open ports within 10 s, and a p99 of 500 ms in the 10 s after. We ended the replay 8.5 s after the JVM's start, and tried the flags on the reference set-up, with the engine of 886b2548. Three runs each, on a host whose noise was large.

| after a restart of all nodes | queries replayed by a node | p99 of the first 10 s, ms |
| --- | --- | --- |
| both flags, and classes initialised first | 0, 0, 8 | 2,363, 2,298, 1,627 |
| both flags | 8, 5, 0 | 2,273, 1,598, refusals |
| `AOTCompileEagerly` alone | 0, 10, 66 | 5,545, 2,217, 389 |
| `SkipTier2IfPossible` alone | 5, 17, 0 | 5,866, 1,636, refusals |
| neither | 10, 26, 16 | 5,476, 985, 1,746 |
| neither, and no replay | | refusals, 4,075, 3,076 |

**No choice of flags meets the aim, and none is better beyond the noise.** We had expected the flags to be the cause. A node needs some 7 s to join, open its shards and build what the first queries read, so next to nothing is replayed.
A node that has run before now starts with neither flag, which spares it up to 5 s of initialising classes. After a first load they still pay: 2,789, 2,271 and 1,282 ms with them, and 3,729, 2,681 and 2,523 without.

The replay's time counts from when the saved join indices are back. e9ef3c1b also cut it to 4 s while no other node takes clients. That was taken out untimed, since the table shows what a short replay costs.

## Opening by state, and not by the clock

Twenty seconds were too long for `standard`, and too short at the real size, where a returning node's own clients had [a p99 of 2 s](an-eighth-with-replicas.md#still-open).

- **The replay ends after 200 answers within 100 ms,** once the replicas are open and their saved join indices are back. A late answer takes eight off the count. Workloads with no such quick queries end by count or by time, as before.
  We did not compare each query with its time before the restart, which would have had to be stored and varies with the load.
- **A node whose large shards are still warming waits for them,** and replays again, since its twins did the scans of the first replay. It waits only if a seed has opened its own ports. After a restart of all nodes, writers would otherwise be kept out for minutes.
- **Such a node's coordinator planned from its own cold shards,** building their columns to do so, and selected its numbers there. Both go to a twin while `Readiness.isWarming`, which also covers numberings that are being read back. We found this by reading, and have not run it at the real size.

| restart of all nodes, one run each | ports open after, s | replayed | first 10 s: p50, p99 in ms |
| --- | ---: | ---: | --- |
| [one node of four cores](first-joins.md#the-second-attempt), with the flags of 10d010e9 | 16 | 410 | 68, 401 |
| with three compiler threads and the other new flags | 11 | 241 | 30, 252 |
| two nodes on six cores | 11 | 396 | 17, 80 |
| the reference set-up, on a host that withheld a fifth to a third as much CPU as it gave | 28; 25 | 29; 94 | **4,399, 7,727; 5,069, 10,018** |

The last row is of two runs, with 3 and 12 compiler threads, and the second refused 1,283 joins. Those replays used all their 20 s, as they would have before, and it was not enough. We did not find out whether the host was the only reason.

**Nothing could be deleted.** Without the replay a restart has a p99 of seconds. Without `ColdStart` a starved first load and the backlog of an outage are refused, which `NoCollapseTest` shows.
`ShadowTraffic` is what keeps other coordinators' scans from a node that returns without a replay, as after a pause. It has only its simulated tests, and was not timed.
