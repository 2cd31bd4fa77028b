# Keys in a useful order

## The problem

With six real-size shards a node, a `spend` cost 21 CPU-ms a shard against an aim of 8. Over half of that was three reads for each of 1.15 million keys: its
[translation](keys-as-numbers.md), its range in the [projection](node-projection.md), and its rows. Those loops were already written so that their cache misses overlap.

A small program on the same virtual machines showed why that is not enough. With the misses overlapping, a read from a large array still took 13 to 20 ns, **whether the positions rose or were
random**: one key in fifty is 200 bytes from the last, which is a new cache line either way. So sorting the list buys nothing. The keys of a list have to be neighbours.

## Options

| | what we saw | |
| --- | --- | --- |
| Flat translations, in place of pages of 1,024 | 13 ns a key against 20, in the small program | not built: dense lists make it moot |
| A bit for each code that has rows, to drop the other 70% at once | The loop that keeps the survivors took 25 ns a key there, more than the miss that it saves | not built |
| Touching each key's first row ahead of the scan | 15 to 21 ms against 18 to 33 there. It had [failed in the engine](fifty-bytes.md#what-failed) | not built |
| Numbering keys by the filters that queries use | The numbers are given when the first query reads the column, so only one filter is known | not built |
| **Clustering by the segment's own keywords of few values** | below | kept |
| **Laying the worker's rows out in the sender's order** | below | kept |

**At the origin.** When a segment's column of nearly unique keywords first enters its dictionary, the values go in the order of the segment's other keywords that have at most 256 values
(`ClusteredKeywords`). It looks at the data, and at no query. A filter on the first such column picks long stretches of numbers, and one on
the second short ones. A filter on a number or on words gains nothing. Rows that are written later get the next free number, so the order decays until a restart, and that costs only speed.

**At the worker.** Its own codes are in the order in which it read its segments, and cannot change. So a projection gets a table from code to position, and its rows lie in the order of the
translations that the node has (`KeyPlaces`). That leaves one random read for each key that has rows, and costs about a byte a row. The
first projection is built before most text has arrived, so it is built again, on idle cores, when another quarter of the dictionary has been translated.

## What it gave

Two virtual machines of 8 cores: eight real-size shards of orders and the buyers on one, 60 million suppliers on the other, three connections, the cache off. [The raw lines](../results/full-size.txt).
Each figure is one run of 10 to 20 s, and the same code differed by a fifth between runs. **No answer of these runs was checked.**

| CPU-ms a query on the orders' node | 48d38fe | clustered at the origin | and rows in that order |
| --- | --- | --- | --- |
| `top`, with the suppliers' node coordinating and no writes | | 69 | 55 |
| `top`, with both coordinating, beside writes | 96 | 83 | |
| `spend`, with the suppliers' node coordinating, beside writes | | 139 | 141, 116 |
| `spend`, with both coordinating, beside writes | 185 | 178 | |
| `spend`'s p50, ms | 159 | 106 to 119 | 110 to 125 |
| bytes for a German supplier's key and category | 1.8, on the eighth | 0.94 | the same |

**That is less than we hoped for, and the aim of 8 CPU-ms a shard is missed.** Translating fell from 15% of `spend`'s profile to between 2 and 6%. What is left is spread over some fifteen passes over the list, of
a few nanoseconds a key each. The means also hide a few queries of 2 to 8 s: with so few orders, a recent `:since` lets them drive, and their keys go as text. On [the eighth](full-size.md), `spend` fell from 21 CPU-ms a shard to 17,
though it now went through relays, and `top` did not fall.

A key took 1.3 to 1.6 bytes there, and not 0.94. We suspect another change of the same day: a new index's columns are now built during its load, from segments that have not been merged, and short clusters gain less.
The two machines had been restarted, and read merged segments. We saw this too late to test it.

The suppliers' side sorts its codes and finds the repeats with bitmaps now, in place of a radix sort and a hash table. That showed in its profile, and not in its total.

## Warming

- **`top` was slow for two minutes** because the first projection lacked `status`. Its fields were fixed when the build was started, by the first three scans, and a second build had to follow. They are now taken after the keys are sorted.
- **A missing projection waited for idle cores,** and a node that lacks one has none: under ten busy connections a build of 35 s took 100. It now runs beside the merges, as small ones did. Only the replacement of one that still serves waits.
- **The last texts trickled in for minutes.** A node read ahead by the size of the list that had missed, and in the end only short lists miss. It now also reads as many again as it has.

On the two machines above, the mix ran at its usual speed after 2.7 minutes before these changes, and after 50 to 80 s with them. Those three runs followed a restart, which reads columns before the first query. On the eighth, straight after the load, it was 78 s against 142.

## What failed

- The first look-up in the table clamped a code that was out of range with `Math.min`. That step then took 21 ns a key, and ate the whole gain. We suppose that it was compiled to a branch. Codes out of range are now dropped in a loop before it.
- We profiled with a timer for the whole process, which loses samples when many threads run, and for a while believed its totals.

## Tests

`ClusteredKeywordsTest` and `KeyPlacesTest` check the orders, and `LargeProjectionTest` the second build. `-Dcutline.projections=on` or `random` orders even the smallest projection, so the differential tests run it.
They do not reach the clustering, which starts at 16,384 values in a segment. The checked answers of the benchmarks do.
