# A burst of changes to the small side

**The problem.** On [the whole](the-whole-by-classes.md), an hour's supplier changes in 28 s had 96% of joins refused for 70 s, and some for four minutes. The layout before [classes](layout-by-classes.md) had borne that with a p99 of 144 ms.

**The smallest size that we tried shows it:** one node with 42 million orders and 30 million suppliers, on five cores of a machine at a load of 130. It gets 1.8 million changes as fast as it can take them, and then at once 200 joins a second beside 10,000 writes.
Before the change, not one join went by classes for 20 s, and 56% of a minute's were refused. Tests shared the cores in that run, so it shows the kind of fault and not its size.

## What held it up

No one cause explains it. Each made the next worse.

| cause | how we knew | what was built |
| --- | --- | --- |
| Without joins a worker asked for changes every 10 s, and took one answer, of 8,192 writes. So it heard almost none of a burst, and would even fall behind 1,000 changes a second for good | 4 questions in the burst's 25 s, and 225 after it | Every node is sent the cuts anyway. A worker now asks as soon as the newest is 8,192 writes ahead, and goes on until it has them |
| A join that had waited 1 s went by numbers, at ten times the CPU. That took the cores from the feed which it was waiting for | In a profile of those seconds, looking up numbers was 18% and the feed 7% | While the feed makes headway, the join tries the other replicas and then waits without a core, as it does for a build |
| Five failed rounds had all classes loaded again, which takes a minute. Joins start hundreds of rounds a second, and one with much headway and one lost answer counted too | By reading | Failures count by the second, and only without headway. A table that recovers meanwhile stays |
| The layout took in 1,024 changes for each turn at its lock. Each turn waits for the scans under way, and each scan reads all the changes that wait | By arithmetic: 3,500 turns behind scans of 100 ms are six minutes | A turn takes a 32nd of what waits |
| One thread both lays out the origins' fetched columns and keeps the join indices up. With 32 shards due at once, it would start no poll and no rewrite until all were done | That thread had 13% of the profile, all of it laying out | After a large column, the rest of the upkeep has a second |
| One question's shards were answered in turn, and each first follows its writes | Following was two thirds of the feed's time | In a burst they share the idle cores |

## What one node could not show

With all that mended, an eighth on six real machines still took two to four minutes to recover. Its timelines showed two more causes.

| cause | how we knew | what was built |
| --- | --- | --- |
| The feed was slower than the burst. A round brought 256 writes of each shard, and after 100 ms was asked of the next replica too | For 25 s, half of the requests for `spend` waited their whole second with no core | Answers are four times as long, and a long one is asked of another replica only after a second |
| **A query that was refused for others' load started over as one that is short of memory:** with no numbers, and by Bloom filters. Workers then built the codes and postings of `domain`, which filled the heap, so more were refused | Such builds were 82% of a profile. Each of the seven dear joins by keys had been admitted a second time, and took some 20 CPU-s | With over ten million documents on a worker it starts over once unchanged, and is then refused. One that uses no join index shrinks as before, which a review found that we had taken away |

**So the postings had most likely never gone.** We had guessed that they were shed, and closed two ways in which they can be. A rewrite that found no room dropped the running sums and then *every* column outside the heap.
It now waits for the runs that slow scans or a save still hold, and otherwise takes only the room that it needs. And a short heap evicted columns that had already left it. Neither was seen to happen.

**The same joins by keys later killed all six nodes,** after a run of the wide mix, with 3.6 GB more on the heap than the pool had counted. A sort by keys holds the codes of every segment, and a paused scan its postings.
The cache evicted them, and the next scan built a copy of its own. A column of a large segment now takes back what a scan still holds, so there is at most one copy beyond the count. `EvictedColumnTest` failed without that. One try to stage it on one node evicted nothing.
A join index that has found no room is no longer saved either: after a restart one had been built first, in the room of the main one. That has no test.

## Other ways to be without classes

**A new column of the classes** had the same effect as a burst, on all replicas at once: the old listing was dropped, and joins went by numbers while the new one was made, which took 17 s here.
The old table and its listing now serve until then.

