# Testing SQL against PostgreSQL

## The problem

We promise PostgreSQL's answers, and wrote the parser, the typing rules, the functions and the operators ourselves. Expected values typed into a test would only repeat what the author believes about PostgreSQL. So no SQL test in `acceptance` holds one. Each statement goes to a real cluster and a real PostgreSQL 15, and names, types, values and SQLSTATEs are compared. [The SQL reference](../docs/reference/sql.md) has the counts.

## Choices

These were reasoned, not measured against each other.

- **PostgreSQL judges sqllogictest too.** The scripts' recorded results are in SQLite's dialect and carry no column names or SQL types. PostgreSQL also runs their `CREATE` and `INSERT` statements, and we load the rows it ends up with, so there is no second SQL parser in the tests.
- **Two generators.** SQL does not say on which rows an expression runs, so a random join that can fail has no one right answer. The join generator therefore makes nothing that can fail, and orders by every column before it limits. Errors and edge values go to a second generator, whose statements make a single call on constants.
- **A handwritten case says how it ends:** rows, `error` or `unsupported`. Otherwise a typing mistake in a case would fail alike in both systems, and pass.
- **Rows arrive by a crooked path.** One document in four is first written with another row's values and then replaced or updated, and one in eight has a copy that is deleted.
- **The random tables' doubles are multiples of a quarter,** so that sums are exact in any order and a comparison with one cannot flip.

## What it caught

| found by | difference | what was done |
| --- | --- | --- |
| case | **Wrong rows.** A correlated subquery ran once for each distinct outer value, and `1.0` and `1.000` are not distinct. `(SELECT (n / 3)::text ...)` gave some rows another row's scale. | Outer values are now told apart by their text too. |
| case | `CASE WHEN qty <> 0 THEN (SELECT ... 10 / s.qty) END` divided by zero, because the subquery was joined for every outer row. | The guard now filters the outer values. |
| case | For any `interval` column, pgjdbc asks `pg_type` before it names the type, and we refused. Four cases failed on a query that none of them had sent. | The server answers those questions. |
| random call | `99999999.5 ^ 0.5` had one digit too many. PostgreSQL takes the scale from a logarithm rounded to eight digits, which here rounds up to a power of ten. Ours was more exact, and so different. | Round the estimate alike. |
| random call | `NULL LIKE 'a' ESCAPE 'too long'` was folded to NULL, where PostgreSQL raises the error. | A failing constant now stops that folding. |
| random call | `interval '1 day' * -2147483648` overflowed: the range check used an absolute value. | Fixed. |
| random join | A statement of 29 `SELECT`s with nested correlated subqueries needed more than 5,000 operators. It was 1 of 27,000. | At first it was documented as a limit, and the test excused it. Now [large subtrees run once](planner.md#copies-that-multiplied), and the limit and the excuse are gone. |

Three differences were PostgreSQL's own, and the tests now leave them out: it takes `NULL - 'a'::text` for an operation on JSON; it refuses a full join whose only key folds to a constant (2 of 27,000 joins); and it fails on an overflowing constant in a dead `CASE` branch (1 of 76,228 in sqllogictest).

After the fixes, 12,000 random joins and 48,000 random calls on new seeds showed no difference.

## A wrong guess, and a blind spot

We expected the random joins to find the most. They found no wrong row in some 40,000 statements. The only wrong rows came from a handwritten case aimed at the way subqueries are unnested. That could mean a sound join engine or a weak generator, so we planted four bugs and ran the default 1,000 joins against each.

| planted bug | joins that differed |
| --- | ---: |
| push a list of keys although NULL matches NULL | 23 |
| order text by UTF-16 unit | 2 |
| push keys below a `LIMIT` | **0** |
| push keys into the left side of a full join | 0 |

The third was a real blind spot. Limited derived tables were rare and had at most 30 rows, so presumably they drove their joins and were seldom sent keys. The generator now also joins to two thirds of a table, and that bug changes 18 answers in 1,000. The fourth we believe changes no answer: the rows it wrongly leaves unmatched have a NULL key, which the join above drops.

The generator had been weak in another way, too: 680 of its first 1,500 statements gave no rows, as a broken join would. It now asks PostgreSQL first, and keeps only 15% of those.

## What it does not cover

- Nothing is written, and no node fails, while these queries run. Other tests do that.
- The random joins have at most 400 rows a table. Only TPC-H and 15 handwritten joins span many batches, and only the latter pass the default cap on terms.
- PostgreSQL has no `match`. Its stand-in splits plain ASCII words, so the analyzer's rules for other scripts are not compared.
- Spurious errors from reordered conditions are covered by handwritten cases alone.
- Doubles are compared as numbers, to 11 digits. Their text is compared only where a statement casts it.

## The counts at 10d010e9

The tests in [`acceptance`](../acceptance/src/test/java/io/cutline/acceptance/sql) load the same rows into a three-node cluster and an embedded PostgreSQL 15, send each statement to both through pgjdbc, and compare column names, types, values and SQLSTATEs. Doubles must agree to 11 digits, and everything else in its text. [The journal](differential-testing.md) says what they caught.

| suite | statements | same as PostgreSQL | refused | wrong |
| --- | ---: | ---: | ---: | ---: |
| Handwritten cases, at 1, 4 and 7 shards | 823 | 764 | 59, on purpose | 0 |
| Handwritten queries of dashboards and of the catalog | 159 | 126 | 33, on purpose | 0 |
| Handwritten joins of 70,000 by 80,000 rows | 44 | 44 | 0 | 0 |
| Random joins, some with windows, grouping sets, arrays and recursion, and some of up to nine tables, at 1 to 16 shards and `max_terms_count` 1, 65 and 65,000 | 1,732 | 1,732 | 0 | 0 |
| Random calls of each function and cast on edge values | 4,000 | 3,998 | 2 | 0 |
| Five kinds of correlated subquery, nested up to twelve deep | 20 | 20 | 0 | 0 |
| Inputs that may differ from run to run, each used twice | 1,083 | 1,083 | 0 | 0 |
| Subqueries that would fail for a row that does not reach them | 541 | 541 | 0 | 0 |
| TPC-H at scale 0.01, decimals as doubles | 22 | 22 | 0 | 0 |
| TPC-DS's 99 queries, on a fifth of the sales of scale 0.01. 73 statements give rows, and the others none | 103 | 103 | 0 | 0 |
| sqllogictest, an even slice of 12 scripts | 3,675 | 3,675 | 0 | 0 |
| sqllogictest, the whole of those scripts (`-Dcutline.sql.wholeScripts=true`) | 76,228 | 75,804 | 423 | 0 |

The last row was counted before `real` was added, and its refusals were all casts to that. The random calls' refusals are NaN or infinity as a `numeric`. One statement of the last row is in no column: PostgreSQL fails on a constant in a `CASE` branch that no row takes, and Cutline answers.

[`TimeZonesTest`](../acceptance/src/test/java/io/cutline/acceptance/sql/TimeZonesTest.java) compares the two in seven zones, at every half hour around the changes of their clocks, and the random calls also run in `America/St_Johns`.

The random tests take `-Dcutline.sql.seed`, `-Dcutline.sql.seeds` and `-Dcutline.sql.queries`. PostgreSQL 15 is pinned for Linux on x86-64; on other platforms the library brings version 14, which has not been tried.
