# The longest pause, and what else the collector costs

## The problem

[`standard`'s p99](a-join-on-the-reference.md#the-last-timing) was 27 ms, and its longest pauses had grown from 25 ms to 40 at about the time of 1f489801, which had never been timed by itself.

All runs are of six trained nodes on the reference set-up, at 300 joins and 20,000 writes a second, timed for 25 s from 30 s after a load. **Each is one run.** Machines that withheld no CPU still differed by a tenth, so trust the pauses and not a difference in p99 under 5 ms.
About 50 answers of each were checked, and were right. [Raw lines](../results/collector.txt).

## What a pause is made of

- A young collection takes 15 ms, about every 4 s on each node. Copying 60 MB of survivors is half of it, and scanning the old generation's dirty cards a third.
- **The pause that ends marking took 38 ms.** In the JVM's log of another machine nearly all of it was the search for dead compiled code.

| at 1d75ccab | young pauses: count, median ms | the end of marking, ms | p99, ms | cores |
| --- | --- | ---: | ---: | ---: |
| as it was | 42, 15.5 | 38 | 26.5 | 8.0 |
| **without 1f489801** | 55, 13.8 | 23 | 27.1 | 8.1 |
| the heap touched beforehand | 39, 15.1 | 35, only once | 23.7 | 8.0 |
| the same, six threads, promoting at once, profiled | 34, 15.4 | 28, only once | 24.5 | 8.6 |
| generational Shenandoah | none over 2 ms | | 23.1 | 9.6 |

So 1f489801 makes a quarter fewer pauses, a little longer each, and did not move p99. It stays for the floods that it was made for.

**Wrong guess: that the collector sets this p99.** With no pauses at all it was still 23 ms. `buyer` is 7% of the joins, and has a p99 of 36 ms or more by itself. Shenandoah runs with our ahead-of-time cache, but took a fifth more CPU, much of it to compile. It was not tried in a flood or at the real size.

## What was changed

Nodes with over 2 GB of heap no longer look for dead code when they mark. **That pause fell from 35 to 40 ms to 3 or 4,** on `helpdesk`, `rides` and `bank`. On `standard` no marking ended within the quiet runs that followed, so they show no gain in p99. In runs that the host disturbed it took 9 ms, beside young pauses of 26 to 34.

[We had left this](pauses.md#collectors) for fear that dead code would pile up. A node defines no classes as it goes, so only recompiling adds any, and it had 65 to 73 MB of code after 90 s. The cache now has 512 MB of address space.
If a part of it is ever 85% full, `CodeCache` logs that and asks for a full collection, which does free code, and stops the node for as long as that takes. No node has run long enough to show whether that happens.

**It will do little at the real size.** We had guessed that those nodes mark all the time. Their profiles have no marking, 1.5% of the CPU in young collections, and 0.1% in this search.

## Tried and left

| on `standard`, with that change | result |
| --- | --- |
| a young generation from 10%, and a goal of 8 ms | 98 pauses of 12.6 ms in place of 37 of 14.7. Much of a pause is fixed |
| a fifth of the calls before the best compiler takes a method | The compilers had 2.9 cores in place of 1.7, on a crowded host |
| three times the calls, and wider type profiles | No fewer cores for the compilers, and dearer queries |
| compiling on demand, and 16 threads for the collector | Spoiled by the host |

Only 8% of the CPU is in the quick compiler's code by then, and 1% interpreted. So what the dropped `SkipTier2IfPossible` can cost a warm node is small. It was not timed by itself.

## Not merged: guessing an updated row's key

At the real size 8% of the CPU of writes went to reading the keys of rows that had ended, mostly in page faults. A key that is text takes up to three pages.
Most updates keep their key, and the new row has just been added. So in b6900613, which is kept only in the history, the join index first looks for the old row under the new row's key, and reads only if it is not there. A row's name is unique, so a wrong guess finds nothing.
By the benchmark's mix that spares 25 of every 60 reads, since the rest are deletes. **It has not been timed at a size that outgrows the page cache,** and on `standard` those reads are under 0.25% of the CPU.
The property tests pass with it, but all their 1,372 guesses were right. The test of a wrong guess never got the key's column out of the cache, and so passed without the check too. It needs both before it is merged.

## Against 09c368c4

[The manual](../docs/performance.md#the-reference-set-up) has 96a0eb48 in turn with it on `standard`. **The target of no worse is missed.** The median is an eighth to a quarter lower, but the nodes use 5 to 12% more cores in all three pairs, and p99 was 24 ms against 22 in the only pair from which the host withheld nothing.
These runs were not profiled. Earlier ones had the excess in the compilers, the join index's upkeep and the threads that send writes. The pauses beside analysts were not timed again.

## What stands in the way

- About 15 MB a second survive on each node. Of what is allocated, queries have 48%, the join index's upkeep 23%, and applying writes about 15%.
- An update's search for its id is 12% of the CPU of writes at the real size. It reads three or four pages that each depend on the one before. Fewer would take another format.
