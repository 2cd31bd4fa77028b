# The planner

Answers must equal PostgreSQL's, on schemas and queries that we have not seen. The plan was to let Calcite parse,
validate and plan. This entry says how much of that survived, and how subqueries become joins.

Times are thread CPU times on a machine that was heavily loaded with other work, so they are good to a factor of two.

## How much of Calcite

We wrote 78 short statements that PostgreSQL 15 accepts, and put them through Calcite 1.42 (the Babel parser, with the
PostgreSQL function library and the default type system), comparing the result's types with PostgreSQL's. They were
chosen to be awkward, so this is no estimate of everyday SQL.

| outcome | statements | for example |
| --- | --- | --- |
| same result types | 43 | |
| does not parse | 14 | `interval '7 days'`, `o.date`, `LIMIT 1 + 1`, `$$a$$`, nested comments |
| does not validate | 11 | `ts - ts`, `date_trunc('month', ts)`, `n::int8`, `$1` |
| another type | 10 | `avg(integer)` is an integer; `n * 1.5::integer` casts the product |

Some of the 35 could be mended by configuration: a type system, an operator table, aliases for types. The parse errors
and the precedence of `::` need a fork of the grammar or a rewrite of the text before it. The last row decided it, since
those are wrong answers that nothing reports. One guess was wrong: we expected `value`, `year` and `count` to fail as
column names, and Babel takes them.

So the parser and the binder are ours, and Calcite is kept for what it does without looking at values. Eight of its
rules push filters through joins, projections, groups, unions and sorts, find join conditions in WHERE, make outer joins
inner, and merge filters and projections. It sees each expression as an unknown function with its constants inside, and is
told only whether a NULL argument makes it NULL (`plan/Scalars`). So it can neither fold nor cast.

What that costs: 1.8 s for the first plan in a JVM (class loading included), which a warm-up at start takes off the first
client, and some forty jars. The bridge in and out is probably as long as the eight rules would
have been. We kept it because the rules are well tested, and others (limits through joins, aggregates through unions) are
there to be taken.

We did not try Calcite's decorrelator or its field trimmer. The first has a history of wrong answers with counts and
NULL keys, and we had no time to establish which remain. The second would have had to be taught our opaque nodes, and
ours is one class.

## Subqueries

The engine has only hash joins and never runs a subquery once for each row, since each run would be a round trip to every
shard. So every subquery must become a join, whatever it holds.

- Columns are variables, unique in a statement, until the hand-over to Calcite. A correlated subquery is then just a tree
  with a free variable, and a variable two levels out is a constant until its turn comes.
- First we try to lift the correlated conditions out (`Decorrelator`). That gives the usual semi, anti and grouped left
  joins, into which the engine can push keys.
- Where that fails, the subquery runs over the distinct outer values (`Domain`, after Neumann and Kemper). This always
  works, but reads the outer rows twice.
- `NOT IN` is a plain anti join and two counts: is there a NULL inside, and is there any row for a NULL outside. That is
  three scans of the subquery in place of a new kind of join. We did not build the null-aware join to compare.
- A scalar subquery counts its rows, and raises the error above the join. Raising it in the aggregate would fail for groups
  that no outer row asks for.
- A subtree that is used twice is planned twice, so that filters and keys can enter each copy. Three things may differ
  between runs at one cut: which ties a LIMIT keeps, a sum of doubles, and which of equal values such as 0 and -0 stands for
  the rest. Those are run once (`Plan.Shared`). [At first they were not always](bugs/09-copies-that-disagree.md).

### What was wrong at first

| query | what happened | mended in |
| --- | --- | --- |
| `GROUP BY` a subquery that the select list also spells out | refused with 42803: each had a variable of its own | 5530850 |
| `CASE WHEN n <> 0 THEN (SELECT x / n ...) END` | division by zero: the domain held the rows that the CASE skips | adc8e7b |
| a subquery over outer values `1.0` and `1.00`, or `0` and `-0` | **wrong rows**: the domain kept one of two equal values | adc8e7b |

Random queries found none of these. All three came from reading the design for holes and writing the query by hand.

A throwaway generator nested subqueries up to three deep in every clause, with outer joins, LATERAL, WITH and set
operations, over tiny tables of integers and NULLs, and compared a real cluster with PostgreSQL. Before the last two fixes
13,143 answers were equal, and after them 9,363. None differed, and about half had rows. Another 201 queries (0.9%) were
refused for needing more than 5,000 operators: copies multiply, since each level of `IN` makes three and a domain makes
another. The five that we read were each over 1,000 characters long. Sharing those copies too would lift the limit, at the price of
pushdown into them.

### Copies that multiplied

That limit broke our promise that subqueries are never an error, and twelve nested `NOT IN`s would need 3^12 copies. Two
things multiplied, and both now work on the graph and not on the tree that it stands for:

- `Domain` rewrote a subtree for each use. It now rewrites it once, and a further use only renames the tag.
- A subtree that is used twice is copied only if it has at most 40 operators (`plan/Sharing`). A larger one is planned by
  itself and run once. A plan names it by number (`Plan.With`, `Plan.Shared`), since a plan that held it inline would grow
  again when it is trimmed, estimated or sent to another node.

No filter or key enters a shared subtree, and it computes every column that any use reads. The 40 was not tuned: it is meant to be more than
an everyday subquery has. The limits on operators and on subqueries are gone. `DeepSubqueriesTest` nests five kinds of
subquery twelve deep, every level correlated with the outermost row.

### Still unlike PostgreSQL

- An expression may be evaluated on a row that PostgreSQL would have skipped, and fail there. Divisions, casts from text
  and a few functions are kept behind their guards (`Terms.isFragile`). Overflow mostly is not, and
  [a few other cases are left](bugs/14-guarded-subqueries.md). The outcome is an error, never other rows.
- A bound on a join key is copied to the other side only across inner joins. Elsewhere the keys that the engine pushes
  must do that work.
- Joins keep the written order, except to avoid a cross product. The planner knows no sizes.

## The plan cache

| the benchmark's `spend` query, literals inline | CPU |
| --- | --- |
| from text to plan, first 2,000 times after the warm-up | 870 µs |
| the same, after 6,000 | 170 µs |
| from text to a started execution on a cache hit, with a fake engine | 11 µs |

Dashboards inline their literals, so a cache by text would rarely hit. The key is the token stream with a parameter in
place of each literal that follows a comparison or stands in a list (`session/Shape`), and a hit skips the parser too.
Lifting must not change the meaning, and one case nearly did: in `'2020-01-01 10:00' BETWEEN day AND instant` the literal
is typed twice, but a parameter once, as a date, which would drop the hour. Such a literal stays. Where lifting makes
binding fail, as in `GROUP BY a = 1`, the query is planned as written.

A miss is planned on a small pool of platform threads with large stacks. A virtual thread is never preempted, and a huge
statement can take seconds. The caller can be cancelled meanwhile, though the planning itself runs on to its end.
