# The order of joins

## The problem

Joins ran in the written order, and each was taken for a join on a key of the smaller index. Keys flow from every build side to the scans
of its probe side, which hid that on most queries ([other workloads](other-workloads.md)). But someone trying it from outside wrote a ten-way join
with skewed many-to-many links that took 25 s, and 91 ms with its most selective table moved to the front.

## Statistics

| way | trouble |
| --- | --- |
| a sketch of each column in each shard, merged | every row of every shard must be read, a sketch cannot forget a deleted row, and the merge is a message to every node |
| the sizes of the nodes' dictionaries | keywords only, they count dead values, and a coordinator may have none |
| **a random sample of 16,384 values** | it cannot count the values of a column that has very many |

Only the last was built, since the samples of filters already had a cache, an age and a path with failover. A node asks for a column's sample when a query first joins or groups by it,
whether or not it holds a shard, and keeps a count of distinct values and the 64 commonest until the shard has had a write for every second document. Only hashes travel.

**The count is a range.** It is Chao and Lin's estimate, from the values seen once and twice. In 60 million rows a sample sees no value twice, and that says only
"more than 25 million". If the size of one of the joined indices lies within the range, the join is taken to be on that index's key. So the old guess
survives exactly where the data does not contradict it.

**Data written in order fooled all three of the old samples.**

- Distinct values came from a shard's first 4,096 rows.
- A coordinator's cached rows were every so many writes. That never sees two lines of one order, and falls in step with any pattern. Both samples now pick each row with the same chance.
- A filter is tested on 24 blocks of 64 rows. On a time that rises with the writes, that is 24 observations, and the first block was always among them. The last month's
  orders of `standard` were put at 310,680, and are 169,835. A sample in which few blocks could match, or few do and those thickly, is now taken again from 512 blocks. It gives 177,960.

Still unseen: a keyword whose rows lie together, in under a twenty-fourth of a shard, may be missed altogether. Planning again is what catches that.

## Sizes

Equal columns form a class, so `a.user = u.id AND b.user = u.id` also joins `a` to `b`. A value that is common in any of them is reckoned by itself, and the rest as equally common.
Reckoning each equality apart would miss the skew, since every pair has the unique `u.id` in it. Two indices that are joined on several columns get no more
combinations than the smaller has rows. Every other condition between two inputs is guessed to pass half.

## The search

The textbook's dynamic programme does not fit. It takes the best tree for a set of inputs to be the same wherever that set is used. Here it depends on which
inputs were read earlier, since their keys filter its scans: a million rows are a fine build side once three keys have reached them. So the search goes from the top down, with a memo
for each pair of sets, the inputs and the earlier ones. A star of ten has some 20,000 such pairs.

We did not pick a number of tables at which to turn greedy. The search first tries the cheapest split of each set, then two, then four, until it has tried all or has used 2% of
the time that its best tree would take. `EXPLAIN` of a ten-way join takes 2 to 3 ms. The written tree stays unless another is 15% cheaper.

A left join whose right side no condition reads is put off until after the inner joins. Other outer, semi and anti joins are not moved.

## Semi-joins

We expected to need Yannakakis's two passes for every join that multiplies. But the usual best tree here is that algorithm already: each input is a table, filtered by those beyond it, and
one last pipeline probes them all. What a tree cannot do is give one input's keys to three others on three different columns. For that the planner reads distinct keys
beforehand, drops each such stage that does not repay itself, and uses the rest only if they halve the cost. At a gain of 15% they were also chosen for TPC-H's query 9, where they only read `part` twice.

## Planning again

A table that is eight times off its estimate, while it fills or at its end, becomes a correction to the estimates. If the plan then comes out otherwise, the query changes to it.

The usual way is to put the finished tables into the new plan as inputs. We did not: a table has been filtered by other tables' keys, and one of those may come from a `LIMIT` that
would keep other rows next time. A new plan is one that could have been chosen at first, and it takes over only the tables with which both plans begin. That is
enough for TPC-H's query 18, whose `HAVING` leaves 57 rows of an expected 633,777.

## What was wrong at first

| what | how it showed |
| --- | --- |
| The cost included making the answer's rows, which no tree can avoid. With 8 million of them, no tree was 15% cheaper than the written one. | `JoinOrderTest` |
| Two plans that swapped two scans of one index were taken for the same, and the next correction went to the wrong one. | `JoinOrderTest` |
| The rule for star joins overruled a tree whose price had counted on the keys that the rule withholds. Query 8 planned again for nothing. | TPC-H |
| A new plan was tried for 20,000 rows at stake, and ran ten stages again. The threshold now grows with the stages. | `links.sql` |

## What it gave

Three nodes without replicas and the clients shared four cores of a machine that other work held at a load of 15 to 70. So times are hints, good to a factor of two.
Before is 47733daf. [`shuffle.py`](../harness/scripts/workloads/shuffle.py) gave the range of milliseconds over the written order and three to eight others.

