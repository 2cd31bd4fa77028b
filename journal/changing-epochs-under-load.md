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

Saving at a clean stop instead would not help after a crash, and on a full disk a save that is cut short has already deleted the files that it replaces.

## The first joins

They used to go by text until the origin had its numbers, which on the eighth filled five heaps. From 16 million rows, an origin has them wait for its first epoch, for two minutes at most, and begins that at the oldest cut that waits.
Without that last step a join beside writes would wait, and then find its cut too old. A worker of 48 million rows has joins wait from the third that asks, where it let them through for two seconds.

## Wrong guess

That the slow joins of a wave were those whose sets were still in the old epoch. That is one slab in 64.
