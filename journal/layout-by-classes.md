# One layout for all of an origin's shards, by classes of keys

**The problem.** A join index had a slab for each shard of its origin, in the order of that shard's numbers. At the real size a `spend` was 6,400 runs of
keys in 64 slabs, and an hour of supplier changes added 85,000 holes and lone keys. The only cure for those was a wave of renumbering, which rewrote every row on
every worker. And no set could be shorter than its bitmaps. 5e5e9305 has that layout, and [join-index-layout](join-index-layout.md) describes it.
[class-sets](class-sets.md) is the other half of this change: how a set of keys is spelled as classes, and how a worker follows them.

## What was built

| choice | why |
| --- | --- |
| A slot stands for a key's id, and slabs are stretches of one order of all the keys: by class, and then by number | A class is then one stretch of rows, whichever shards its members are in. Numbers only lead to ids, so a new epoch rewrites no row |
| A change of class unlists one slot and appends a *pointer*, which has no rows | It takes a microsecond, so following never waits for room, even when a tenth of the origin changes at once |
| Rows follow their pointers only just before that slab is written afresh | The prototype moved them to a tail at once. But a scan pays about as much for a few rows of a tail as for a pointer, and a key that changes ten times then moves once. Within a slab nothing is copied: the sort gives the home the pointer's place |
| A key with over 256 rows never changes slab | That is all that is left of "hot keys lie apart". Its pointer costs a scan nothing beside its rows |
| A key's second member has a copy of its rows, for at most one key in eight. Further members point | Two suppliers in a hundred share a domain. As pointers they would be five times the pointers that changes leave |
| A slab is sorted again when one slot in 128 is out of order | With Harborline's changes that is every eight minutes. Within a budget for rewriting, that is: only a burst of one in 64 goes beyond it |
| The layout needs no snapshot of the classes | It reads a key's classes at any time after a position of the log, and the query excepts every key whose tag has changed since. So the layout may be behind the cut or ahead of it |
| Cells are found from the slots, and not saved | After a restart, or with one more class column, one pass lists the keys where they lie, and no row moves. Only classes that are spread over many slabs lead to a new build |
| A search runs without a lock, and again under one if a home moved | It was retried without end before. Homes now change every second, which a broad set would never outlast |

A first contract had `classOf` and `furtherClassesOf` as two reads. That can lose a member: if a key's first member goes between them, neither read has the second,
and no tag has changed to except it. `classesOf` is one read.

## What runs derive

Each is made only once scans ask for it, and a scan does without one that is missing.

- **Running sums** (`RunningSums`) stand in for the study's bands of time and its stored sums. Each cell's rows are listed in the order of the filtered column, with a sum for each 16.
  They never change. A scan takes away the rows that have ended and the slots that it does not want, so a stale sum cannot arise. They take 3.4 bytes a row.
- **Ceilings** bound each slot's sum in one byte, for `top`. The heaviest few hundred keys are the first morsel, so the threshold is nearly final before the rest are looked at.
- **Highest values** keep two bounds on each key's newest time, by id, for `EXISTS`. They take 4 bytes of heap a key.
- **Shortcuts** turn a word of numbers into a word of slots, where there are no classes.

Bands of time were not built. They would spread a key's rows over several places, which `search`, pointers and the paging of one key all pay for. Joins that list their rows, such as `threeway`, would gain from them.

## What each step gains

CPU-ms a query on one worker, by [`JoinIndexBenchmark`](../joinindex/src/test/java/io/cutline/joinindex/build/JoinIndexBenchmark.java) with `-Dqueries=16`, which checks every answer.
Each line is one run on five cores of a machine whose load was 25 to 120, and the runs did not alternate. `search` hardly changed, so it shows the noise: trust no difference under a third.
The raw lines of the first, the last and the classless runs are in [results/join-index-worker.txt](../results/join-index-worker.txt).

| 95 million orders, 20 million suppliers | `spend` | `latest` | `top` | `threeway` | `idle` | `search` | export |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 5e5e9305 | 10.0 | 2.8 | 8.1 | 18.9 | 11.9 | 3.5 | 40 |
| one order by classes, with ceilings | 7.0 | 2.7 | 8.5 | 16.2 | 74.6 | 4.0 | 85 |
| running sums; morsels as slices; `EXISTS` by homes | 5.0 | 1.6 | 9.0 | 16.8 | 32.7 | 4.5 | 73 |
| cells found by class; a search within the stride; heaviest keys first | 4.4 | 1.6 | 6.9 | 17.2 | 27.6 | 4.3 | 64 |
| highest values | **4.7** | **2.2** | **7.2** | **17.3** | **10.5** | 4.8 | 66 |
| the same layout, but every set as numbers, and `top` without bounds | 14.3 | 8.7 | 24.9 | 36.1 | 9.8 | 4.2 | 68 |
| no classes, and each number looked up | 17.4 | 7.4 | 12.1 | 38.1 | 27.5 | 4.5 | 55 |
| no classes, with shortcuts and highest values | 13.2 | 5.2 | 11.0 | 25.9 | 9.8 | 4.8 | 47 |

