# Key explosion

## The problem

A shard takes at most 65,000 terms in one list, and the `explosion` profile joins on 2,000,000 domains. They own 599,752 of
20,000,000 orders. The first engine sent its whole table to every worker, which cut the keys into 31 batches, joined and
summed. It was right, and it visited exactly the matching orders. But it sent 75 MB to each of six nodes, each node decoded
and hashed the same two million strings, and the query took about 3 s.

Every figure here is from six nodes with 2.5 GB heaps and no replicas, on one 32-core machine that other work kept at a load
average of 20 to 230. The load is given beside each. Compare figures within a row, whose runs alternated, and not across tables.

## Two ways to send keys

**Exact batches.** The table goes to each node once. A worker has the real keys, so it can join and aggregate, and returns little.

**A filter.** Each node gets a Bloom filter of three bytes a key, and tests its *distinct* terms against it: keywords once for the
node, by the hashes that its dictionary already holds, and numbers once for each segment. Postings give the rows. A worker
cannot join with that, so the rows come back, and the join itself is the exact recheck. There is no second mechanism to get wrong.

A filter only ever drops rows that surely have no partner, and keys are never pushed to a side whose unmatched rows are output.
So an anti join drops a row only after comparing real keys.

The aggregate, with the suppliers cut down by `employees`: the median of three runs in milliseconds, and in brackets the CPU
milliseconds of all six nodes, background work included. This was just before 3fb2d5d, when one node did the whole join. Load 56 to 73.

| keys | orders matched | exact batches | filter | the planner chose |
| --- | --- | --- | --- | --- |
| 1,253 | 353 | **62** (760) | 147 (1,230) | exact |
| 4,095 | 1,163 | **59** (510) | 139 (1,110) | exact |
| 10,143 | 2,969 | **70** (860) | 140 (1,140) | exact |
| 30,008 | 8,939 | **149** (1,200) | 177 (1,090) | exact |
| 63,861 | 19,131 | 148 (800) | **122** (1,000) | filter |
| 199,619 | 59,799 | 353 (2,870) | **213** (1,620) | filter |
| 498,630 | 149,973 | 895 (8,050) | **470** (2,730) | filter |
| 2,000,000 | 599,752 | 3,087 (23,050) | **1,518** (7,820) | filter |

The same for suppliers that have four or five orders each, and not one in three:

| keys | orders matched | exact batches | filter | the planner chose |
| --- | --- | --- | --- | --- |
| 1,420 | 5,106 | **49** (410) | 102 (680) | exact |
| 9,937 | 42,604 | **77** (510) | 114 (720) | exact |
| 63,616 | 258,875 | **160** (820) | 226 (2,120) | exact |
| 494,792 | 2,346,872 | **925** (7,370) | 1,513 (5,910) | exact |
| 1,976,016 | 9,276,720 | **4,065** (29,140) | 7,127 (21,120) | exact |

So neither wins, and the term cap is not where they cross. Exact keys cost by the key, on every node. A filter costs a pass over
the distinct terms however few the keys, and then by the row returned. `DynamicFilterCosts`
has that as five constants, which began as guesses and were then fitted to these tables. A later run, at load 125 and with a
faster filter, crossed at about 30,000 keys; the constants cross at 44,000. When the keys are too few for a filter ever to win, nothing more is done. Otherwise the filter is built and
run on a sample of 1,500 local rows, and kept if few enough pass. Sampling is needed: the planner's own guess for the 2,000,000
keys is 6.7 million orders, eleven times too many. If the rows come back either way, as in an export, no sample is taken.

`EXPLAIN` shows the break-even point, `EXPLAIN ANALYZE` what was sent, and `SET cutline.key_travel = exact` or `filter` forces a way.

## Bloom or binary fuse

We expected to use a binary fuse filter, and wrote one to compare (2ae5fa0, removed in 9f1f90b). CPU time for 2,000,000 keys, the best of
twelve runs of a variant of that benchmark with a loop for each filter, at load 80:

