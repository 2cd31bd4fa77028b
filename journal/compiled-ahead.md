# Code that was compiled too early, and the cost of a small bulk

*This was done in 2b570f3. Its smaller default number of groups is not in the product. See [the merge](merging-the-engine.md).*

Two reasons why warm nodes used more CPU than they had to. [The figures](../results/compiled-ahead.txt) are single runs.

## Reads that stayed slow

A join had become a quarter dearer with the one execution model, and [we had not found out why](crowded-nodes.md#what-is-left-of-the-loss). We had called its profile flat. A profile of six *trained* nodes at 1,800 joins a second was not:
13% of all their CPU was in `MemorySegment.get`, in calls that should not exist. That method should compile to one load.

A memory layout links its accessor when it is first used, and the compiler folds only a linked one. [The ahead-of-time cache](warming-up.md) has methods compiled before they have run, so the projection's loops were compiled round a general call.
That code is never wrong, so it was never compiled again. `Layouts` now uses each accessor once as it is initialised, which the compiler waits for.
Scans by key fell from 25% of the nodes' CPU to 17%, on a shared machine. **Profile the build that ships:** untrained nodes do not have this fault.

The rest is flat. Sockets and waking threads take about a sixth of the nodes' CPU, and no method of ours over 4%. So we tried the compiler's flags, twice each:

| | p99 at 2,500 joins a second, ms | answered, of 3,500 a second | first 10 s after a load: p99, ms |
| --- | --- | --- | --- |
| **Compiling at start, as before** | 1,193 and 2,019 | 1,089 on a starved host, and 2,489 | **2,914 and 2,292** |
| Compiling on demand, from the same profiles | **436 and 386** | **2,800 and 2,707** | 4,314 and 3,326 |
| At start, with the JDK's usual inlining | 699 and 638 | 2,609 and 2,213 | not timed; in one run it was still 2,221 after 20 s |

That is a real trade-off. Code that is compiled on demand seems about a tenth cheaper for ever, and costs a second more at the start, twice that on `helpdesk`. We switched to on demand (47733daf), saw the cold figures, and switched back (4843ad41):
the user runs at an eighth of the capacity, and every restart is cold. An operator who is short of CPU can choose otherwise with `CUTLINE_JAVA_OPTS=-XX:-AOTCompileEagerly`.

**Wrong guess: other accessors would be spoiled in the same way.** The next profile showed none, so the remaining tenth is unexplained.

## Small bulks

[`helpdesk`](dashboard-workloads.md) spent most of its CPU on writes. We suspected flushes and merges of its 200 shards, which were a tenth of the profile. Half of it was calls, log entries, syncs and the threads that they wake.
All of those go by the number of *groups* that a bulk touches, and each index had one for each node.

| groups for each index, on six nodes | `helpdesk`: cores, p99 in ms | its load, s | `standard`'s writes alone, in cores: usual bulks, of 100, of 10 |
| --- | --- | --- | --- |
| six | 15.0, 21 | 39 | 6.8, 6.9, 8.7 |
| **two, one for each set** | **10.3, 20** | **31** | **5.0, 4.8, 5.4** |
| one | 8.4, 21 | 37 | |

The host held back both runs of the first row, by about 1% of their CPU, so it may be a little high. One group is cheapest, but leaves half the nodes without the index.

We had [rejected a group for each set](replica-sets.md) because one thread applies a group's log, and an index's size is unknown when it is made. Groups can now split, so an index starts with one for each set, and goes beyond that only when a group is heavy.
With that default `helpdesk` took 10.8 cores. A group still has at most 100 shards, so `standard`'s orders keep six, and its writes were not timed alone again.
