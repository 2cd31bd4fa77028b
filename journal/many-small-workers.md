# Where a join runs among hundreds of small workers

## The problem

[A thousand one-core machines](1000-nodes.md) had a p99 of 332 ms. In 140 s at the full rate, 1,653 of the 2,100 joins that took over 200 ms were `latest`. Their 240 workers are too small for join indices, so keys went as they are.
The plans showed three kinds with one fault: a Bloom filter went out, and every matching order came back to one thread. With 3,556 suppliers that was 384,432 rows for `latest`, 282,880 for `spend` and 95,825 for `threeway`.
Reading and joining returned rows was 37% of a coordinator's profile. 8d100c71 has the code as it was.

## The causes

| cause | change |
| --- | --- |
| Costs added up the CPU of all nodes. 240 copies of a list, which relays make side by side, counted as 370 ms, so a filter won up to 780,000 rows. | Lists and filters are priced for at most 16 workers, the figure that tables for look-ups already used. A narrow table goes out once about 15 rows match each key. |
| Only the keys were priced, though workers that join get the whole table. The first fault had hidden that. | The other columns are measured on a sample of rows. |
| Workers aggregated by key when a table was too large to send, but not when it merely did not pay to send. | They do whenever the table stays, and groups cost less than rows. The choice of a filter counts on that. |
| A [top-N pushdown](top-k.md) paid for its filter's copies, and the whole join for neither copies nor returned rows: 40 ms against 5. So none was planned. | The whole join pays for the cheaper of the two, and the pushdown for the calls of its further stage. |
| The scan behind a pushdown's filter had no estimate, so its index counted as empty, and suited a join index among any number of workers. | It has its source's estimate. |

The last showed only once pushdowns were planned at this shape. They asked for numbers, were declined, and fetched 5,557 unsifted candidates in place of 113 from each relay.

## The options

| | |
| --- | --- |
| Exact keys without the payload, and a top-N with ties on the workers | Not built. It would send about 90 kB to each worker, where the pushdown sends 17 and already checks ties and false positives. It would save one stage, of about 12 ms. |
| Always a filter, and aggregate by key | It is what a wide table gets below: 22,185 groups at the coordinator, against 350 when the table goes out. It sends a tenth of the bytes, but cannot serve two joins, or a sum of the table's own values. |
| A price for each level of the tree | Not built. By arithmetic it doubles the break-even, and there was nothing to fit it to. |

## What it gives

`ManyWorkersTest` with `-Dthousand=true` and a 7 GB heap runs 241 real engines in one process: 4 million orders, 3,556 of 60,000 suppliers, and 49 relays in the same three levels. It chose the cluster's plans.
These are what reached the coordinator. Rows leave out one for each supplier, and bytes include them. Each line is the gain of the change that it names, with the first change in place.

| query | change | rows before | after | kB before | after |
| --- | --- | --- | --- | --- | --- |
| newest 100 | the pushdown | 220,590 | 905 | 5,130 | 57 |
| sum by category | 16 copies | 220,590 | 350 | 5,129 | 117 |
| sum of the suppliers' values | 16 copies | 220,590 | 21 | 5,129 | 112 |
| two joins, with 6,666 buyers | 16 copies | 79,788 | 6,722 | 2,003 | 128 |
| sum by a name of 265 characters | groups by key | 220,590 | 22,185 | 6,066 | 1,741 |

**The price is traffic.** The sum by category has all nodes send 30 MB, where the filter took 3 MB out and, on the cluster, 11 back. Each worker also decodes the keys.

Eight real processes held `standard` with `cutline.key_numbers=off`. The heavy `latest` shipped 208 kB in place of 1,784, and the other seven queries kept their plans. All eight answers were the same.
It took 60 ms against 216, but they shared four busy cores, and queries with unchanged plans moved as much. So that shows no time.

For 200 plans of `latest` and 200 of `spend` at each of three shapes, the planner made the same choices before and after: `standard` on two sets, and the real size on 16 and on 48. On two sets every new term is zero.

## Wrong guesses

- That the steps of a scan could be offered for an early aggregate twice. A random plan failed with an index out of bounds, where the first rewrite had left an aggregate of states.
- That a try costs little if the model allows it. An unsifted try among ties moved 35 MB, and was planned after a sifted one that reaches further. Without numbers such a try is left out.

## Not shown, and left open

- **No latency was measured at this shape.** Whether p99 falls to 200 ms is unknown, and so is what the added traffic costs one-core relays. The 16 is not fitted.
- An outer join that keeps the table's unmatched rows, under a top-N, still brings every match to the coordinator.
- So does a wide table under a top-N that no pushdown serves, or under an aggregate that cannot go by key, until those rows cost more than 16 copies of it.
- `export` and the largest `buyer`s return their rows, and are unchanged.
