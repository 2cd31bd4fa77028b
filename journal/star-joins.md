# Star joins, and semi and anti joins, at real size

## The problem

On [an eighth of Harborline](full-size.md#the-first-eighth) no rate kept p99 within a second, because of `threeway`. The smaller side of each join became its table. The orders that were left after the
suppliers' keys were fewer than the 6.7 million buyers of a tier. So they all went to the coordinator, and their buyers' ids went out again as a Bloom filter. The whole has eight times those rows.
`idle` cost as much CPU.

## The options for a second large dimension

The first, most selective dimension finds the facts by its keys. At the full size that leaves about 20 million orders, and up to 100 million.

| way | cost | built |
| --- | --- | --- |
| the facts become the table | every fact is shipped, hashed and put in a filter, and the dimension tests all its documents | it existed |
| the dimension's keys are a second dynamic filter | a list or a Bloom filter of 6.7 million keys that passes a third of the rows, which the join must look up anyway | it existed |
| the dimension goes to workers as an ordinary table | about 200 MB of arrays to fill on each worker, by arithmetic | it existed |
| **it goes as a concise array table** | 5 MB, which a worker probes as it arrived | yes |
| **that table stays, and the facts come to it** | 4 bytes a fact, and no table is sent | yes |
| facts are aggregated by the dimension's key first | a worker's 250,000 facts have nearly as many buyers | only for a table that is too large to send |
| relays join the facts | a coordinator that asks a failed relay's workers itself would get another shape of page | no |

A [`ConciseTable`](../exec/src/main/java/io/cutline/exec/operator/ConciseTable.java) is the concise array table of Barber and others: a bitmap of the keys, and the other columns in the order of its bits. A column of few
values is packed, so a buyer takes 6 bits with its region. Rows with a repeated key follow the others. It needs one key of whole numbers, with at most 32 possible values for each row. Other keys get an ordinary table.

[`StarJoin`](../plan/src/main/java/io/cutline/plan/physical/StarJoin.java) chooses it for a dimension of over 65,000 rows that is no more selective than one which already filters the facts, and has at most 16 rows for each fact that is left.
Such a table gives no dynamic filter, and is filled on a second thread while the first dimension is.

**We had meant that no fact should ever reach a coordinator.** But 5 MB to 80 workers is 400 MB, and the median query's facts are about 30. So the table is sent only if that costs less than fetching the facts.
A wrong estimate, as for a very popular key, then costs time on one thread.

**Among more workers than `cutline.fan_out`, the join is divided by the facts' groups.** There is a task for each 2.5 million facts, up to the square root of the workers. Each fetches both dimensions for itself, and deals directly
with its own few workers. Nothing large crosses two links, and no one node takes all the facts. By arithmetic that saves a few hundred ms of the largest queries and no CPU, since each task repeats about 0.6 CPU-s.
**We timed it only on three machines, where it is a loss,** and where it is not chosen unless forced. The 16, the 2.5 million and the price of a fetched row come from a few profiles.

## Semi and anti joins

Workers already answered with places. They found the distinct ones by a general aggregation, and a relay's came out in the order first seen, which packs badly. Now each level sets a bit for each place, and sends the places in rising order.
We kept packed gaps on the wire: a match took 3 to 5 bits, and a node matches too few of the keys for a bitmap to be much shorter.

A projection now stops reading a key's rows at the first piece that has a match, starting from the newest. It does so only for keys of over 256 rows, and not if the worker has a condition of its own to check afterwards. Segments are still read whole.
A `LIMIT` needed nothing new, since [top-N pushdown](top-k.md) already joins a few rows of the preserved side first.

**We had expected much more of both.** Most keys have no row or one on a node, so `idle` costs what it takes to translate and look up a key. Its gain is within the noise.

## What it gave

Three virtual machines of 8 cores, with all 60 million suppliers and 20 million buyers, and 100 million orders. One query at a time, with no writes. The same 30 queries of each kind gave the same answers on every build.
These are second passes; the first ones were up to a half dearer. [The raw lines](../results/star-joins.txt).

| | `threeway`: CPU-ms | p50 / p90 / most, ms | `idle`: CPU-ms | `top`, which did not change: CPU-ms |
| --- | --- | --- | --- | --- |
| before (48d38fed) | 3,550 | 316 / 2,960 / 6,678 | 1,185 | 329 |
| concise table (283a52e3) | 898 | 308 / 561 / 666 | 860 | 251 |
| sets of places, a cheaper build (3fe9729a) | 1,186 | 321 / 580 / 676 | 1,064 | 353 |
| tables filled side by side (1eb399ba) | 900 | 238 / 393 / 434 | 904 | 287 |
| the same, forced through relays and into tasks | 1,238 | 391 / 530 / 634 | 1,104 | 371 |

The machines varied by a third, as `top` shows. So what can be trusted is the tail of `threeway`, and its CPU. The median gained little, since with a fortieth of the orders a small query has few facts.
Alone, building the table of 6.7 million rows went from 107 ms to 55, mostly by not joining the pages' columns first.

On [another schema](../harness/scripts/workloads/clinic.sql), three star joins became 1.7 to 3.2 times as fast, and a fourth did not change. Its semi and anti joins did not gain. TPC-H was no slower. Those ran once, on a busy machine.

Relays needed no change. They pass a fragment and its lists on as the bytes that they got, and merge partial aggregates, those of `top` too. They still translate a list before they pass it on.

## Tests

`RandomPlansTest` joins random stars of every kind, with NULL and repeated keys, with numbers and projections on, off and at random, through relays and tasks, and with replies lost. It failed when the table forgot its repeated keys.
`ExistenceTest` puts a key's only matches at either end of its rows, and failed when the scan stopped early under a worker's own check. `StarJoinTest` has the plans that are chosen with nothing forced.

`bin/cutline check --term-cap 40`, on four nodes with numbers, projections, relays and tasks forced, found no violation in two runs of one seed, before and after joins were ordered by cost (two kills, a pause and a partition; about 5,000 joins replayed in each).
Nor did it with numbers and projections dropped at random. That run, on a crowded machine, answered only 1,507 of about 5,000 joins offered, many of them after seconds. Timing was not judged.

## What is left

- A second dimension whose key is text or composite is planned as before. One with sparse numbers is fetched whole, into an ordinary table.
- Every query fetches and packs the dimension again, which takes about 150 ms.
- Aggregating before a table that is too large to send does not ask whether the keys repeat.
