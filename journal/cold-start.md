# Cold start

*[Warming up](warming-up.md) reversed this entry: the drill is gone.*

## The problem

A cluster that has been loaded has never run a join. [Its first ones](tail-latency.md) meet interpreted code, a compiler that
wants the same cores, and no columns in memory, and the backlog takes many seconds to drain.

All figures are from `standard` at 300 joins a second beside 20,000 writes, with no warm-up, on six virtual machines of 4 cores
about 1 ms apart ([all runs](../results/runtime.txt)). Their speed drifted by half within the hour, so only neighbouring runs
compare. Nothing here was run on the reference set-up.

## Options

| | what we saw | |
| --- | --- | --- |
| JDK 25's ahead-of-time cache, with method profiles | see below | built (ba792eb), removed (eba1e76) |
| Made-up joins at every start | Some 20 CPU-seconds for each node of every test and demo | not built |
| Made-up joins on the user's own indices | They would build its columns too, but their cost has no bound, and wrong guesses would fill the cache | not built |
| **Made-up joins on made-up data, once a node is being loaded** | see below | kept (86f40f2) |
| The JDK's usual inlining | The compiler ran at 5 cores for 30 s, not 2 for 20. Afterwards scans took 1.7 cores, against 1.6 to 1.7. One run | less inlining stays |

## The drill

A node that reaches 300,000 documents before it has run 200 scans starts a `Drill`:
8,000 joins of eleven common forms over 25,000 made-up rows, through two engines with a store of their own. It ends after 30 s,
or when real scans come. A throwaway cluster would have been less code, but would listen on ports that nobody gave the node.

The forms are ordinary ones (top rows, grouped sums, outer, anti and three-way joins), but **eight of the eleven mirror the benchmark's
queries**, so the figures below are the drill's best case. It changes no plan and no answer. What it does for queries unlike these was not measured.

Off and on, alternately, at f872331, with the JVM told that it had 24 cores, as on the reference set-up. The runs with the drill
also had that commit's limit on native memory. p99 in ms:

| | first 3 s | 3 to 6 s | 6 to 10 s | 10 to 30 s | loading, s |
| --- | --- | --- | --- | --- | --- |
| off | 6,349, 7,447, 6,409 | 6,462, 8,090, 7,244 | 5,992, 7,134, 6,531 | 4,308, 5,312, 4,118 | 28, 29, 28 |
| on | 3,554, 2,891, 3,057 | 3,301, 2,204, 2,513 | 2,667, 1,057, 1,079 | **139, 85, 116** | **37, 35, 34** |

The backlog lasts under 10 s instead of nearly 20, and loading takes a quarter longer. The machines were slow then. Earlier, when they
were fast, the first ten seconds had a p99 of 2.3 s without the drill and 1.6 with it, and with it p99 was 47 ms from the third second on.

**Our first drill asked one query at a time.** On a node busy with the load, each hand-off between threads waited for a core, and
some nodes got through 600 queries in 20 s. It now asks twenty at once.

**The first seconds are still lost.** Columns are built by the first scans that need them, and projections later still. We did not
build them ahead on a guess. Reading the code also showed that every connection planned a new query for itself until the first had
finished. That is mended (93ae1bd), and was not timed apart.

## The ahead-of-time cache

**Wrong guess: recorded profiles would spare the first joins.** We suppose that the cost is the compiling itself, which profiles
only bring forward. Training ran two nodes and a drill, took 19 s on four cores, and made a file of 105 MB. One run each, without the drill:

| | without | with |
| --- | --- | --- |
| p99 of the first 3 s, and the next 3, ms | 2,535, 710 | 2,808, 943 |
| from a killed node's restart until it takes clients, s | 9 | 8 |
| on one busy core: listens after, s (two runs) | 4.9, 4.4 | 1.6, 2.2 |
| on one busy core: has made an index and answered a join after, s | 8.9, 9.8 | 4.6, 5.9 |

It halves a start on one core and does nothing else, for 19 s more in each build. It is the thing to bring back if starting matters more.

## One core

On six machines a lone node, held to one core, listened after 2.8 to 5.3 s. It had made an index and answered a join after 7.1 to
9.5 s at one commit, and 7.8 to **12.3** at f872331. Planning three queries a hundred times at start was part of that, so one core now
does it three times: 6.5 to 8.9 s, against the 7.1 to 9.5.

**Idling under 5% of the core is missed** for such a node, which also assembles the cuts: 10% from 30 to 60 s after its first query, and
7% half a minute later on another machine. A quarter of that is the compiler, and most of the rest is ten cuts a second. We did not wait longer.