| query, of [`links.sql`](../harness/scripts/workloads/links.sql) or TPC-H | before | after | PostgreSQL | DuckDB |
| --- | ---: | ---: | ---: | ---: |
| ten, from a popular end to a broad one | all over 12,000 | 197 to 211 | 15,390 | 1,437 |
| ten, through popular films | 719 to over 12,000 | 61 to 74 | 725 | 40 |
| ten, through popular people | 208 to 2,685 | 39 to 45 | 330 | 20 |
| ten, from a popular end to a rare one | 16 to 35 | 19 to 31 | 136 | 16 |
| three branches that multiply | 27 to 155 | 32 to 34 | 456 | 32 |
| a cycle | 13 to 970 | 13 to 16 | 44 | 14 |
| popular with popular | 11 to 42 | 6 to 8 | 203 | 7 |
| TPC-H's query 5 | 54 to 268 | 45 to 50 | 352 | 34 |

Over the 12 queries of `links.sql` that have a list of tables the slowest order took at most 1.62 times the fastest, and over TPC-H's 17 at most 1.69 times. An earlier run, with
three repeats and not five, had 2.06 for query 19, which joins two tables and has only one plan.

We do not have the query that took 25 s, and our first four ten-way joins showed no cliff at all in the old planner. It needs a first table that looks tiny and leads to hot keys, and a last
one that looks less selective. The first three rows were written afterwards, to have that shape.

**TPC-H as written hardly gained.** Its queries name their tables in a good order. The geometric mean was 1.91 times DuckDB's both before and after, in adjacent runs, and 1.58 in a last run in which DuckDB
was slowed by the machine. None took over 0.8 of PostgreSQL's time. The largest gaps are not in the order of joins: query 18 (8 to 13 times) groups 1.5 million keys, and query 1 (5 times) has no join.

**Harborline.** Of twelve statements on `standard`, which cover its eight queries, eleven kept their plans. One `threeway` changed sides, because its estimate became right, and costs the same (8.6 CPU-ms against 8.5).
The mix at 200 joins/s took 1.88 cores against 2.00, one run each. `EXPLAIN` of a three-way join went from 0.30 to 0.39 ms and of a two-way from 0.25 to 0.27; in a profile, ordering is about a quarter of it.

## Checks

`RandomJoinGraphs` joins three to nine tables in every way, and PostgreSQL judges. Where tests force the paths of large tables, every possible semi-join is used and a factor of two is enough to plan again.
Beyond what CI runs, 2,500 such queries gave no wrong answer, 1,500 of them under strain. Two bugs were planted. One let NULLs match across a class that also has a plain equality, and changed 3 answers of 250. The other
lost an equality between two columns of one table, and changed none until the generator learned to write that.

## Not there yet

- The costs are the old ones, fitted to text keys. A row of integers costs several times less than the table says, so the planner shuns large tables more than it need.
- The search does not price a star join's lookups. `StarJoin` still overrules it afterwards, for plain scans.
- A filter and a key that are correlated, such as a name that belongs to a hot key, are found out only by planning again. The stages before the change may be wasted, and nothing is remembered for the next run.
- Scalar subqueries, recursion and the tries of a top-N pushdown are not planned again.
- Text keys from the larger index are priced eightfold above 100,000 rows, from one observation at real size. None of this has itself run at real size.

## Many computed keys

`wide_self_join_ends_node.py` joins 60 copies of an index on 3,600 computed equalities. It took 79 s at ba9da66c and over 600 s once joins were ordered. With 24 copies, in one run each on busy cores, load included:

| | s |
| --- | --- |
| ba9da66c | 36 |
| ordered | 70 |
| keys from columns that are tied already do not lower the estimate, which had been 1 row for 100,000 | 57 |
| and a nest ends at 80 computed values | 23 |

We took the estimate for the cause, and it was the smaller part. A nest computes each key at its input, so every row carried hundreds of columns through each spilled join. The script takes 45 s.

## The fine print at 10d010e9

The order in which inner joins are written does not matter. Each run of a query orders them by cost, from a sample of each filter and from
statistics of the joined columns, which nodes sample by themselves: there is no `ANALYZE`. A left join is made after the inner joins around it, unless a
condition reads its right side. Other outer joins, and the semi and anti joins of subqueries, stay where they are written, and the joins within each side are ordered.
More than 40 tables are ordered 40 at a time.

`EXPLAIN` shows the stages in the order chosen. A stage that ends in `distinct` and is never joined is a semi-join that reduces other tables first.
If a stage is more than eight times off its estimate, and no row has been sent yet, the query may change to another plan, at the same cut and at most
three times. `EXPLAIN ANALYZE` then shows the last plan, and says `Planned again`.