| | bytes | to build | to test | strangers that pass |
| --- | --- | --- | --- | --- |
| **Bloom, eight bits in four adjacent words** | 6.0 MB | 21 ms | 8 ns | 1 in 6,000 |
| binary fuse, 16 bits | 4.6 MB | 162 ms | 6 ns | 1 in 70,000 |

The fuse filter's precision would be wasted. Text is hashed by `String.hashCode`, which dictionaries and join tables have
already paid for, and with 32 bits and 2,000,000 members one stranger in 2,000 collides before any filter sees it. A Bloom
filter can also be filled a batch at a time, which a table on disk needs. On `explosion` the filter let through 608,157 orders for
599,752 matches.

## What the profile showed

**We expected the shards' dictionaries to be the trouble, and they were not.** A node holds a sixth of each index, and that fits.
The trouble was the coordinator, where one thread followed pointers to two million strings, again and again (3fb2d5d):

- The table's size was added up several times a query, at a cache miss a string. It is now kept.
- A look-up was five misses in a row. Each step is now taken for a whole batch, so that they overlap.
- `category` has 50 values and arrived as two million strings. A repeat is now sent as the distance to an earlier row.

Together they took the coordinator's sampled CPU from 1,460 to 1,120 ms a query, but the load fell from 120 to 75 in between.

**The filter first visited 1,036,384 orders.** A worker scans in any order until its page overflows, and then throws that away and starts
again in order. With a large key set and nothing to shrink the rows, it now reads in order from the start.

**A large key set could reach a node twice,** by our reading of the code: a worker dropped it with its last page, and shards can move between
copies from one page to the next. A key set of over 512 KB now stays until the scan ends. It is sent again only to a worker whose request was given up.

**When a dictionary is full,** each row's keyword was read from Lucene. A segment's distinct keywords are now tested once instead.
The property test covers that path, but we have not timed it, and it visits every row.

## Against the targets

| target | measured | load |
| --- | --- | --- |
| orders visited at most twice the matches | 608,157 for 599,752 | |
| the aggregate in 2 s, and then in 1 s | on one node, a median of 1.4 s and a worst of 2.1 s beside light queries | 40 |
| | on one node 2.8 to 4.5 s; divided among six, alternately, 1.5 to 2.9 s | 180 to 210 |
| | divided, 0.68 to 1.15 s in seven runs, median 1.02; the first after a restart, which builds the columns, 6.9 s | 22 |
| | divided, beside 20,000 writes a second and light queries: a median of 4.0 s and a worst of 8.6 s | 50 to 70 |
| light queries keep a p99 of 150 ms beside it | `buyer` 120 ms and `search` 130 ms, at 50 a second, with the join on one node and no writes | 40 |
| | 2,360 and 1,760 ms, with the join divided | 90 to 110 |
| | 6.1 s beside 20,000 writes a second and exports, on nodes that had taken no write since starting; 1.0 s in the last ten seconds | 20 to 60 |
| | 1.4 and 1.5 s beside those writes, five minutes later | 50 to 70 |
| the export at 3 million rows a second | 0.9 to 1.8 million once the first row has come, which takes 0.8 to 1.6 s | 45 |
| | 0.5 to 0.9 million, after 1.8 to 2.2 s, with the later code and after the writes | 50 |
| a node under 4 GB | 3.3 to 3.5 GB in those runs | |

Every answer that the benchmark replayed was right: 50 aggregates, 6 exports and 517 light queries.

Alone, the aggregate meets 2 s and is near 1 s. **Beside writes it misses, and so do the light queries;** the export's rate is missed throughout.
The light queries met their target in one run only, before joins were divided and scans had projections. We have not separated those two changes
from the writes and from the machine's load. There are two leads. Dividing costs CPU, since every node tests its terms against six filters. And in the last
run every node spent a tenth of its time in collector pauses, the longest 135 to 200 ms and once 665, with about 1.5 GB in use after each.

