# Cheaper scans of a join index

**The problem.** With [the layout by classes](layout-by-classes.md), one node's share of the real size took 12 to 20 CPU-ms a join beside writes, where the aim is 8. The guess was that rewrites starve under load, and that probes of the tail were the rest.

**How it was measured.** The profile `half` is new: shards of the real size, and half as many. `PROFILE=half CHANGES=1800000 one-share.sh DIR 5 1 11g` is 42 million orders, 30 million suppliers and 10 million buyers.
It ran on five cores of a machine at a load of 80 to 200, with the generator on the same cores, and async-profiler attached. The writes were still 20,000 a second, so twice as many for each row as on the whole proxy.
Trust shares of one profile, and no difference between runs under a third.

## Where the time went

CPU-ms a query at e3577a30, each kind alone just after a minute of writes. They are shares of a profile times its samples a query, so they leave out the collector, the compiler and upkeep.

| | selective side | opening the set | scan of runs | tails | later rounds, sort and merge | planning |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `latest` | 0.4 | 2.0 | 0.4 | 1.2 | 3.3 | 0.4 |
| `spend` | 0.4 | 1.5 | 3.1 | 1.4 | | 0.5 |
| `top` | | 3.6 | 4.7 | 1.7 | 2.5 | 0.6 |
| `search` | 5.1 | 2.6 | 2.3 | 0.5 | | |
| `threeway` | | 4.7 | 6.7 | 2.1 | | |
| `idle` | 3.4 | 18 | 2.8 | | 5.7 | |

**The profile is flat.** No one function had over 5% of any kind but `idle`. Opening a set cost as much as the tails, which we had not guessed.

## What was built

| change | why | what it gains by itself |
| --- | --- | --- |
| A tail is swept when a scan wants one key in 48 of its rows or more (`TailSweep`) | A busy key's chain is thousands of misses, each waiting for the last | tails of `spend` from 1.4 to 0.2, though the second profile had shorter tails |
| Tails have zones, and a sort reads every tail before any run (`TailZones`) | The newest rows are in the last zones. A morsel with a short tail used to read its run for want of a bound | the scan of `latest`, with the sweep, from 1.7 to 0.4 |
| `Ceilings` rise with the tail | Every key with a row in the tail had no bound, and was read whole | tails of `top` from 1.7 to under 0.3, with the sweep |
| Cells are found by words of classes, entries are appended in order, and pointers merged in (`ClassFinder`) | A hash, a chain and a sort for each class; arrays that doubled, and were then sorted into new ones | opening with the next line: `latest` from 2.0 to 1.2, and `top` from 3.6 to 1.9, in profiles at different loads |
| A copy knows the class of its key's other member (`Partners`) | To have a key's members together, every copy was sought at its home: 2% of all members, and most of the strays of `latest` and `top` | not separated |
| A byte for each number, compared eight at a time (`NumberedGrades`) | `idle` looked up each member's bounds by its id, at 8 ns | `idle` from 68 to 30 CPU-ms, everything included. It takes 1 byte of heap a key |
| Rows of a tail keep their homes in a further join (`TailHomes`) | Each was a search of the buyers' dictionary | 1.6 of `threeway` |
| Six bit planes of the zone of that home (`HomeZones`), and loops that do not wait on their own stores | Two rows in three were listed and looked up only to be dropped | `threeway` on a worker from 25 to 19, in runs where the other kinds got 8% slower. It takes 0.75 bytes a row |
| A few numbers are encoded without a bitmap | Each shard's set of three numbers cleared 100 kB | 1.0 of `top`, and 0.15 each of `latest` and `buyer` |
| A slab is rewritten once its disorder has cost scans as much as that will, and then without waiting for idle cores | The shares were fixed, whether a slab was read a hundred times a second or never | not measured by itself |
| A new run takes over its rows' homes in further joins, and skips the keys whose bounds it would not raise | To look each buyer up again was a fifth of a rewrite | not measured by itself |
| A count of the members with no rows does not list them | The coordinator wrote a place for each of a million | a fifth of what was left of `idle`, by its profile |
| Runs that lack their homes in a further join get them on half the cores, without waiting for idle ones | On [real machines](the-whole-by-classes.md) that took minutes after a build, while `threeway` kept the cores busy | not measured |
| Names are laid out by number after a 32nd of them has been read, and not an eighth | A stored name costs 13 µs | 1.3 of `latest`, four times as soon |

