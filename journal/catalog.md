# The system catalog

psql's `\d` and JDBC's `getColumns` are SQL against PostgreSQL's catalog. We logged what psql 15 and pgjdbc 42.7.15 send to
a real PostgreSQL. `\d orders` is eight queries, five of them about things that Cutline never has. They use regular
expressions, `regclass`, arrays, `string_agg` and a table function, and `getColumns` uses a window function.

Only the design below was built. Recognising each query by its text would have been less code, but breaks with each version
of a client, and gives a user nothing to query.

## Rows in the plan

A few base tables (`session/NodeTables`) are read when a statement is bound, and become `VALUES`. PostgreSQL's tables and
functions are SQL over them (`views.sql` and `functions.sql`), expanded by the binder. So the engine has not changed, and a catalog query needs
no cut. With two nodes of three killed, `\dt` still answered and `cutline.cuts` named the silent shards, while a count of
`orders` was refused as stale.

Such a plan holds one caller's rows at one moment. It never enters the plan cache, and a prepared statement is planned again at
each run. Letting it into the cache shows one user another's indices, which `CatalogRowsTest` catches.

## What we would not build for it

That was at first. SQL has since gained arrays and windows, and the stand-ins for them are gone.

- **Arrays.** The queries that use them read empty tables, or guard them with an `OR`. In a query of the catalog an array,
  or a scalar subquery that the parser refuses, therefore becomes an expression that fails when a row reaches it. Making it
  NULL would have been a wrong answer on a table with rows. Its operands are still bound, since one may be an aggregate,
  which gives a row even of an empty table. It was first typed as text or boolean; `getPrimaryKeys` compares one with a
  number, so it now takes its type from its use.
- **A window operator.** `row_number()` is a subquery that counts the rows up to this one, and fails on a tie. That is
  quadratic in a table's fields, so it is refused over indices.
- **A `regclass` type.** It is an integer, given its name only where the cast is selected or cast to text.

Regular expressions use RE2/J, since a backtracking matcher would let one pattern hold a core for hours. What the two dialects
read differently is refused: `\b` is a backspace to PostgreSQL.

## Cost

On a busy shared machine, with 200 indices of 50 fields and one of 900, at the third run:

| `getColumns` of | time |
| --- | ---: |
| 50 fields | 68 ms |
| 900 fields | 465 ms |
| all 10,900 | 980 ms |

Every field of every index is put in the plan, even to describe one. Thousands of indices would want the filter applied first.

Planning an ordinary join with three function calls, in three JVMs each, took 98, 138 and 133 µs of CPU before and 142, 90
and 121 after. No difference shows through that noise. A hit in the plan cache gains one test of a boolean.

## No more guessing at a driver's questions

pgjdbc's three questions about `interval` used to be recognised by how they began, and replaced by their answers. The query
behind `getTypeInfo` begins like one of them, so it got the wrong one, and so could any user's query. Now `pg_type` has what they
read, and they run as written. Drivers up to 42.7.13 number the search path in a subquery that needs `generate_series` and
arrays. That one subquery was known by sight until SQL had both.

A schema browser that joined columns to `pg_type` by `typelem` got no rows and no error, since there were no array types. Following
the other oids showed the same for collations and access methods, and `to_regclass` and `to_regtype` knew too few names.

## The whole of what tools read

Adding a column whenever a client failed on it had left twelve tools unable to find the schema, each showing only its first failure. So we
turned it round: the tools' test scripts were first made to pass against PostgreSQL 15 with its statement log on, and the logged statements were replayed
against Cutline, which shows all failures at once. The log stays out of the repository; the tests run the programs.

The relations' columns are now generated from PostgreSQL (`relations.txt`), and a view gives only those that mean something here. We did not take
every relation: `pg_cursors` or `pg_locks` with no rows would be a wrong answer, so they are refused. With that, arrays and the functions that the log named, the replay
had one unexpected failure among 281 statements, and the scripts of nine tools passed at their first run.

- **`oid` had to become a type.** It was an integer. But asyncpg learns about an array type by a query that itself takes and gives `oid[]`, one of the few
  that it knows by heart. Described as `int4[]`, that query would need its own answer. We reasoned this from the log, and did not try it the other way.
- **An error that waits for a row loses its type.** `(_pg_expandarray(indkey)).n` was such an error, became text on leaving a derived table, and then failed in
  `ORDINAL_POSITION - 1` although no row existed. That was the one failure. Its two fields are now `generate_subscripts` and `unnest`.
- **Clients rely on an order that they do not ask for.** R's `dbListFields` has no `ORDER BY`. Its test passed alone, and failed once other tests had made more
  indices, which changed the order of the join's rows. A listing of columns that names no order is now sorted.
- **jOOQ, Drizzle and Malloy** came second, and needed ordinary SQL more than catalog: `>>`, a literal `regtype[]`, and `row_to_json`. Drizzle's query also showed that
  `'text' || x::regclass` gave the oid in place of the name.

With 200 indices of 50 fields on one node of a busy machine (one run each), SQLAlchemy's script took 1 s, TypeORM's 5 s and `drizzle-kit pull` 15 s. We guessed that
`to_regclass` for each row was at fault, and made it a hash join: 6 s and 16 s. That was undone. The next suspect is that every statement plans all 10,000 fields as `VALUES`.

## Left

- Casts to `char(n)`, which ignores its padding in comparisons. An alias for `text` would give wrong answers.
