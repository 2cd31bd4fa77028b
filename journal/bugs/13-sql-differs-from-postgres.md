# SQL that differed from PostgreSQL in silence

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/sql_answers_differ_from_postgres.py` and `repro/fixed/admitted_sql_differences.py` list statements that gave
other rows than PostgreSQL 15, or an error that blamed a correct statement. Both pass now. Some 200 handwritten statements, and
random intervals, times and patterns, each sent to both systems, found the siblings that are named below.

**Causes and fixes.**
- `Instants` lost track of a field once it became a `date`, so `at::date + interval` selected other rows in each zone. It now follows
  dates too. It also follows a parameter through the columns of subqueries, `VALUES` and set operations, so that its offset counts.
- JSON gave every `timestamp` a `Z`. Only one that comes from a field has it now.
- `Typing` simplified comparisons before `GROUP BY` had found its keys and aggregates their query. That gave a false 42803, and
  `(SELECT count(t.a = NULL))` the wrong number of rows. They are now simplified with the rest of the plan. Sibling: a key such as
  `a BETWEEN 1 AND 2` was lost in the `AND` around it.
- Clauses after parentheses were applied after those inside. They now join them, as in PostgreSQL: `(… LIMIT 2) ORDER BY a` sorts first.
- `ORDER BY a COLLATE "C"` took `a` for a column of the result, and so could sort by another value. This one is new.
- A position in `IN (TABLE w ORDER BY 1, 2)` was lifted to a parameter, and `date($1)` read its parameter as a `date`.
- Patterns are respelled for RE2: `{04}`, `\s`, `\S`, `[:cntrl:]`. `~*` no longer takes the Kelvin sign or the long s for a letter.
- An interval's fields could run together, so a date was read as one.
- A `search_path` that would give names another meaning gets 0A000. So do valid times, intervals and abbreviations of zones
  that are not read, and some rare syntax that got 42xxx. `GROUP BY ALL`, `timestamp(3) '…'` and `current_timestamp(0)` are answered.
- A `FROM` could have only 100 tables. It now has just the bound of any plan's depth. Joins of 101, 200 and 280 were run on one node.

**Tests.** The last cases of `aggregates.sql`, `names.sql`, `ordering.sql`, `text.sql` and `times.sql` (`SqlCasesTest`), three in `zones.sql`
and two methods of `TimeZonesTest`, "tables" in `HostileInputTest.largeButFair`, and
`SessionTest.aSearchPathThatWouldGiveNamesAnotherMeaningIsRefused`.

**Cost.** A local `timestamp` in JSON has no `Z`, in UTC too. A client that sets a path without `public`, also as it connects, is
refused. `(… ORDER BY a) ORDER BY b` and `(… LIMIT 2) LIMIT 1` are errors, as in PostgreSQL. Some invalid times get 0A000 and not
22007. Speed was not measured. No stored format and no message between nodes changed.

**The rare cases, later.** `rare_sql_differences.py` showed eight more, and passes now.
- A `regclass` printed as a number inside `CASE`, `coalesce`, `greatest`, `least` and `VALUES`. It is a name there, and a choice between one and another type gets 0A000.
- `SET search_path = "Public"` was taken for `public`, and `'a, public'` for two schemas. `SHOW` keeps the quotes now.
- A repeated anchor (`^*`), `interval '1day2hours'` and arithmetic on a cast to `oid` were answered. They are errors.
- `interval 'd1'`, hexadecimal doubles, a keyword function in `FROM` and PostgreSQL's other settings got an error that blamed the statement. They get 0A000.

The last cases of `catalog.sql`, `numbers.sql`, `text.sql` and `times.sql` failed before. `SessionTest` has the settings.

**Left.** A plan may be 300 levels deep and a chain of `JOIN`s 250, so more tables than that still get 54001. The cases were found by
comparing, and there may be more of their kind.

**Attacked.** Someone who had not written the fixes sent 85 more statements to both systems, and found no new wrong rows. Casts to `name` and `oid` neither
shortened nor wrapped, in silence. They now get 0A000 for a value that does not fit, also for an index's name of over 63 bytes; the last cases of `types.sql` show it, and its
`unsupported` ones failed before. The usual ways to set a path with `public` work. `SET search_path = pg_catalog` is refused. That stops neither `pg_dump`, which needs `set_config`, nor
`postgres_fdw`, which needs `DECLARE`, since both of those are refused anyway; neither program was run.

The rare cases were attacked later with some 150 statements, psql, pgjdbc and psycopg. Their fix had broken `oid IN (VALUES ('t'::regclass))`, since `VALUES` now gave names, and a literal beside an object there kept its own spelling.
A subquery that is compared with an oid now gives oids, and such a mix gets 0A000. `ORDER BY 1` sorted objects by name, and now sorts by oid. The list of PostgreSQL's settings lacked some, such as `block_size`. The last cases of
`catalog.sql` got other answers before.

**Objects in subqueries.** Elsewhere a subquery's column of objects was still its name, as text. It sorted as text, a literal in a `UNION` with it kept its spelling, and a join to an oid failed. Now every column carries an `ObjectType`
beside its oid, and the name is looked up only for a cast to text or for the client. A bare literal beside an object, in `VALUES`, a set operation, `CASE`, `coalesce` or a list of `IN`, is read as one. Siblings that were mended
with it: `to_regclass` and its relatives gave numbers, `pg_typeof` said `integer`, oid 0 was not `-`, `'SALES'` and `'20'` were not found, a name that needs quotes had none, and `GROUP BY format_type(…)` did not find its key.
`objects_in_subqueries.py` passes, and the last cases of `catalog.sql` failed before. A statement that took such a column for text without a cast, as in `t LIKE 'a%'`, is now an error, as in PostgreSQL. A column that is an
object in some rows and a number in others gets 0A000 when it is named.

Someone else attacked that with 50 statements. Objects kept their type through `nullif`, `min`, `LATERAL`, `USING` and `DISTINCT ON`, and the tests that use JDBC pass. But `pg_typeof(1) IN ('int4', 'int8')` was false, since `pg_typeof` was text,
and `to_regclass('"public".T')` and `to_regnamespace('PUBLIC')` were NULL. Those are mended, and so are the last known differences: an index that is named like a keyword is written in quotes, an interval with a stray mark such as `'1:30@'` gets
0A000 and not 22007, and `'+.5'` is an error. The last cases of `catalog.sql` and `times.sql`, and `CatalogTest.anObjectThatIsNamedLikeAKeyword…`, failed before. The cost: `pg_typeof` now reads the catalog, and `pg_typeof(x) = 'integer'` is an error,
as in PostgreSQL.

**Attacked.** 34 more statements on one node found more rare spellings: `to_regclass` finds `'"public.t"'` and misses `'public . t'`, and `to_regtype` is wrong for `'"integer"'`, `'"char"'` and `'regclass[]'`.
On busy cores each `pg_typeof` took about half a second, so 30 in one statement ran into a timeout of 10 s.

**The last spellings, and oids.** `rare_spellings_of_objects.py` was left open by whoever attacked the fix above. About 1,000 statements of its kind, sent to both systems, found the siblings.
- A name was looked up with its quotes and brackets taken out, wherever they stood, and what was not found was NULL. Only the usual spellings are read now. The others get 0A000, as do the objects that only PostgreSQL has, by name or by oid.
  `'-'` and a number in text are read. A missing type is 42704.
- An oid was a plain integer, so `oid + 1`, `sum(oid)` and `oid::numeric` were answered, and `oid > -1` was true where PostgreSQL wraps the number round. An oid now has an `ObjectType` too. The first three are errors, and the last gets 0A000.
- A call that looks something up is a subquery, so `GROUP BY` did not see its arguments. The call is now expanded again over the keys.
- `format_type` ignored its modifier, `pg_table_is_visible` was true for any oid, any text was a `regproc`, and `pg_typeof` took a `varchar` for `text`. They give PostgreSQL's answer or 0A000.

The script passes, and the last cases of `catalog.sql` failed before. The cost: some statements that happened to be right get 0A000, such as `oid = -1` and `to_regclass('pg_absent')`. No format or protocol changed.
Two of the 1,000 still differ. They select `n::regtype` and group by `n::oid`, which PostgreSQL rejects. Both casts are one value here, so the rows are those of `GROUP BY n`.

**Attacked.** 68 ordinary statements about the catalog went to three nodes and to PostgreSQL, and none gave other rows. 32 commands of psql and the methods of pgjdbc's metadata answer as on bcb5404, and as fast.
`to_regtype('vector')` was taken for one of PostgreSQL's own types, and got 0A000 in place of NULL.
