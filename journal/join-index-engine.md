# Joins by numbers, in the engine

## The problem

At Harborline's real size a `spend` has a million keys. The engine passed over them 28 times: on the origins, the coordinator, each relay and each worker. On 80 machines that
made 78 joins a second at 3.8 CPU-s each. Shards can number their keys, and workers can lay rows out by those numbers. This entry is about how a query uses that, so that no node
but the origin does anything for each key. 886b2548 has the design that it replaced.

## The choices

**The scan is the join.** A number could have been only a filter, with a hash join after it. But that join needs the key of every chosen row, and that is the cost to be rid of. So the scan
gives a row once for each chosen number that spells its key, with that number's tag where the key was. Repeated keys are then the worker's business, which alone knows what numbers spell.

**The table is an ordinary one, keyed by tag.** The first sketch had a new kind of table and a join operator of its own. But rows that agree in all their other columns share a tag,
so the table of a `spend` has some hundred rows, and the usual operators serve. The table's own filters and joins run on those few rows too. The whole is a rewrite of the plan
(`TagRewrite`), which carries an integer through the steps as `LateKey` did already, and fetches the key only if a step reads it. A tag is a place instead where the join must know which rows matched.

**A cursor is a place in the request's sets.** Positions in a slab differ between replicas and epochs. Sequence numbers agree, but a slab cannot give rows in their order. A range of places is
all or nothing, and its length adapts to the page. One key that overflows a page is read in order of sequence number from the shards' parts.

**An export fetches its keys at once, though it seldom needs them.** It cannot start over, and its reader may pause for longer than an epoch is kept. Asking for spellings only on a decline would
save about 25 bytes a key, and could fail such a query.

**A key's bound counts all its numbers.** For the first groups by a sum, a key that two chosen rows share counts twice. Each worker multiplies a place's sum by the places with its key, so each of them
carries the bound of the whole. Making every shared key a candidate, as the join by text does, would fetch some 14,000 rows for the largest category.

**What stays with text.** A scan that gives a row for each member is ruinous where the smaller side repeats its key thousands of times, since a hash join can aggregate or search first. So the sampled key must be nearly unique.
Full joins, computed and composite keys, and outer or anti joins that keep the larger side with no other table to drive them also go by their keys.

## The limits that left cores idle

- A node ran two tasks of divided joins at a time, and a coordinator divided two joins at a time. Both limits apply only while half of the memory for queries is in use.
- One task that spread over all cores made heavy work wait for a slice, which narrowed the long window on a node that was half idle. That wait counts only once no core has run dry for 40 ms.
- Each form of keys pays for its bytes times the workers, so `latest` does not broadcast a Bloom filter of megabytes. Its sifted try goes by numbers.

## Wrong answers that a review found

Thousands of random joins against DuckDB, under writes and faults, found none of these. Each needs a million keys or a narrow race, and was found by reading.

- **The top groups lost their leader.** A worker's last partial aggregation stops grouping after 65,536 groups that are nearly all of one row and lie far apart. A morsel's sums were opened as such a step, so a later
  key came as many small groups and got no bound. With 1.3 million suppliers, a key of 3,000 orders of 1 lost to one order of 1,019. `LargestGroupsOperator` opens its sums itself.
- **A located scan could miss rows** in three ways. The keys' ids were looked up before the extents were taken, so a number learnt in between lay in the extent and not in the set. An epoch that became ready
  between two calls of a fetch lost its newer numbers. And nobody compared the extent's digest, so numbers from before a loss of writes were trusted. The origin confirms the extent first. A replica that lags behind
  the one that the join index learnt from cannot, and declines. How often that costs a second request has not been measured.

## What was measured

One machine of 32 cores, cache off, one run each, at b95bb205. `harness/scripts/one-share.sh` repeats the first two tables: two nodes with heaps of 24 GB, 34 real-size shards of orders,
60 million suppliers and 20 million buyers, after 3.6 million supplier changes.

**The check of that run is void.** A time limit killed a step that was writing, and left its log unfinished. `bench parts divide` refuses such a log, but the script went on, and so must have judged by the data as loaded.
It found 149 of 200 answers different, about the share that came after the first write. That is inferred from the code, and the run was not repeated. The same steps with 2 shards and 4 million suppliers had 700 of 700 answers right. That build also had a wrong bound in `top`, which 1dba333c mends.

| alone, no writes | p50 ms | CPU-ms on both nodes, idle work and compiling included |
| --- | ---: | ---: |
| `latest` | 19 | 62 |
| `spend` | 19 | 78 |
| `top` | 25 | 79 |
| `buyer` | 6 | 17 |
| `search` | 14 | 54 |
| `threeway` | 27 | 122 |
| `idle` | 29 | 115 |

The mix at 100 joins and 20,000 writes a second had a p50 of 27 ms and a p99 of 107. It took 10.0 cores, and the writes alone 2.0: **80 CPU-ms a join, where the aim was 50.** The step at 300 a second was the one killed.
An export of 9.1 million rows gave pgjdbc 2.2 million a second, and took 33 s the first time. Joins went by text for 3.7 minutes after the load, and some did for 90 s after a restart.

| a `spend` whose filter is on | keys | bytes a worker | origins, ms | workers, ms |
| --- | ---: | ---: | ---: | ---: |
| `country` and `rating`, which lead the order | 1,079,009 | 49,828 | 4.5 | 11.8 |
| `rating` alone | 1,397,445 | 1,014,146 | 9.6 | 22.8 |
| `employees`, which is not in the order | 972,112 | 1,387,684 | 14.0 | 27.5 |

On `explosion`, with six nodes, 2,000,000 keys took 17 ms, and 2.8 s the first time. Its export took 2.1 s for 600,000 rows. It fetches two million names, though most have no order.

| | 886b2548 | with join indices |
| --- | --- | --- |
| `standard`, the reference set-up: p50, p99, cores | 7.0 ms, 25 ms, 8.2 | **9.6 ms, 29 ms,** 8.2 |
| refused in its first minute, untrained | 232 | 892 |
| `rides` at 0.4, 25 joins a second on 4 busy cores: p50, p99, cores | 14.2 ms, 68 ms, 1.6 | 13.8 ms, 37 ms, 1.3 |
| `helpdesk`, likewise | 12.3 ms, 51 ms, 1.8 | 10.0 ms, 28 ms, 1.1 |

Those builds differ in storage and writes too. So `standard` is slower in its median, in the kinds that go by numbers. Beside writes, a profile of `spend` has more time in the slabs' unmerged rows than in their runs.

**Not timed by themselves:** summing runs of rows at once, the handwritten codec of a set, the three limits above, and exports in parts.

## Wrong guesses

- That the count of shards tells which index is larger. With a few real-size shards of orders it does not, and no key was located.
- That a sifted try costs only by its keys. It read every row of the set, 571,000 for 113, until slabs learnt to skip by the sort's bound.
- That `threeway` would look its buyers up. With few facts the planner fetched those instead, since it priced the buyers as a concise table. It plans for numbers now, checks that the plan can have them, and plans again on a decline.
- That an ordinary partial aggregate gives each group once. It stops grouping when nearly every row is new, which broke the bounds of `top` above a million keys.
