# The whole, two builds in turn

## The questions

They were written down before any machine was borrowed.

For an eighth, six data nodes of 8 cores, which is the least that has a node's real share with three replicas:

1. Which methods take a set's 6.4 ms on a real-size node, and which take the cores of writes and upkeep? The proxy's profile has misled us once.
2. Can nodes go from 5ab525a0 to a later build and back on the same folders, with their saved join indices, and how long does a turn take? The whole must alternate them.

For the whole, 48 of them:

3. Beside 20,000 writes a second, what are p99 and the busy cores at 300 joins a second, also while a node is killed or paused, as ratios to 5ab525a0 on the same machines? And the most joins a second with none refused?
4. Does a cluster of that size upgrade node by node?
5. Do the usual joins go on beside a join by another key, the wide mix, a named cut, an export, a burst of changes and the loss of a zone?

[These](../results/full-size-in-turn.txt) are the raw lines of both. [Capacity](../docs/capacity.md) has the whole's figures, and [Where the time goes](where-the-time-goes.md) its table.

## The eighth

It took 39 core-hours. Its answers were not checked.

- **Profiles of 5ab525a0.** Totalling slabs was 18% of a node, since [its running sums were empty](sums-without-room.md). Reading checked blocks of mapped segments, page faults included, was 12%: an update's search for its id, the old row's key, and names. Waking threads was 7%.
- **A later build opened the saved join indices** in 37 to 60 s. One node had saved no rows, for lack of disk. It began no build until joins came, and most joins were then refused for 100 s. We did not find out whether 5ab525a0 would have waited too.
- **Beside two connections of the wide mix, 1d75ccab refused 80% of the usual joins,** and none from 5 s after they were cancelled. 47% of a node [sorted the column cache](bugs/931-every-charge-sorts-the-columns.md).

## The whole

It took 635 core-hours. In a turn all nodes restarted on the same folders, ran a closed loop for 20 to 50 s, and warmed up for 40 s at the full load. Then came 60 s in health, a kill, that node's return, a pause, and rising rates. One generator served both builds.

| turn | build | stolen | p50, ms | p99 | busy cores |
| --- | --- | ---: | ---: | ---: | ---: |
| 1 | 5ab525a0 | 5% | 33 | 164 | 113 |
| | b2d7ade5, which has the sums and the shared entries | 9% | 75 | 9% refused | 115 |
| 2 | 96a0eb48 | 7% | 29 | 164 | 96 |
| 3 | 5ab525a0 | 7% | 40 | 169 | 110 |
| 4 | 96a0eb48 | 6% | 37 | 171 | 86 |
| 5 | 5ab525a0 | 10% | 51 | 289 | 114 |
| 6 | 8563813e | 7% | 28 | 136 | 84 |

| target, as a ratio to 5ab525a0 | must | the three pairs | |
| --- | ---: | --- | --- |
| p99 in health | 0.5 | 1.00, 1.01, 0.47 | **missed** |
| p99 after a kill | 0.5 | 0.54, 1.18, 0.84 | **missed** |
| p99 during a pause | 0.5 | 0.81, 1.43, 0.94 | **missed** |
| the most joins answered a second | 2 | 1.1, 1.5, 1.7 | **missed** |
| busy cores | 0.7 | 0.85, 0.78, 0.73 | **missed** |

**The third pair flatters the new build.** Less was stolen in its turn. Its nodes had also restarted zone by zone under load, so two thirds of them had been compiling for longer.
Over capacity hardly any join was refused, since the client's 900 connections held the excess back. So the table has the most that were answered.

**No change was timed by itself here.** Two parts can be told apart by their counts. Shared entries halved a disk's writes, from 705 a second to 358, and Raft's wakes. The summary holder cut a join's calls from 34 to 25, and the selective side's round from 7 to 11 ms to under 4.

**The turn of b2d7ade5 was spoiled,** and is in no ratio. One set had two machines that each lost 2.5 cores, and was still cold after the shortest warming of any turn. Its scans took up to 30 s. That is a weakness of the product too.

## What it found

- **A node's return stalls joins, and for longer than in 5ab525a0** ([903](bugs/903-a-returning-origin-stalls-joins.md)). It is open.
- **[A holder on a slow machine](class-summaries.md#a-holder-on-a-slow-machine)** slowed nine joins in ten in turn 4. In turn 6 a stand-in took four fifths of its calls.
- **`spend` at a named cut did not end within 20 s** (K31). The wide mix's two connections had not ended their last queries 20 s after their time, and an export not after 50 s. Those were cancelled.
- The compilers still took 5 to 7 cores three minutes after a restart. Settled, in the minutes after `finish-upgrade`, p99 was 79 to 104 ms in each ten seconds. 5ab525a0 had 90 to 135 before its first restart.

## Not run

A reload or a reshape of either side, a shared key, an empty machine, and the writes alone. The upgrade went by zones. Only at small size did `rolling_upgrade.py --seed 4` take 5ab525a0 to 8563813e node by node, which held. No run lasted long enough to meet a wave of merges.
A first try at the zone's loss began before the client had connected, so that zone died and restarted once with no load.
