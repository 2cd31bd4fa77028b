# Loading and checking four billion orders

## The problem

The benchmark loaded from one client, and replayed every answer in one DuckDB that held all the data. Ids were `int`s, a Zipf draw searched a table with an entry for each
supplier, and the writer kept a bit for each order. None of that reaches 4 billion orders. And 80 machines of 8 cores cost 11 core-hours a minute, so the run has to be short, and cannot be debugged while it lasts.

## Loading

A node indexes about 150,000 orders a second, so 80 of them take some 3 GB of JSON a second. That must not cross a network that costs 20 CPU-ms a megabyte. The options were weighed by argument, and only the last was built:

| | what is wrong with it |
| --- | --- |
| Each machine loads a range of ids | 79 documents in 80 are forwarded, and a bulk of 5,000 becomes 80 log entries of 60. |
| Ids are chosen so that they route to the loader's node | They would no longer be 0 to n, which the writer and the check rely on. |
| **Each machine hashes every id, and generates those of its own shards** | It repeats the nodes' routing in the client, and hashes 4 billion ids on each machine. |

If the routing changed, the loaders would still send each id once between them, and nodes would forward it. On three machines, 155 million documents took 312 s. A node used 4.5 cores for that, its loader 0.6, and the network's tunnel 0.04.
So three cores of eight are idle. Two groups on a node might use them, but a query makes a call for each group, and we kept the layout that suits the queries.

## Checking

Each machine could generate a range of the orders. But it would then need all 60 million suppliers, and `top` would need every machine's sum for each of 600,000 domains. So the data is divided **by the join key**. A part is then a small Harborline of
its own, the [loops](../harness/src/main/java/io/cutline/harness/history/Loops.java) that existed run on it nearly unchanged, and what it adds to an answer is at most 100 rows. The loops now read the generator and the write logs, and no longer
DuckDB's tables, so the two checks share less than they did.

The price is that each machine draws the domain of all 4 billion orders, to find its own. We expected that to take under a minute, and it took 162 s for a part of 80 on four shared cores. With an index into the table of ranks, and `Math.pow`
wherever its last bit cannot matter, it takes 91 s, and 5.4 GB. The part with the most popular domain is nearly three times as large.

`LoopsTest` holds five parts against DuckDB, and gives them answers from the wrong cut. It caught each of three planted bugs: a supplier's writes not copied to the part of its new domain, a supplier left in the part of its old one, and
versions that outlive their successors.

Ranks past 65,536 are now drawn from the integral of the curve. The first 200,000 documents of each index of `small`, `standard` and `large` are what they were for the same seed. Those of `explosion` are not all the same, since rounding moves a rare draw by a rank. And the same seed now gives other writes.

## The first eighth

[The figures](../results/full-size.txt) are from ten machines. A rehearsal on three had shown the script whole, and that `threeway` would be the trouble.

- On fcb191c `threeway` cost 22 CPU-s, and p99 was over 3 s even at 2.5 joins a second. Its plan joins orders to suppliers first, and that stage was divided into tasks. A task that gives rows sends its keys only as a Bloom filter, so
  five tasks visited 190 million orders between them. f1287e7 landed during the run, and keeps such a join whole. We restarted the nodes on the same data, and it cost 2.8 CPU-s. The mix fell from 1,662 CPU-ms to 652, and the export from 38 s to 25.
- `top` took 4 s for the first two and a half minutes, and then 0.25 s. One node was reading segments for it, and held a second projection's worth of memory. We guessed that the script's first query, a lone `spend`, had started a
  projection without `status`, and took that query out. The second pass was as slow for two minutes, so that was not the cause, or not all of it.
- The search for the highest rate assumes that p99 falls with the rate. Here it did not, and the search only halved its way down. At these rates 30 s also holds too few queries for a steady p99: it was 1.0 s at 20 a second and 2.4 s at 10.
- The check of 1,000 answers took 105 s, of which generating the parts was 35 to 49.

## The rehearsal

A second eighth ran on e2e9356, with [keys in a useful order](key-order.md), [star joins](star-joins.md) and relays forced on. The search became a fixed ladder of rates. Each stage got a time limit, and all of them a deadline by which the check begins.

- The mix cost 550 CPU-ms where it had cost 652, and p99 was 0.9 s at 25 joins a second.
- One machine lost 30% of its time to other tenants. It took 556 s to load where most took 370, and was the slowest in most of the plans that we read.
- A node built its projection three times while it warmed, twice to follow the order of its translations.
- **About one `spend` in two hundred took 3 to 7 s, and we misread it.** We took it for a close call between 5 million orders and 4 million suppliers, which eight times the orders would settle. We did not ask for its plan.

## The whole

[It ran once](../docs/capacity.md), on the same build and by the same script, and all 700 answers that were checked were right. Loading took no longer than for an eighth.

**The slow `spend` came back, at 25 s.** Its plan showed why. The planner's sample missed the newest 1% of a shard that is in time order, and so took 40 million orders for 651,000. They became the build side, and their keys went as text.
One such query slowed every other, and even the cuts, so the lowest rate failed. The estimate had been mended half an hour before, in a change that missed the rehearsal by minutes, and we had chosen to run only what was rehearsed.
One `EXPLAIN` during the rehearsal would have changed that choice.

| what we could do with the minutes that were left | |
| --- | --- |
| Restart on the newer build | Eight minutes to open and warm, with a planner that had never run at real size, and the check at risk |
| **Run the ladder again with `:since` from 14 days back** | Two minutes, and only the client changes. It is another workload, and is reported as one |

That ladder passed at 50 joins a second and failed at 75. So the estimate was not all that stood between us and 100.

- **The cluster was overloaded with 54% of its cores busy,** and no machine above 5.5 of 8. The eighth stopped at the same 78 a second. We have no profile of the whole, and do not know whether the slowest machine or admission set that limit.
- The export ran at 0.46 million rows a second, and ended three seconds within its limit. On two machines the nodes used under a second of CPU on the connection for an export of five seconds, so we suspect the client: the driver asks for 50,000 rows, waits, and reads them, and nothing overlaps.
- The script names a stage and a kind of query `search`, and keeps their metrics under the one name. The second ladder overwrote the kind's.
- The check took 126 s, where we had allowed 300.