The export is bound by the one thread that decodes and probes. We tried dividing it too, with shares that return their joined rows. At load 130
to 180 the median went from 3.9 to 3.4 s, inside the noise, and a result too large for a share's reply is computed twice. We did not keep it.
Not tried: building the filter on the suppliers' nodes, and letting the 600,000 orders drive, so that the 2,000,000 rows never move.

### A later run, on warm nodes

At 8feec3c, on freshly loaded nodes with 2.5 GB heaps, after 20 to 30 s of warm-up, at 50 queries a second. The machine's load was 42 to 45.
One run each of 30 s; 137 answers were replayed, 27 of them aggregates, and all were right.

| | aggregate, median and worst | `buyer` p99 | `search` p99 |
| --- | --- | --- | --- |
| no writes | 0.57 s, 0.78 s | 165 ms | 194 ms |
| 20,000 writes a second | 0.74 s, 0.86 s | 227 ms | 205 ms |

So the seconds above were mostly cold nodes or a busier machine. The aggregate meets its target here. The light queries still miss 150 ms.

## On quieter machines

Everything above was timed beside other work. The next figures are from six virtual machines of 4 cores, about 1 ms apart, whose speed
drifted by half within the hour. [results/explosion.txt](../results/explosion.txt) has the runs.

**The first surprise was that little was wrong with the aggregate.** Unchanged, it took 0.26 to 0.40 s alone, and beside the writes 0.34 s, with the light
queries at a p99 of 120 ms. What missed was its first run, at 2.9 s, and the [export](exports.md). So we did not build the two designs
listed above as not tried. We removed what the profile showed instead:

- **A share's suppliers were encoded and decoded on their own node.** That made 330,000 new strings, which lived just long enough to be
  promoted. Such pages now hold the dictionary's own strings (50cb203).
- **Heavy requests began in the light queries' queue.** Every request got a first turn of 50 ms there, and six shares reach a node together. A
  request that has a filter, several batches or a page behind it now goes straight to the heavy queue, and takes the free cores at once.
- **A keyword's test against the filter was a mispredicted branch.** The first word is now tested for 64 keywords without one (602fbfd).

### The first run

It has to build the columns: about 2.3 million dictionary entries on each node, and the orders' postings.

| change | first run, once each |
| --- | --- |
| none | 2.85 s |
| the suppliers' columns are built by all cores, and not by one | 2.31 s |
| keywords enter the dictionary 512 at a time, so that their cache misses overlap | 2.02 s, and on another load about 2.3 |
| shares visit shards in different orders, and do not queue behind one builder (68f254a) | about 2.1 s |
| the filter's bulk test is repeated as the dictionary grows (afebc85) | 2.30 s |

The last two removed what they aimed at, or should have, and show no gain in time. The profile of the last says why: of 6.1 CPU-seconds on a node,
the query had 2.0. Merges left over from the load had 1.4, the compilers 1.0 and the collector 0.8.

The design that avoids the work is to build every keyword column during the load. We did not build it. Dictionaries share one budget and are not
evicted, so a field of unique values that nobody queries could leave no room for the join's key.

### How heavy work yields

Once the machines had slowed, one run in two had light queries over 150 ms, so we tried two stronger ways beside the separate queue. Both were
a few lines behind a switch, and neither was committed. Six aggregates at once every 3 s, beside the writes, in alternating runs:

| heavy scans get | the six take, median round | `search` p99 | `buyer` p99 |
| --- | --- | --- | --- |
| **their own queue, and all the cores** | 1.9, 1.9, 1.9 s | 94, 89, 81 ms | 186, 207, 180 ms |
| half the cores | 2.3, 2.9, 2.6 s | 86, 116, 82 ms | 138, 156, 228 ms |
| a low priority in the operating system | 1.7, 1.8 s | 74, 74 ms | 183, 180 ms |

Holding cores back slows the big joins by a third for no clear gain. A low priority helps `search` a little, but needs a JVM flag, and only root may
raise a thread's priority again. Neither cures `buyer`. We guess that its tail is the few buyers who have tens of thousands of orders, but did not check.

### One Bloom filter

