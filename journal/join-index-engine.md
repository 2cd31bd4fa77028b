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

## Every way that a join ran at 10d010e9

**The order of joins.** With three indices or more, [`JoinOrder`](../plan/src/main/java/io/cutline/plan/physical/JoinOrder.java) takes a nest of inner joins apart and [searches for the cheapest tree](join-order.md), by one table of [`Costs`](../plan/src/main/java/io/cutline/plan/physical/Costs.java).
Sizes come from the samples of the filters and from [`ColumnStatistics`](../plan/src/main/java/io/cutline/plan/physical/ColumnStatistics.java), a count of distinct values and the commonest ones, which each node keeps in its [`SampleCache`](../exec/src/main/java/io/cutline/exec/coordinator/SampleCache.java).
Build sides are read first and their keys filter the rest, so rows are usually multiplied only in the last pipeline. Where no tree achieves that, some inputs' keys are read beforehand, as semi-joins.
If a table turns out far from its estimate, the [`Replanner`](../plan/src/main/java/io/cutline/plan/physical/Replanner.java) plans again at the same cut, and the new plan keeps the tables with which both begin.

**Keys travel as numbers.** Each shard of the smaller index numbers its keys ([`Numberings`](../shard/src/main/java/io/cutline/shard/numbering/Numberings.java)), in the order of the columns that filters use. That goes through its log, so replicas agree, and
it is renewed as writes wear the order down. Each renewal begins an *epoch*, within which a number spells one key and has at most one row at any cut. Workers ask what numbers spell ([`Spellers`](../exec/src/main/java/io/cutline/exec/coordinator/KeyLookupService.java)), and lay their
[`Projection`](../joinindex/src/main/java/io/cutline/joinindex/build/Projection.java) out by them, in a [`Slab`](../joinindex/src/main/java/io/cutline/joinindex/slab/Slab.java) for each origin shard. The scan is then [the join itself](join-index-engine.md): it gives a row once for each chosen number that spells its key.
[`NumberedJoin`](../plan/src/main/java/io/cutline/plan/physical/NumberedJoin.java) chooses such joins, and [`TagRewrite`](../plan/src/main/java/io/cutline/plan/physical/TagRewrite.java) fetches a key's text only if some step reads it.

| shape | how it goes by numbers |
| --- | --- |
| a further dimension | the join index holds each row's number for it too, and looks that up |
| `EXISTS`, `NOT EXISTS` | workers answer with a bit for each number |
| the first groups by a sum | workers send their largest sums and a bound on the rest, and only those keys are fetched and joined ([`TopGroups`](../exec/src/main/java/io/cutline/exec/coordinator/TopGroups.java)) |
| every row | a few origin shards at a time, while the next few are selected. A cursor is a *place*, a rank among the chosen numbers, which means the same on every replica |
| a few rows of the larger index drive | their keys' numbers are looked up in a join index, and each origin shard reads only its own ([`LocatedScan`](../exec/src/main/java/io/cutline/exec/coordinator/LocatedScan.java)) |

**Epochs.** One [begins with a log entry](join-index-numbers.md), which any replica may propose ([`Renewal`](../shard/src/main/java/io/cutline/shard/numbering/Renewal.java)), in the order that would have suited its recent scans ([`OrderChoice`](../shard/src/main/java/io/cutline/shard/numbering/OrderChoice.java)).
Each replica sorts the rows into a file beside its segments, and commits the writes since ([`Tail`](../shard/src/main/java/io/cutline/shard/numbering/Tail.java)) with them. For ten seconds it still answers in the old epoch and names the new one, whose
permutation workers fetch meanwhile. Every set carries a digest of what its numbers spell, and the keys of the newest. A cut that is older than both epochs is declined.

**A worker's [slabs](join-index-layout.md).** A key's rows lie at its *home* ([`Homes`](../joinindex/src/main/java/io/cutline/joinindex/slab/Homes.java)), the first number that spelled it. Any other number for it is an *alias*, and keys with no number have slabs of their own.
A slab is a [`Run`](../joinindex/src/main/java/io/cutline/joinindex/slab/Run.java) of packed columns outside the heap, and a *tail* of the rows written since. A [`Probe`](../joinindex/src/main/java/io/cutline/joinindex/slab/Probe.java) turns 64 numbers at a time into masks of rows, from which filters ([`Planes`](../joinindex/src/main/java/io/cutline/joinindex/slab/Planes.java)) and ended rows ([`Ends`](../joinindex/src/main/java/io/cutline/joinindex/slab/Ends.java)) clear bits.
Counts and sums of integers by one tag ([`Totaller`](../shard/src/main/java/io/cutline/shard/join/Totaller.java)), and the bits of an `EXISTS`, are [taken inside the index](join-index-scan.md), with no batch of rows.
The [`Keeper`](../joinindex/src/main/java/io/cutline/joinindex/build/ProjectionMaintainer.java) writes one slab afresh when its tail is long, or when the [`Learner`](../joinindex/src/main/java/io/cutline/joinindex/build/KeyTranslator.java) has a new epoch of its origin shard. Until then that epoch's numbers are all aliases, and afterwards the old one's are, so both answer.

**Or as they are.** A node that lacks the numbers or the index declines. If the join is small, or its twins decline too, the join runs by its keys at the same cut. An export that is under way goes on so from its cursors ([`SpelledJoin`](../exec/src/main/java/io/cutline/exec/coordinator/SpelledJoin.java)). Keys that are computed, or whose every column is
often repeated on the smaller side, always travel so. [`KeySet`](../plan/src/main/java/io/cutline/plan/physical/KeySet.java) has each form's size and cost. [`ScanRun`](../exec/src/main/java/io/cutline/exec/coordinator/ScanRun.java) sends the [`JoinTable`](../exec/src/main/java/io/cutline/exec/operator/JoinTable.java), and [`ColumnScanner`](../shard/src/main/java/io/cutline/shard/scan/ColumnScanner.java) looks its keys up in a projection, as it does those that pass a Bloom filter,
or, while there is none, in [each part's column arrays and postings](column-scans.md). Workers name a key by its place in the list ([`LateKey`](../plan/src/main/java/io/cutline/plan/physical/LateKey.java)), so no text comes back.

**More keys than a shard accepts.** A shard takes at most `max_terms_count` terms in one filter. A set of numbers is no list of terms, and is read 64 at a time. More keys go as exact batches under the cap, all against the same
reader, or as a Bloom filter whose false positives the join removes, [whichever costs less](key-explosion.md). With millions of keys the join is
partitioned: [`JoinTasks`](../exec/src/main/java/io/cutline/exec/coordinator/JoinTasks.java) gives each of several nodes some of the build side's shards, and each runs the join for its own. Whatever outgrows memory
[spills to disk](big-joins.md).

**Star joins.** The most selective dimension finds the facts by its keys. A further large one with a key of whole numbers is only looked up ([`StarJoin`](../plan/src/main/java/io/cutline/plan/physical/StarJoin.java)), in a
[`ConciseTable`](../exec/src/main/java/io/cutline/exec/operator/ConciseTable.java) of about a byte a row. That goes to the workers, unless fetching their rows costs less. Among many workers
such a join is [divided by the facts' shards](star-joins.md). For a semi or anti join, workers answer only with the places of the keys that matched.

**The first rows of a sorted join.** Had the query asked for the newest 100 orders, a [`TopNPushdown`](../plan/src/main/java/io/cutline/plan/physical/TopNPushdown.java) might have fetched the newest orders first, and
[joined only those](top-k.md).

