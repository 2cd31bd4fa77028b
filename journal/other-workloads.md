# Other schemas, other skews, other SQL

## The problem

Only Harborline's eight queries had ever been timed, and every choice in the engine had been made while looking at them. We
wrote three workloads that are unlike it, and timed 66 queries one at a time beside PostgreSQL 15, comparing every answer.

| workload | rows | what it has |
| --- | --- | --- |
| `events` | 4 million events in 96 shards, 4 other indices | scattered 64-bit keys; one user makes a tenth of the events |
| `retail` | 3 million lines in 3 shards, 6 other indices | TPC-H's shape and many of its queries; a composite key; indices of one shard |
| `forum` | 4.1 million in 4 indices | joins on `_id`, many-to-many links, 400-character text |

The tool was `compare.py` (now [`bench compare`](../harness/README.md#one-query-at-a-time-beside-postgresql-and-duckdb)), and [the results](../results/other-workloads.txt) say how to
run it. Three nodes and PostgreSQL shared one virtual machine of 8 cores. PostgreSQL had B-trees on the keys and the commonly
filtered columns, and four parallel workers. There were no writes, and our cache was off. The machine's speed drifted by a factor
of two, for both systems, so only large differences mean anything.

## A wrong guess

We expected the order of joins to be the trouble, since it is the written one, and had planned to enumerate orders. But keys
already flow from whichever input is small to every scan that they can reach, so a star with its filter written last and a
chain with its filter at the far end were planned well, and 13 of the first 15 `retail` queries were level with PostgreSQL or ahead. The cliffs were mostly rows that travelled when they need not have.

## The cliffs

Milliseconds: the range of the medians of three runs of each version, taken alternately, each just after a restart. Before is f66ba30,
and after is cfea9ec with the finer slices of 4c71aa5.

| query | cause | what was done | before | after | PostgreSQL |
| --- | --- | --- | ---: | ---: | ---: |
| local volume, badly ordered | customers met suppliers by nation alone | `JoinOrder` | 14,387 to over 20,000 | 142 to 266 | 266 |
| either end | `ON a = x OR b = x` had no key | a hash join for each alternative | 1,188 to 1,380 | 13 to 14 | 2.6 |
| OR across sides | no side had a filter | each side gets the OR of its parts | 612 to 729 | 41 to 43 | 135 |
| trade between two | the same | the same | 670 to 1,014 | 58 to 72 | 230 |
| any ten | `LIMIT` with no order fetched a whole side | the shortlist, with no order | 174 to 239 | 8 to 10 | 1.0 |
| the newest day | `at > (SELECT max...)` was a join | the subquery runs first; `max` is a top 1 | 132 to 210 | 12 to 17 | 14 |
| count for each of a page | counted before the limit, as the order was text | the shortlist takes text | 56 to 91 | 14 to 39 | 0.9 |
| left join, counted | every event went to the coordinator | aggregate before the join | 269 to 398 | 72 to 132 | 2,053 |
| far above its kind's average | 6 groups were taken for 4 million rows | guess a sixteenth | 276 to 395 | 94 to 129 | 1,137 |
| distinct beside count | one DISTINCT call kept all calls off the workers | two steps | 328 to 372 | 87 to 164 | 2,553 |
| LIKE | matched by code point, on one thread a node | search for its longest literal first; more slices | 474 to 509 | 173 to 271 | 209 |
| the last event of each | `DISTINCT ON` sorted every row in one place | workers keep each group's first | 713 to 777 | 357 to 366 | 384 |
| orphans | an outer join and `IS NULL` ran on the coordinator | workers join where that drops rows | 220 to 242 | 97 to 168 | 870 |

No answer differed, before or after. The tool once said that one did, having taken an `ORDER BY` in a subquery for the query's.

## Choices

These were reasoned. No alternative was built.

- **A subquery's value is a constant, not a kind of key.** We could have pushed ranges as keys are pushed. But then the sample could not
  tell how selective the condition is, and the wrong side would drive. So planning stops, runs the subquery and goes on
  (`Subqueries`). If it fails on a value, the constant raises that error only when a row needs it. One that reads a shared subtree
  stays a join, since it must see the same rows as the rest.
- **States cross the join, not results.** Aggregating early could be a rewrite of the plan, with sums of counts and `avg` taken apart.
  Passing the partial states through the join needs no such cases, and can wait until the table is filled and its hot keys are known.
- **The order changes only in a cycle,** where an input can be joined early by a column that both sides repeat. Only then are
  distinct values sampled, 4,096 of a column. The estimate compares the sample's two halves, since an order's lines are written
  together, and counting repeats would take that for a column of few values.

## What it cost

- The well-ordered `local volume` went from 45 to 79 ms to 76 to 88. It is a cycle, so it now pays for samples, which are not kept.
- `a union, counted` went from 420 to 629 ms to 601 to 696. It has 200,000 groups, so partial aggregates shrink little, and are
  merged twice. No union with few groups was timed, so the gain that this should buy is not shown here; a test shows only that fewer rows travel.
- Dropping a second long list of keys that nearly every row passes cut the documents visited by one share of `star, no filter`
  from 20 million to 2.2 million. The time barely moved.

## Planning

A light join of two indices, from one `pgbench` client with a random literal inline, took 0.9 ms, against PostgreSQL's 0.4. With a
literal that the plan cache does not lift (`millis + 123`), so that every statement is planned afresh, it took 3.3 ms. Over HTTP,
from Python and on a path that had served only 2,000 requests, the first form took 3.0 ms. We did not look into that.

## Still slower than PostgreSQL

Once warm, 47 of the 66 queries are faster than PostgreSQL's, 10 are slower by at most 3 ms, and 9 by more. Among those:

- **Light queries** take milliseconds where it takes a fraction of one: a round trip for each index, and a sample.
- **Many groups.** A slice's partial aggregate is not merged with the node's others, so `busiest users` sent 2.8 million rows for
  400,000 groups, and one thread merged them.
- **A big index joined to itself** (`mutual follows`) sends all of it to every node. The index tier shuffles no rows.
- **A join by a range alone** (`periods, no key`) reads every row. Its bounds are not pushed.
- **A join on a column of few values is still taken for a join on a key.** `u.plan IN (VALUES ('free'))` is guessed to leave one
  user and leaves 336,000, so that side drove, and 3.4 million events travelled where 3,249 would have done. A plain list or a scalar
  subquery is sampled, and planned well. This was found last, is not among the 66, and is not fixed.
- **The first query on a column** waits up to a second or two while that column is read into memory.

## SQL and REST, tried from outside

Some 200 statements written from the promise and not from the code went to both systems, and about 80 requests to the REST API. None
gave a wrong value. Refused, though arguably promised, and now answered: `count(DISTINCT (a, b))`, `count(t.*)`, a row compared
with a subquery, and `AT TIME ZONE 'UTC'`. Three missing features gave another code than `0A000`. Still refused: casts to `real`,
`char(n)`, `time` and `timestamp(0)`, a subquery in `LIMIT`, and rarer functions such as `overlay`, `format`, `gcd` and `to_char`.

`count(DISTINCT (a, b))` is the first aggregate with two arguments. The cache, written at the same time, reads only the
first, and would have patched it wrongly. Reading the merge found that, not a test, and the cache now leaves such queries alone.