| 286 million orders, 60 million suppliers | `spend` | `latest` | `top` | `threeway` | `idle` | `search` | export | MB off the heap; on it |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 5e5e9305 | 30.7 | 6.8 | 23.5 | 67.9 | 38.8 | 10.4 | 162 | 5,628; 3,879 |
| **as built** | **9.3** | **4.0** | **14.5** | **52.9** | **30.3** | 12.3 | 222 | 6,864; 5,032 |

The baseline at this size ran without a node's two flags for inlining. The build took 215 CPU-s where it took 155, and the aids 76 where they took 30.

**That is far from the prototype's 1 to 2 CPU-ms.** I guessed that one order by classes would by itself give 5 at the real size. It gave 7 at a third of it: with a key's rows together, a quarter of the rows
still touches every line of the summed column. After running sums the profile is flat. By my count it is about 80,000 cache misses a query at a third of the size, half of them for pointers, holes, tails and ended rows.
The origins' 10 CPU-ms a query, which classes nearly end, are not in these figures.

## A build that comes before its classes

On one node with all 60 million suppliers, the first version cost 58 CPU-ms a join where 09c368c4 took 25.6. The cause is inferred, since that run's log was not kept. On a smaller node the first joins went by numbers, and the
index was built before any class had come. Listed in place, each class then has a cell in every slab, which is 150,000 look-ups a query, and one idle thread needs minutes to build it again.
So a large index now waits for its classes. Scattered ones are declined, and the new build takes half the cores. A burst of changes had also waited five minutes for its slabs to rest, and now waits for none.

## One node's share, as real processes

`one-share.sh DIR 10 1 18g` on ten cores of a quiet machine: 83 million orders and all 60 million suppliers, beside 20,000 writes a second. Each line is one load, timed after `age` and a restart.
The builds did not alternate. 09c368c4 was timed only on another, busier machine, at 25.6 CPU-ms a join.

| build | cores for writes alone | cores at 100 joins a second | CPU-ms a join | p99 at 100 and at 300, ms | most joins a second |
| --- | ---: | ---: | ---: | --- | ---: |
| 4a2c659f, with no classes in use and a third of the changes | 1.18 | 4.21 | 30 | 86 | 425 |
| e1bca5e4, built before its classes | 2.16 | 7.98 | 58 | 1,600 | 348 |
| e7483af2, in its first minute, while slabs were presumably being sorted | 1.54 | 6.21 | 47 | 422 | |
| e7483af2, later | 1.54 | | 14.5 at 300 a second, 12.3 at 200 | 81 at 300 | |
| d832f465 | 1.02 | 2.39, 2.97, 2.70 | **14, 20, 17**; 17 at 300 a second | 35 to 51; 76 | 437 |

120 of 120 answers were right for e1bca5e4 and for e7483af2. The other runs' answers were not checked. Alone, e7483af2 took 14 CPU-ms for `latest`, 12 for `spend`, 39 for `top`, 7 for `buyer`, 20 for `search`, 33 for `threeway` and 54 for `idle`.

**The target of 8 is missed, and the most joins a second have not risen.** Offered 1,000 a second, d832f465 refused 70%, and in the next half minute it refused a tenth of 300 a second, with a profiler attached.
In that profile the slabs have half of all samples, and probing tails is the largest part, at about 13%. So the likely cause is that rewrites wait for idle cores while tails and pointers grow, which makes each join dearer.
That was not tested. Rewrites were still running in the three profiles that followed. Their largest costs were looking up buyers' homes again, and sorting for running sums.

## Tests

`ClassLayoutTest` keeps a plain list of rows and of every state that each key has had. Writes, changes of class and joins happen at every checkpoint of the upkeep,
which is also cancelled there, and slabs are rewritten under readers that hold them. It restarts from files, swaps the classes, and runs once more on real threads.
It found one wrong answer before that landed: a group whose strides and corrections came to nothing was given with a count of 0.
It fails 15 of 16 seeds if an ended row leaves its key's lower bound standing. `ClassJoinTest` runs whole queries with the knobs at their least, and fails if surplus rows are added instead of taken away.

## What is left

[cheaper-scans](cheaper-scans.md) has since dealt with the last of these, and in part with the second and the fifth.

- A set of numbers costs more than it did where rows lie by class, since each number must be looked up. That is exports, and filters on a column outside the classes.
- `threeway` reads a stored home for each row of the range. A code of the buyer's class in bit planes would spare two thirds of that.
- A layout whose classes are scattered is built afresh only if there is room for two. Otherwise joins go on by numbers. Moving its keys a slab at a time would need no such room.
- Without classes, a renumbering in about the same order loses the shortcuts, and nothing lays the rows out again until a third of the neighbours lie apart.
- A rewrite could carry over its rows' stored homes, and merge the order of its running sums.
- A slab could be sorted again, busy cores or not, when scans have paid as much for its pointers as that would cost, and not at a fixed share.