`HomeZones` is the study's "code in each row", without its classes. A zone is only a range of homes, and the test only spares rows, so nothing in it can be stale. A member that has left its class makes its old zone worth reading.
So an origin that changes evenly gains nothing until its link is renewed, and then pays nothing either.

## The whole proxy

83 million orders and all the suppliers, on ten cores of a quiet machine. [These](../results/one-share-cheaper-scans.txt) are the raw lines and the method. CPU a join leaves out the cores of the writes alone.
**Each build ran once, the suppliers were aged only in part, and no answer was checked.** The later build also has that day's cheaper calls and writes.

| build | CPU-ms a join at 300 a second; at 600; when full | p99 at 300; at 600, ms | most joins a second | peak memory, GB |
| --- | --- | --- | ---: | ---: |
| 3ce39f48 | 10.8; 13.2; 13.6 | 46; 461 | 599 | 27.7 |
| ce44e953 | **8.4; 11.9; 9.2** | **31**; 360 | **875** | 29.1 |
| the same without stored sums | 10.2; 12.8 | 33; 703 | | 29.0 |

The writes alone took 1.2 to 1.5 cores, which moves the figure at 300 by 0.8. By all cores, stored sums save 1 to 5% here, since few of the proxy's cells have enough rows for them.

**Both targets are missed:** 8 CPU-ms narrowly, and a p99 of 50 ms at 1,000 a second by far, since the node is full at 875. A join cost more at 600 a second than when full, and we did not find out why.

`JoinIndexBenchmark` with `-Dscale=2 -Dqueries=16` is one worker with 143 million orders, and checks every answer. At 6103f0c0, on the busy machine, it took 6.0 CPU-ms for `spend`, 1.5 for `latest`, 8.1 for `top`, 19 for `threeway`, 8.5 for `idle` and 7.2 for `search`.
It was not run before the changes.

## What stands in the way

- The profile is still flat. In the mix on `half`, slabs were two fifths of the queries' threads, the origins' numberings a seventh, and reads of stored rows a seventh.
- `search` did not gain. A key costs a worker about seven cache misses, and the origin searches every segment for the word.
- Sets of numbers over the layout by classes are as slow as they were: `spend` takes 21 CPU-ms on that worker, against 6.
- An origin reads its last seconds of changes afresh at each cut, and copies each shard's bitmap of visible rows. That was about 6% of the node at 200 joins a second.
- Bands of time and a dictionary outside the heap are still not built.

## What failed

- **Reading every cell's class in turn** was meant to replace the hash, and cost as much: 0.5 to 0.9 CPU-ms for any set. We had expected a country to lie in a few slabs. But after a restart the keys that have changed are listed where they lie, so every slab has a few of every country.
  Only the cells that came since a slab was sorted are read in turn now.
- **A bound that the morsels of a sort share.** The fragment shares one already.

## Tests

`ClassLayoutTest` now also holds sets of numbers and the zones of tails against plain loops, while the origin is renumbered, and reads tails both ways. `HomeZonesTest` is new.
Bugs were put in one at a time. It failed 6 of 16 seeds if a key's partner outlives a change of class, 15 if a change of bounds is not noted, 5 if a zone forgets its NULLs, and 16 if ceilings ignore the tail. Two tests of whole joins failed if a new run takes the wrong rows' homes.

`ClassConditionsTest` has the four conditions on which classes are still keys pushed down: the filter is evaluated at each query's cut, the set expands to exactly its keys, workers cannot tell equal filters apart and send no row, and it can all be dropped.
