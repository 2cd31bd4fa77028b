# The rounds after the first scan of the large side

## The problem

On [the whole](the-whole-by-classes.md) a round to sixteen nodes took 13 ms for half a millisecond of work. `top` took four, and `latest` three. We listed each kind's rounds, to remove all that could go.

**No round to sixteen nodes could be taken from the mix.** One call went from a tenth of its joins, and one wide round from a query of the wide mix.

## The rounds with sixteen sets

They are from the code, the whole's timelines, and 2,400 timelines of 5ab525a0 on six nodes of the real size. *Classes* and *numbers* are the round to the selective side.

| kind | rounds | remarks |
| --- | --- | --- |
| `spend` | classes, orders | |
| `search`, `idle` | numbers, orders | |
| `threeway` | classes of both small sides, orders | The two go together: 17.3 ms against 16.5 for one |
| `top` | classes, orders | The table's four rounds are from before [`WholeTotals`](top-k.md#the-first-keys-by-a-total-in-one-scan). On the six nodes all 327 took two |
| `buyer` | orders, names | |
| `latest`, sifted: 65% | classes, orders, names | |
| `latest`, unsifted: 35% | a sample, orders, names | The sample was one call, and now takes none. It is what looked like a second scan |
| `leaders`, of the wide mix | numbers and labels, bounds, the candidates' orders | It fetched the labels again before the last |

**Locating keys is no round** on a node that has the join index, as all 48 had. It is the coordinator's own work. On the six nodes the median time between scans was 1.3 to 2.3 ms for a sifted `latest`, and 7.7 to 13.6 for an unsifted one, which has 5,000 or 11,000 candidates.

Drawing the workload's distributions 100 times says how often one scan settles `top`, by how many keys each worker names. It names 144.

| | 30 | 56 | 144 | 576 |
| --- | ---: | ---: | ---: | ---: |
| the whole, 16 shares | 89 | 100 | 100 | 100 |
| the whole, 32 shares | 63 | 100 | 100 | 100 |
| `slice`, 4 shares | 0 | 14 | 60 | 83 |

## What changed

No message changed, so both work before an upgrade is finished.

- **The sample that bounds unsifted candidates is of the coordinator's own shards** (32498da8), if it has enough. Among sixteen nodes `SampledBoundTest` counts two rounds, and three without it.
  On the whole a call was 6.5 ms on the way, on average. The gain was not timed. A sample of half the size would let more nodes use their own, but a list with little to spare would then fail more often.
- **Top groups by labels keep the values that they have** (4d13b323). On eight nodes with 24 million orders, `leaders` took 24 requests in place of 32, and its fetch of 15 to 18 ms went.
  Three alternate turns of 15 queries had means of 234, 233 and 241 ms against 244, 239 and 247, with the same rows. The nodes shared four busy cores, so trust the counts.

## Built and not taken: sifting more often

The planner prices sifting by numbers, at about 15 ns for each member on each worker. By classes, the six nodes took about 1.3: from 1.2 ms for the smallest sets to 3.3 for those near a thirtieth of the suppliers. Their sizes are inferred from their bytes.
1bb021b8, which is kept only in the history, foresees classes from the filter's columns and prices them so. At the real size that sifts where one supplier in 32 passes.

By those figures the CPU would be equal, at about 50 ms, and such a `latest` some 7 ms sooner if its classes take one call. But it is cheap only because the newest rows lie in tails.
CPU-ms for the best 113 rows on one worker, by `JoinIndexBenchmark` at a fifth of the real size with a loop added, as medians of 15 in one run each:

| members | newest, beside writes | newest, with no writes | oldest | largest amounts |
| --- | ---: | ---: | ---: | ---: |
| the largest country, rated 3.5 or more | 0.6 | 2.9 | 1.9 to 2.7 | 11 to 17 |
| the second, rated 4 or more | 0.5 | 1.7 | 1.1 to 1.4 | 6 to 9 |

Scaled up, the oldest rows, and the newest of quiet data, would cost two or three times what unsifted candidates do. The largest amounts would gain: on the eight nodes workers took 86 to 89 ms sifted, and 250 to 299 unsifted.
The planner cannot tell these apart, since it does not know which column the rows are stored by.

## Not built

| option | why not |
| --- | --- |
| Fetch names only from the sets that hold one of the keys | 100 keys are on all sixteen. And any shard may have gained a supplier with one of them, which only it knows |
| Fetch as the first pages arrive | Nearly every page has some of the first rows, so a second fetch follows the last page. By the whole's medians that gains under 2 ms, for about six more calls |
| Have workers fetch their rows' names | 256 calls in place of 16 |
| Sift by a worker's own classes, and check them while names are fetched | A key that has just begun to pass needs another scan of orders, and what travels would not denote exactly the keys |
| Have each worker send only its part of 113 sifted rows | The search for them is 0.6% of a real-size node's CPU, and sorting a quarter of that |
| Fewer unsifted candidates | They are 3.2 times the rows that are needed, and plans are kept for sizes that are rounded by up to 1.4. With half as many, by arithmetic over 1% would take two more rounds |
| Have workers name fewer keys for `top` | Its time is in the rows of the heaviest keys, which are read either way |

## What stands in the way

Names are on sixteen sets, and which are wanted is known only after the orders have answered. So `latest` and `buyer`, 45% of the mix, wait for two wide rounds unless fewer nodes hold all the suppliers at the cut.
Top groups by a key still take four rounds if they have a second total or another column of the table.

## Wrong guesses

- That `top` still took four rounds, and that locating keys was one.
- That a tenfold error in a price meant that the other plan was better. It was measured on one order of rows only.
