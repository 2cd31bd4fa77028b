# Changing a slab's epoch while joins run

## The problem

On [an eighth](an-eighth-with-replicas.md), p99 was 213 ms at 100 joins a second while suppliers were renumbered, and 93 at twice the rate afterwards. Nobody had asked why.
A timer around the lock under which homes move showed it: **each new epoch stopped every scan of the node for 73 to 214 ms.** Under that lock it wrote a million homes, scattered over one array, and then read them all again to find aliases.

A wave renumbers a shard every three seconds. A join waits for the slowest of its workers, so with sixteen of them, by arithmetic, about half of all joins would have met such a stop.

Figures are from `slice` on two nodes that shared six busy cores with the generator. Its slabs have the real size. Each is one run.

## The options

| | under the lock | |
| --- | --- | --- |
| as it was (10d010e9) | 73 to 214 ms, in eight changes | |
| find the aliases beforehand, and only write the homes under the lock | a million scattered writes | Not built |
| **the same, and let a home say by its sign which epoch it is of** | 5 to 28 ms, in four | A reader translates an old one by the table of moves, and they are rewritten afterwards, 2,048 at a time |

What is left is the writes that the new run has not taken in. Straight after a restart those took up to 132 ms.

Three smaller changes came with it, and **were not timed apart.** With all four, 30 s at 130 joins a second across a wave had a p99 of 174 ms, against 809.

- Keys that have got a number move to it in hundreds of steps, each of which sends scans back to look again. The mover waits for those that are looking.
- All 48 nodes hear of an epoch at once, and would ask three replicas for up to 180 MB. Each asks at a second of its own, among the first four of the ten that it has. That was found by reading.
- A new epoch lists the slots of the segments' rows before it serves, if the old one had. Otherwise the first `match` does.

## The overload after a restart

`slice` had been overloaded after some restarts, with no known cause. It happened again in one of two untrained runs at 100 joins a second, which refused 1,002 joins in 30 s. The logs and two profiles show two causes.

1. **The saved index was three epochs old.** It was saved once built, and then every ten minutes, and no process had lived that long. The node had to learn every key by its text, and rewrite every slab. Meanwhile no origin knew its numbers, so each `latest` and `buyer` searched all their keys.
   An index is therefore also saved 30 s after more than a quarter of its slabs have changed their epoch.
2. The compilers took over a third of the CPU in the first ten seconds of load. That is [the known cost of a cold node](bugs/44-cold-nodes.md).

| restart of both nodes, then load at once | saved index | joins a second | what happened |
| --- | --- | --- | --- |
| untrained | current | 100 | p99 under 300 ms after 10 s |
| untrained | old | 100 | 1,002 refused |
| trained, twice | old | 75 | p99 under 300 ms after 10 s |
| untrained | old | 100 | none refused, and slow for 30 s |
| untrained, with the fix | current | 100 | **a median of over 2 s for all 40 s,** and 30 bulks refused. It drew ten exports where four are usual, and all six cores were busy |
| the same again, for a profile | current | 100 | p99 under 300 ms after 10 s |

So the fix removes the first cause, and cold nodes near their capacity are still overloaded by the second. The earlier runs were not repeated on their own builds or cores, so that they had these causes is inferred.

A burst of 300,000 supplier changes, and then 130 joins and 15,000 writes a second at once, had 454 joins refused before this entry's changes, and 139 and none in two runs after.

Saving at a clean stop instead would not help after a crash, and on a full disk a save that is cut short has already deleted the files that it replaces.

## The first joins

They used to go by text until the origin had its numbers, which on the eighth filled five heaps. From 16 million rows, an origin has them wait for its first epoch, for two minutes at most, and begins that at the oldest cut that waits.
Without that last step a join beside writes would wait, and then find its cut too old. A worker of 48 million rows has joins wait from the third that asks, where it let them through for two seconds.

With both thresholds lowered to fit 9 million orders on three replicas, none of the first joins beside writes was declined. The heap was not measured at the real size. `latest` and `buyer` still go by text until some other join has asked for the index.
On that cluster all 3,116 answers were right across a wave, a pause and a kill, with the largest buyers divided.

## Wrong guess

That the slow joins of a wave were those whose sets were still in the old epoch. That is one slab in 64.
