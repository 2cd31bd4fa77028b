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

## What each client ran at 10d010e9

In [`ToolsTest`](../acceptance/src/test/java/io/cutline/acceptance/clients/ToolsTest.java) and its neighbours the real program connects to three nodes, lists tables or
columns, and runs a join. `.ci/run` installs them all. `bin/test` skips those that are missing, and ends by naming them.

| client | what else the tests run |
| --- | --- |
| psql 15 | `\d`, `\d+`, `\dt+`, `\l+`, `\dn+`, `\du`, `\dp`, `\db`, `\copy`, and `\di \dv \dm \ds \dE \df+ \dx \dT \dD`, which list nothing |
| pgcli 3 | its completion, `\dt` and `\d`, driven below its terminal |
| pgbench 15 | a join in each of its three protocols, and no listing |
| pgjdbc 42.7 | text and binary values, fetch sizes, `COPY`, and every method of `DatabaseMetaData` that the driver implements |
| jOOQ 3.19, HikariCP 7 | generating code; a read-only pool |
| r2dbc-postgresql, pg-cursor, dblink | a join, and no listing |
| Cube's PostgreSQL driver | its listing of tables and keys. Cube itself was not run |
| psqlODBC 13, through pyodbc | keys, statistics and procedures; with and without `UseDeclareFetch`; going on after an error in a transaction |
| asyncpg | a pool, array parameters and results, a cursor across a nested transaction |
| psycopg 3 | prepared statements, binary values, named cursors, errors |
| SQLAlchemy 1.4 on psycopg2, with pandas | reflection, `read_sql`, `read_sql_table`, `stream_results` |
| node-postgres 8, postgres.js, Knex, Kysely | parameters; the last two's own introspection |
| Sequelize 6, TypeORM 1 | `describeTable`, `getTables`, a query of their builders |
| Drizzle, Malloy | `drizzle-kit pull`; a Malloy query without nesting |
| R's RPostgreSQL, with dbplyr | a grouped summary, a standard deviation, a median, `slice_max` and a grouped `mutate` |
| postgres_fdw 15 | `IMPORT FOREIGN SCHEMA`, a join that it pushes down, and a scan with a parameter |
| PgBouncer | transaction pooling of two clients in different time zones |

Each was run with the version that Debian 12, npm or Maven gave. Excel and Power BI use psqlODBC or a driver of their own, and were not run.

## Grafana, Metabase and DBeaver

**These programs were not run.** We read their public source, and sent its statements, once and by hand, to Cutline and to PostgreSQL 15:

| program | statements | outcome |
| --- | --- | --- |
| Grafana | 7: the version, and the pickers of schemas, tables and columns | the same rows |
| Metabase | 8: the time zone, enums, tables, fields, foreign keys, indexes and privileges, turned from its query builder into SQL by us | none failed, and tables and fields were the same |
| DBeaver | 18: what it asks on connecting, and on opening a schema and a table | none failed. The lists of types, roles and settings are shorter |

The tests keep [queries of our own](../acceptance/src/test/resources/sql/catalog.sql) in those forms, and [in those of their panels](../acceptance/src/test/resources/sql/dashboards.sql).
Metabase's `TABLESAMPLE` is refused. Its source asks for that only of a table with an estimate of its rows, and Cutline gives none.

## The fine print at 10d010e9

Catalog tables are ordinary tables: filter them, and join them to each other or to indices. They show only the indices that you may read. They come from the
memory of the node that you ask and need no cut, so they answer while cuts are stale.

| table | a row for each |
| --- | --- |
| `information_schema.schemata`, `.tables`, `.columns`, `.table_privileges` | schema, index, field, and index again |
| `pg_namespace`, `pg_class`, `pg_tables`, `pg_attribute` | the same. They do not list the catalog itself, nor hidden columns such as `_id` |
| `pg_views`, `information_schema.views`, `cutline.views` | [saved view](../docs/guides/views.md). `pg_class`, `pg_attribute` and `information_schema` list those beside the indices, as do `cutline.tables` and `cutline.columns` |
| `pg_type`, `pg_settings` | type and setting that Cutline has |
| `pg_roles`, `pg_user`, `pg_auth_members` | `cutline`, who owns everything, you, and your [roles](../docs/operating/security.md#roles-and-their-limits), with their limits in `rolconfig`. An admin of the cluster sees all but the first user |
| `pg_stat_user_tables` and its like | index. Every count is NULL, as is every size, such as `pg_table_size` |
| `pg_index`, `pg_constraint`, `pg_proc`, `pg_sequence` and some fifty more | none: Cutline has no such things, and does not list its built-in functions |
| `cutline.indices`, `cutline.fields` | index, with its numbers of shards and fields; field |
| `cutline.queries` | query running on this node, with the `id` by which [REST](../docs/operating/operations.md) cancels it |
| `cutline.recent_queries` | query that has [lately ended](../docs/operating/monitoring.md#running-recent-and-slow-queries) on any node, with its `elapsed_ms`, `sqlstate` and `error` |
| `cutline.cuts` | index: its newest `cut_id`, that cut's `age_ms`, and the `trouble` that holds it back, such as `no leader vouches for shards orders[3]`. A node that reaches no other says so, and gives no age until its lease has lapsed; then it gives the least |

Each of PostgreSQL's has all its columns. [`relations.txt`](../sql/src/main/resources/io/cutline/sql/catalog/relations.txt) lists them, [`views.sql`](../sql/src/main/resources/io/cutline/sql/catalog/views.sql) gives the rows, and
[`functions.sql`](../sql/src/main/resources/io/cutline/sql/catalog/functions.sql) the functions. Any other relation or function gets `0A000`. No statement is recognised by its text. [The journal](catalog.md) says why.

- `name`, `"char"`, `regproc` and access lists are `text`. An `oid` has no arithmetic.
- `regclass`, `regtype`, `regnamespace` and `regrole` are oids, also as a subquery's column, and sort as such. They turn into names when they become text or are sent to the client, which is told that they are `text`. To name a value that is one in some rows and a plain number in others gets `0A000`.
- Without an `ORDER BY`, a table's columns are listed in their order, since clients rely on that.
- `has_table_privilege` and its relatives grant `SELECT`, `USAGE` and `CONNECT` and nothing else, and answer only about you.
- In a query of the catalog, a composite value or an array such as `regtype[]` is an error only if a row reaches it.

```sql
SELECT pid, node, now() - query_start, query FROM pg_stat_activity;
SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query_start < now() - interval '1 minute';
```

Both ask every node that is up, and wait at most 2 s for it, so don't poll them on a large cluster. You see and cancel your own queries, or everybody's as an admin of the cluster.

- A `pid` is a session's, is random, and is what `pg_backend_pid()` gives. Idle sessions are not listed, and cancelling one gives false.
- A node that is down or does not answer has one row, whose `state` says so. While one is silent but not yet listed as down, cancelling a pid that was found nowhere else is an error.
- `pg_cancel_backend` and `set_config` must each be a whole column of the outermost `SELECT`. They act as their rows are sent.
- A driver's own cancel, such as Ctrl-C in psql, opens a second connection, which must reach the same node.