Each segment had a filter of its ids, of one word a key, with code of its own. At the same 8 bits a key the join's filter passes as many strangers
(1 in 30 against 1 in 29), and a test took 50 ns against 43 over a thousand filters, on a busy machine. That is a few milliseconds a second for the whole cluster, so it
replaced the other (602fbfd). The other way round would not do: with 24 bits, one word passes 1 in 530, and four pass 1 in 4,400.

### Where the targets stand

On the reference set-up with 2 GB heaps, beside the writes, three alternating runs of each. In the third pair the host held the machine's CPUs back for 1,035
and 726 s. The later commit has everyone's changes, not only these.

| | 6be2ca6 | 6e57751 | target |
| --- | --- | --- | --- |
| the aggregate, median | 0.46, 0.57, 6.7 s | 0.41, 0.53, 1.7 s | 1 s: met, but not in the third run |
| its first run | 4.6, 4.1, 7.3 s | 2.1, 2.8, 2.4 s | 2 s: **missed** |
| the worse light p99 beside it | 192, 229, 970 ms | 133, 149, 884 ms | 150 ms: just met, but not in the third run |
| the same beside six at once, which all finished | 323, 289, 831 ms | 200, 213, 409 ms | **over 150 ms** |
| orders visited for each match | 1.04 | 1.04 | 2: met |
| the export through pgjdbc, median time | 3.1, 2.8, 3.2 s | 0.78, 0.99, 0.72 s | 3 million rows a second: [**missed**](exports.md#beside-the-writes) |

A node's peak memory rose from 3.0 to 3.3 GB. We did not find out which change did that.

## Long IN lists

The cap was checked only on a join's keys. An `IN` list in a scan's filter reached the shard whole: 100,000 values passed a cap of 3.
A shard now counts the values of all `IN` lists within each conjunct, under `NOT` and `OR` too. The words of a `match` are not counted.

The worker divides the filter before a shard sees it ([`CappedScan`](../exec/src/main/java/io/cutline/exec/task/CappedScan.java)), so
that samples, top-k scans and views get the same treatment without knowing of it.

- The shortest long `column IN (...)` joins the pushed keys as one more list, in the same batches with the same cursors. Only one list can be
  batched, and keys come first. Its values are made distinct by SQL's equality, or 0 and -0 in two batches would give a row twice.
- Any other such list, or one that would take over 32 batches, goes as a Bloom filter, and the worker checks the hits. The 32 is a guess.
- `NOT IN`, a list under `OR` and a list on an expression cannot be batched, since a row may pass in several batches. The worker evaluates
  them. It then also takes the conjuncts that can fail, or `n NOT IN (0, ...) AND 10 / n > 1` would divide by zero.

## Tests

`KeyExplosionTest` runs every kind of join, from either side, with string, 64-bit and composite keys, hot and repeated keys, both
ways, one key either side of each multiple of a cap of 16. Inner and anti joins also run around 65,000 and 130,000 at the real cap. One test makes every stranger
pass the filter: text by equal hash codes, and numbers found by search. Random plans draw a way at random, and the comparison with
PostgreSQL passed once with the filter forced. We planted five bugs, and each was caught: a batch that drops its last key, a join
that trusts a hash, keys pushed to the kept side of an outer or anti join, keys sent with every page, and a dictionary's last entries
left untested.

## Reproducing it

```sh
bin/cutline cluster start --nodes 6 --dir explosion --heap 2500m
bin/cutline bench --cluster explosion --profile explosion --replicas 0 --seed 1 --load-only
harness/scripts/key-costs.py explosion
java -cp "build/$(cat build/harness.last)/*" harness/scripts/ExportRate.java 127.0.0.1 5440 9240 10
bin/cutline bench --cluster explosion --skip-load --query buyer=100,search=50,aggregate=1 --join-rate 50 --write-rate 0
```

`harness/scripts/explosion.py FOLDER 0-23 24-31` starts a cluster of its own and times every target.

Start the nodes with `CUTLINE_JAVA_OPTS="-Dcutline.share_rows=1000000000 -Dcutline.query_memory=3000000000"` and a larger heap for the undivided figures.
