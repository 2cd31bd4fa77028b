# Running sums that had no room

**The problem.** At the real size a set's request cost 6.4 ms, and the gain of [running sums](layout-by-classes.md#what-runs-derive) had not shown on real machines. Totalling slabs was 30% of a node, and masks were 17.

## The cause

A real node had next to no running sums. They were made only while an eighth of the projections' allowance was free, and were otherwise left empty until the slab's next run.
But that allowance is what the columns outside the heap leave, and those may fill all but a sixteenth of the join index. So `spend` read every row of its keys.

| evidence, from 5ab525a0 on six machines with 250 million orders each | |
| --- | --- |
| the projections' use and allowance on one node | 6.74 of 7.29 GB, or 93% |
| rows that `country = 'DE' AND rating >= 4` visited in two sets | 19.1 million, which is all of them |
| of the workers' samples, reading what the sums had left; the sums themselves | 23%; under 2% |

No proxy had shown it. The worker's benchmark has no columns, and the models that have a real node's memory have few cells that are large enough for sums. Nothing reported it either, since empty sums counted as made.

## What was built

`JoinIndexBenchmark`'s data at its full size: 286 million orders and 60 million suppliers, after an hour's supplier changes and a rewrite of the slabs, with ten minutes of orders' writes in the tails. Every answer was checked.
Each change was switched on and off in one process, at random for each query. A figure is the mean over 16 queries of the median of 5 to 9 runs, in CPU-ms. The machine's load was 40 to 180 and varied, so compare only within a line. A kind that a change cannot touch moved by 1% at most.

| change | what it gains by itself |
| --- | --- |
| Sums leave room to rewrite the largest slab, and at least a 32nd of all projections. Those that had no room are made once there is some | `spend` from 14.9 to 5.0, and from 8.3 to 2.6 on a quieter machine. That is with sums against without |
| A busy key that has stayed behind in its old slab is a section of its own | `spend` from 6.4 to 5.6. Such keys only become more with time |
| A slab looks only among the words of classes that it has | `spend` and the newest rows 8%, and `top` 5% |
| The keys that ceilings have chosen are totalled by masks | `top` from 15.2 to 13.9 |
| An entry without rows is dropped before its next cache miss | `search` 4% |
| A section's offsets, the sums and a further join's homes take only the bits that they need, and a mostly empty last page is not a huge one | The index with its sums from 7,082 MB to 6,403. Its time was not measured apart |

## What it costs

- **Memory.** The sums take 629 MB of that benchmark, or 2.3 bytes a row where they took 3.4. Narrower homes and pages pay for about half. So a real node's index should be about 0.25 GB larger than it was without sums, and its columns, which took 2.65 to 2.96 GB, may have about 2.6 to 2.75.
  That is by arithmetic. It has not run at the real size.
  While the columns are short of room, no sums are made, and those that exist are dropped until an eighth of the allowance is free. They come back when the shortage has ended.
- **Upkeep.** To make all the sums takes 9.5 CPU-s, of the 92 that it takes to rewrite every slab. At Harborline's rate of changes that is every twelve minutes, or 0.013 cores.

Sums and homes are not saved, so the files are as they were.

## Wrong guesses

By the profiles of those six machines, as shares of a whole node:

- **The splitting of a request.** To call helpers is 0.1%, their totallers and operators 0.3%, and the merge 0.2%.
- **Overheads for each shard.** Readers and members are found once for each cut. All of `Projections.prepare` is 0.5%.
- **Ordinary pages.** The slabs and the heap have huge ones: 19 of 23 GB.
- **Tails after long writing** are 2.3%.
- **That sections under 512 rows are not worth their room.** To pass them over changed neither the rows that were covered nor the time. Queries ask mostly for the large classes.

## What stands in the way

The limit of 0.16 ms is still far off, and what is left is flat.

- `spend` has 1,350 sections, each with a search and a few rows at the end of its range. Ended rows and tails are each about 10,000 rows more.
- `search` misses the cache about eight times for each of 30,000 keys: number, home, tail, directory, first rows, planes, ends and amounts.
- `top` reads 1.3 million rows, since a ceiling bounds a key's rows of every status and a tenth pass.
- `threeway` reads the planes of all its 6 million rows, and most lines of their homes and amounts.
- Two thirds of `latest` is opening its set, which lists 20,000 blocks for a scan that then reads only tails.
- After an hour's supplier changes and before the slabs are rewritten, `spend` takes four times as long.

## Tests

`RunningSumsTest` has a full node, and fails with the old eighth. It also has sums of every width, room that comes late, and a shortage of the columns. `LinkedHomesTest` has homes that are too new to fit, and `CellsTest` the choice of cells.
`JoinTotalsTest` fails if keys that share an entry are totalled by masks.