**A restart** had the saved rows but no classes. It loaded them by the columns of the first few sets, and then again, and joins went by numbers for 45 to 76 s in four starts at 100 a second.
A large saved index now names its columns, and they are loaded at the first cut, with or without joins. In one start at 60 a second, joins went by classes within 16 s. Comparing a word of rows at a time took a page's share of a profile from 5.9% to 3.2.

## What it gains

Each line is one run on that busy machine, and they did not alternate. Each burst came on top of the ones before. 400 of the 46,147 answers of the first three lines were checked, and all were right.

| build | joins refused | the last refusal | p50 and p99 from 30 to 40 s, ms |
| --- | ---: | --- | --- |
| 7f302f4d, beside tests | 56% of 60 s | they went on | 63 and 1,931, of those answered |
| following the burst, waiting, and larger turns | 15% of 50 s | within 20 s | 15 and 121 |
| bd13111c | 17% of 40 s | within 20 s | 43 and 218 |
| 97efced6 | 5% of 40 s | within 20 s | 22 and 288 |

The changes were not timed one by one.

**On the whole proxy,** with ten quiet cores, 480e5da1 refused 593 of 2,930 joins in the 10 s after an hour's changes, and none later. Its p99 was under 90 ms from then on, and under 40 after half a minute.
That is [one run](../results/one-share-after-a-burst.txt), with no older build beside it. 300 of its 65,390 answers were checked, and all were right.

**The proxy's targets are still missed.** Less the cores of the writes alone, a join took 7.9 CPU-ms at 300 a second before the changes and 12.1 after them, 9.8 at 600 with a p99 of 67 ms, and 9.0 when the node was full, at 889.
Nothing here made a steady join cheaper. In a profile of the smaller node, totalling slabs was 16% of all CPU, opening sets 9, the origins 8 and the collector 9, and no method of ours had over 2.2% by itself.

## Options that were not built

- **Sets that carry the changes which a worker lacks.** A join would then never wait. But 3.6 million changes are some 150,000 spelled keys for a `spend`, to each of sixteen sets.
- **Going by numbers while cores are idle.** A lone join would be answered sooner. But all that had waited would see the same idle cores at once, and three declines have a coordinator avoid classes for up to 16 s.
- **Shortcuts from numbers to slots beside classes,** to make the fall-back cheap. Neighbouring numbers are neighbours in a slab only within one class of one shard, which is about ten keys.

## What is left

- On those machines the join index has 5.5 of the 6.4 GB of heap that columns may. That leaves queries little when they pile up.
- Classes that lie scattered, as after their first column has changed, still go by numbers until the rows are laid out afresh.
- After a burst one thread rewrites every slab. Until then each changed key is a cell of its own, and opening a set took about twice its usual share of a profile.
- The first `match` after a burst indexes the words of every memtable, while the other searches wait with their cores. That was most of the first 10 s here, where one node has all the suppliers.

## Small slabs settle

On `standard` a sixtieth of the suppliers change each second, and a slab was sorted again at one slot in 128. So each node [rewrote all its rows every 8 s](a-join-on-the-reference.md).
A slab now bears 2,048 more slots out of order, up to a third of all, and twice as many writes, unless scans have lost a rewrite's worth to it first. In a model of that rate with no scans, each slab is rewritten at most 4 times in two minutes, where it was 32.

## A disk without room for the saved index

It got no file at all, so a restart learnt every key again before it copied the rows. It now gets the keys, which are about a fifth of the bytes. The rows are copied at the first join, once the classes have come. The gain in time was not measured.

## Tests

`CatchingUpTest` counts in ticks on one thread. Five of its six cases failed before, and so did the new cases of `ClassLayoutTest`, `JoinIndexTest`, `NumberingTest` and `SavedJoinIndexTest` with their changes taken out.
`ClassAgreementTest` and `ClassLayoutTest` now also hold joins by replaced classes against plain loops. `OverloadedJoinTest` has the refusal and the old way side by side.
No test takes a whole query through the wait, or a saved index through the loading of its classes, and none covers the eviction by a short heap.
