-- The catalog, where it has the same to say as PostgreSQL's. A keyword field is a varchar there, so those are left out.
SELECT table_schema::text, table_name::text, table_type::text FROM information_schema.tables WHERE table_name IN ('makers', 'sales')
SELECT column_name::text, data_type::text, udt_name::text, is_nullable::text, numeric_precision::int, numeric_scale::int FROM information_schema.columns WHERE table_schema = 'public' AND table_name = 'sales' AND column_name IN ('part', 'qty', 'price', 'paid', 'at')
SELECT schema_name::text FROM information_schema.schemata WHERE schema_name !~ '^(pg_t|fixture)'
SELECT attname::text, format_type(atttypid, atttypmod), atttypid::regtype::text, attrelid::regclass::text FROM pg_attribute WHERE attrelid = 'public.sales'::regclass AND attname IN ('part', 'at')
SELECT c.relname::text, n.nspname::text FROM pg_catalog.pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relname ~ '^(makers|parts)$'
SELECT typname::text, typlen, typcategory::text, oid::int FROM pg_type WHERE typname IN ('bool', 'int2', 'int4', 'int8', 'text', 'float8', 'date', 'timestamp', 'timestamptz', 'interval', 'numeric')
SELECT typname::text, row_number() OVER (PARTITION BY typcategory ORDER BY oid) FROM pg_type WHERE oid IN (16, 20, 23, 701, 1082, 1114)
SELECT count(*) FROM sales s JOIN pg_attribute a ON a.attname = 'qty' AND a.attrelid = 'sales'::regclass
WITH pg_class AS (SELECT 1 AS x) SELECT x, to_regclass('absent') IS NULL AS absent FROM pg_class
SELECT information_schema.tables.table_name::text, 'pg_class'::regclass::text, NULL::regclass::text FROM information_schema.tables WHERE table_name = 'sales'
error SELECT 'absent'::regclass
-- An oid that one table gives is found in the table that it refers to.
SELECT a.attname::text, t.typname::text FROM pg_attribute a JOIN pg_type t ON t.typelem = a.atttypid WHERE t.typcategory = 'A' AND a.attrelid = 'sales'::regclass AND a.attname IN ('qty', 'price', 'paid', 'at')
SELECT e.typname::text, t.oid::int, t.typname::text, t.typlen, t.typtype::text, t.typcategory::text, t.typarray::int, format_type(t.oid, NULL) FROM pg_type e JOIN pg_type t ON t.oid = e.typarray AND t.typelem = e.oid WHERE e.oid IN (16, 19, 20, 21, 23, 25, 26, 700, 701, 1042, 1043, 1082, 1114, 1184, 1186, 1700)
SELECT typname::text, typlen, typcategory::text, typinput::text, typdelim::text, typcollation::int, format_type(oid, NULL) FROM pg_type WHERE oid IN (16, 19, 20, 21, 23, 25, 26, 700, 701, 1042, 1043, 1082, 1114, 1184, 1186, 1700, 1009, 1016)
SELECT t.typname::text, c.collname::text FROM pg_type t JOIN pg_collation c ON c.oid = t.typcollation WHERE t.oid IN (19, 23, 25)
SELECT count(*) > 0 FROM pg_attribute a JOIN pg_collation c ON c.oid = a.attcollation WHERE a.attrelid = 'makers'::regclass
SELECT m.amname::text FROM pg_class c JOIN pg_am m ON m.oid = c.relam WHERE c.relname = 'sales'
SELECT to_regtype('int')::int, to_regtype('pg_catalog.int8')::int, to_regtype('DECIMAL')::int, to_regtype('varchar')::int, to_regtype('int[]')::int, to_regtype('_text')::int, to_regtype('absent')::int, format_type(99999999, NULL), format_type(NULL, NULL)
SELECT to_regclass('pg_type')::int, to_regclass('pg_catalog.pg_namespace')::int, 1249::regclass::text
-- What drivers ask about a type that they do not know by heart.
SELECT typname::text, typinput = 'pg_catalog.array_in'::regproc FROM pg_type WHERE oid IN (1186, 1187) AND NOT pg_is_other_temp_schema(typnamespace)
SELECT nspname::text, nspname = ANY (current_schemas(true)) FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema')
SELECT count(*) FROM pg_namespace n JOIN (select s.r, (current_schemas(false))[s.r] as nspname from generate_series(1, array_upper(current_schemas(false), 1)) as s(r)) AS p USING (nspname) WHERE p.r = 1
-- What is missing fails as soon as a row needs it.
SELECT polname::text FROM pg_policy WHERE 0 = ANY (polroles)
SELECT DISTINCT array_to_string(ARRAY(SELECT 1), ','), current_schemas(true)::text[] FROM pg_class
SELECT (array_agg(polname::text))[1] FROM pg_policy
unsupported SELECT * FROM pg_catalog.pg_cursors
unsupported SELECT * FROM pg_locks
unsupported SELECT '{int}'::regtype[] FROM pg_class
unsupported SELECT has_table_privilege('somebody', 'sales', 'select')
-- Names, and what tools build of them.
SELECT quote_ident(s), quote_literal(s), quote_nullable(s) FROM unnest(ARRAY['a_1', 'A', 'a b', 'a"b', '1a', 'select', 'null', 'name', 'time', 'it''s', 'a\b', 'é', '', NULL]) AS s
SELECT parse_ident(s) FROM unnest(ARRAY['a', 'A.b', ' a . "B.c" ', '"x""y".z', NULL]) AS s
error SELECT parse_ident('a..b')
SELECT format('%s|%I|%L|%%|%1$s|%L', 1.50, 'My table', NULL, 'it''s'), format('%s %s %L', true, NULL, ARRAY[1]), format('')
error SELECT format('%s')
error SELECT format('%I', NULL)
unsupported SELECT format('%10s', 1)
SELECT 'in ' || 'sales'::regclass, concat(23::regtype), format('%s', 'PUBLIC.Sales'::regclass), '"public"."sales"'::regclass::text, '1259'::regclass::text, 0::regtype::text
SELECT attname::text FROM pg_attribute WHERE attrelid = 'sales'::regclass AND attnum > 0 AND atttypid = ANY ('{bool,"double precision"}'::regtype[])
SELECT oid, typelem, typarray, ARRAY[oid, 1::oid], oid::int8 + 1, oid = 23, oid = '23' FROM pg_type WHERE typname = 'int4'
SELECT (information_schema._pg_expandarray(ARRAY['a', 'b'])).x, (information_schema._pg_expandarray(ARRAY['a', 'b'])).n
SELECT has_table_privilege('sales', 'select'), has_table_privilege(current_user, 'sales'::regclass, 'INSERT, SELECT'), has_schema_privilege('public', 'usage'), has_column_privilege('sales', 'qty', 'select')
error SELECT has_table_privilege('absent', 'select')
SELECT pg_size_pretty(n) FROM unnest(ARRAY[0, 10239, 10240, 10485247, 10485248, -20000, 5e10, 5e13, 5e17, NULL]::int8[]) AS n
SELECT setting FROM pg_settings WHERE name IN ('standard_conforming_strings', 'max_index_keys')
SELECT t.tablename::text, t.hasindexes, s.relid = c.oid, c.relnatts FROM pg_tables t JOIN pg_stat_user_tables s ON s.relname = t.tablename JOIN pg_class c USING (relname) WHERE tablename = 'sales'
SELECT count(*) FROM pg_constraint c JOIN pg_index i ON i.indrelid = c.conrelid WHERE c.contype = 'f'::"char" AND c.conrelid = 'sales'::regclass AND 1 = ANY (i.indkey)
-- A table and column picker that splits the search path by itself.
SELECT quote_ident(column_name) FROM information_schema.columns WHERE table_name = (parse_ident('public.sales'))[2] AND table_schema IN (SELECT btrim(path[i]) FROM string_to_array(current_setting('search_path'), ',') AS path, generate_series(1, array_upper(path, 1)) AS i)
-- Shifts, and JSON for tools that ask for their rows that way.
SELECT 1 << 4, -17 >> 2, 1 << 31, 1 << 33, 1::int2 << 15, 1::int8 << 40, (1::int8 << 40) >> 35, 256 >> 33
SELECT row_to_json(s)::text FROM sales s
SELECT row_to_json(t)::text FROM (SELECT 1.50 AS "a""b", E'\t\001é\\' AS s, 'NaN'::float8 AS nan, 1e30::float8 AS big, NULL AS z, date '2024-02-29' AS d, timestamptz '2024-01-01 10:00:00.5Z' AS tz, interval '1 day' AS i, ARRAY[true, NULL] AS b, ARRAY['x'] AS a, '{"k": 1}'::json AS j) t
SELECT json_build_object('a', 1, 'b', json_build_object(), 'c', NULL, 'd', 'x')::text, to_json(1::oid)::text, to_json(NULL::int)::text, to_json(ARRAY[timestamp '2024-01-01'])::text
unsupported SELECT row_to_json(s) FROM makers LEFT JOIN sales s ON false
SELECT row_number() OVER (ORDER BY relkind) FROM pg_class WHERE relname IN ('makers', 'sales')
SELECT proname::text FROM pg_catalog.pg_proc WHERE proname = 'absent'
-- An object stays one through a choice, and has no arithmetic.
SELECT (CASE WHEN true THEN 20::regtype END)::text, coalesce(NULL, 23::regtype, 20::regtype) || '', nullif(20::regtype, 23::regtype)::text, concat(greatest(20::regtype, 23::regtype))
SELECT t::text FROM (VALUES (20::regtype), (23::regtype)) AS v (t)
SELECT t::text FROM (SELECT CASE WHEN false THEN 20::regtype ELSE 25::regtype END AS t) AS v
unsupported SELECT coalesce(20::regtype, 23)::text
error SELECT 1::oid - 2::oid
error SELECT 20::regtype + 1
unsupported SELECT 1 FROM current_date
-- A subquery's objects are compared with an oid as oids.
SELECT typname::text FROM pg_type WHERE oid IN (VALUES ('int8'::regtype), ('int4'::regtype))
SELECT relname::text FROM pg_class WHERE oid IN (SELECT oid FROM pg_class WHERE relname = 'absent' UNION ALL VALUES ('sales'::regclass))
SELECT 'int8'::regtype IN (SELECT 20::regtype), t IN (SELECT 23::regtype) FROM (SELECT 23::regtype AS t) AS v
SELECT t::text FROM (VALUES ('int4'::regtype), ('int8')) AS v (t)
SELECT (CASE WHEN true THEN 20::regtype ELSE 'int4' END)::text
-- Objects are ordered by their oids, and not by their names.
SELECT t::text FROM (SELECT oid::regtype AS t FROM pg_type WHERE oid IN (16, 20, 23) ORDER BY 1 LIMIT 1) AS v
SELECT t::text FROM (SELECT DISTINCT oid::regtype AS t FROM pg_type WHERE oid IN (16, 20, 23) ORDER BY t LIMIT 1) AS v
SELECT t::text, n FROM (SELECT coalesce(oid::regtype, NULL) AS t, count(*) AS n FROM pg_type WHERE oid IN (16, 20, 23) GROUP BY 1 ORDER BY 1 LIMIT 1) AS v
-- A subquery's column stays an object.
SELECT min(t::text) FROM (SELECT t FROM (VALUES (16::regtype), (20::regtype)) v (t) ORDER BY t LIMIT 1) f
SELECT typname::text FROM pg_type JOIN (VALUES ('int8'::regtype)) v (t) ON oid = t
SELECT t::text FROM (SELECT 'int8'::regtype AS t UNION SELECT 'int8') AS v
SELECT t::text FROM (SELECT 'int8' AS t INTERSECT SELECT 20::regtype) AS v
WITH w AS (SELECT oid::regtype AS t FROM pg_type WHERE oid IN (16, 20, 23)) SELECT t::text, t::int, t < 'int8'::regtype, pg_typeof(t)::text FROM w JOIN w x USING (t)
SELECT t::text FROM (SELECT * FROM (SELECT oid::regtype AS t FROM pg_type) AS v WHERE t IN ('int8', 'bool')) AS w
SELECT (SELECT 20::regtype)::text, min(t)::text, concat(coalesce(NULL, 'int4', t)) FROM (VALUES (16::regtype)) AS v (t) GROUP BY t
SELECT to_regtype('int')::text, to_regclass('SALES')::text, '20'::regtype::text, 0::regclass::text, 0::regtype::text
error SELECT t + 1 FROM (SELECT 20::regtype AS t) AS v
unsupported SELECT t::text FROM (SELECT 20::regtype AS t UNION SELECT 23) AS v
SELECT t::text, count(*) FROM (SELECT oid::regtype AS t FROM pg_type WHERE oid IN (16, 20)) AS v GROUP BY t::text
SELECT DISTINCT format_type(oid, NULL) FROM pg_type WHERE oid IN (16, 20) ORDER BY format_type(oid, NULL)
SELECT count(*) FROM sales WHERE qty * 0 + 21 = '21'::regtype
-- pg_typeof gives an object.
SELECT pg_typeof(1)::int, pg_typeof(1) = 'int4'::regtype, pg_typeof(1) IN ('int4', 'int8'), pg_typeof(pg_typeof(1))::text, pg_typeof(NULL)::text
SELECT pg_typeof(qty)::text, count(*) FROM sales GROUP BY pg_typeof(qty)
-- Each part of a name is read in lower case unless it is in quotes.
SELECT to_regclass(' "public".SALES')::text, to_regclass('"SALES"')::text, to_regnamespace('PUBLIC')::text, to_regtype('"int4"')::text
SELECT t::text, n FROM (SELECT pg_typeof(qty) AS t, count(*) AS n FROM sales GROUP BY 1) AS v
-- A spelling of an object is read as PostgreSQL reads it, or refused.
SELECT '-'::regclass::text, '-'::text::regtype::text, '20'::text::regtype::text, '-'::regnamespace::int
unsupported SELECT to_regtype('"integer"')
SELECT to_regtype('public.int4')::text, to_regtype('int[] ')::text, to_regtype('hstore')::text, to_regtype('vector')::text
unsupported SELECT to_regtype('tsvector')
SELECT to_regclass('"public.sales"')::text, to_regclass('absent.sales')::text
error SELECT 'absent'::regtype
error SELECT '20'::text::regclass
unsupported SELECT to_regtype('varchar(3)')
unsupported SELECT to_regtype('int ARRAY')
unsupported SELECT to_regtype('"char"')
SELECT to_regtype('json')::text
SELECT s, to_regtype(s)::text FROM (VALUES ('int8'), ('text[]'), ('absent'), (NULL), ('int8')) AS v (s)
SELECT s, CASE WHEN s <> 'xml' THEN to_regtype(s)::int END FROM (VALUES ('int8'), ('jsonb'), ('xml')) AS v (s)
unsupported SELECT to_regtype('xml')
unsupported SELECT to_regtype('sales')
unsupported SELECT to_regclass('public . sales')
SELECT to_regclass('information_schema.tables')::text
unsupported SELECT to_regclass('information_schema.sql_features')
unsupported SELECT to_regnamespace('pub"lic"')
unsupported SELECT 'absent.sales'::regclass
unsupported SELECT 'absent'::regproc
SELECT 114::regtype::text
SELECT 3802::regtype::text
unsupported SELECT 142::regtype::text
-- An object stays one in an array and through a window.
SELECT t::text, (lag(t) OVER (ORDER BY t))::text, (ARRAY[t])[1]::text, to_json(t)::text FROM unnest('{int8,bool}'::regtype[]) AS t
SELECT (array_agg(t))[1]::text, (mode() WITHIN GROUP (ORDER BY t))::text, min(row_to_json(v)::text) FROM (VALUES (20::regtype)) AS v (t)
SELECT coalesce(proallargtypes::regtype[], proargtypes::regtype[])::text[] FROM pg_proc WHERE proname = 'absent'
SELECT (a::regtype[])[2]::text FROM (VALUES (ARRAY[16, 20]::oid[])) AS v (a)
unsupported SELECT array_to_string(ARRAY(SELECT 20::regtype), ',')
-- The catalog's functions do not guess.
SELECT format_type(1042, -1), format_type(0, NULL), format_type(2205, NULL), format_type(999999, NULL), pg_table_is_visible(0), pg_type_is_visible(0)
unsupported SELECT format_type(1043, 7)
unsupported SELECT pg_get_userbyid(11)
unsupported SELECT pg_encoding_to_char(0)
unsupported SELECT pg_typeof(v)::text FROM (SELECT 'a'::varchar AS v) AS w
unsupported SELECT pg_typeof(typname)::text FROM pg_type
-- A key of GROUP BY is found in the arguments of a call that looks something up.
SELECT abs(n)::regtype::text FROM (VALUES (20), (-20)) AS v (n) GROUP BY abs(n)::regtype
SELECT format_type(abs(n), NULL), count(*) FROM (VALUES (20), (-20)) AS v (n) GROUP BY abs(n)
SELECT lower(s)::regtype::text FROM (VALUES ('int8'), ('INT8')) AS v (s) GROUP BY lower(s) HAVING to_regtype(lower(s)) > 0
error SELECT format_type(n, NULL) FROM (VALUES (20)) AS v (n) GROUP BY abs(n)
-- A cast to an object makes a key of its own.
error SELECT n::regtype::text FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY n::oid
error SELECT n::oid::bigint FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY n::regtype
error SELECT n::regclass::bigint FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY n::regtype
error SELECT oid::bigint FROM pg_type WHERE oid IN (16, 20) GROUP BY oid::regtype
error SELECT oid::regtype::text FROM pg_type WHERE oid IN (16, 20) GROUP BY oid::regclass
error SELECT GROUPING(n::oid) FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY ROLLUP (n::regtype)
SELECT n::oid::regtype::text, count(*) FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY n::oid
SELECT n::regtype::text, n::oid::bigint, count(*) FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY n
SELECT n::regtype::regtype::text, n::regtype::oid::bigint, count(n::regtype) FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY n::regtype HAVING n::regtype > 20
SELECT oid::regtype::text, rank() OVER (ORDER BY oid::regtype), rank() OVER w FROM pg_type WHERE oid IN (16, 20) GROUP BY oid::regtype WINDOW w AS (PARTITION BY oid::regtype) ORDER BY oid::regtype
SELECT unnest(ARRAY[oid::regtype::text]), format_type(oid::regtype, NULL), oid::regtype IN (SELECT 20::oid) FROM pg_type WHERE oid IN (16, 20) GROUP BY oid::regtype
SELECT n::oid::bigint, n::regtype::text, GROUPING(n::oid, n::regtype), count(*) FROM (VALUES (20), (23), (20), (NULL)) AS v (n) GROUP BY GROUPING SETS (n::oid, n::regtype)
SELECT oid::bigint, oid::regtype::text FROM pg_type WHERE oid IN (16, 20) GROUP BY ROLLUP (oid, oid::regtype)
-- An oid has no arithmetic and no sign.
SELECT pg_typeof(oid)::text, pg_typeof(coalesce(typelem, 0))::text, oid::int + 1, oid || '', text(oid::regtype) FROM pg_type WHERE oid = 20
error SELECT oid + 1 FROM pg_type WHERE oid = 20
error SELECT -typelem FROM pg_type
error SELECT abs(oid) FROM pg_type
error SELECT sum(oid) FROM pg_type
error SELECT max(oid) + 1 FROM pg_type
error SELECT n + 1 FROM (SELECT oid AS n FROM pg_type UNION SELECT 1) AS v
error SELECT oid = 20.0 FROM pg_type
error SELECT oid::numeric FROM pg_type
error SELECT 1.5::oid
error SELECT 20::regtype::regclass
error SELECT 20::regtype || 1
unsupported SELECT count(*) FROM pg_type WHERE oid > -1
unsupported SELECT 20::oid > ANY (SELECT -1)
unsupported SELECT greatest(20::oid, -1)
unsupported SELECT (-1)::regtype::text
unsupported SELECT 3000000000::oid::int
SELECT t::text, n FROM unnest('{text,NULL,int,"double precision",23,int8[],int,-}'::regtype[]) WITH ORDINALITY AS u (t, n)
SELECT c::text, n FROM unnest(ARRAY['sales', NULL, 'pg_class', '1259']::regclass[]) WITH ORDINALITY AS u (c, n)
SELECT cardinality('{}'::regtype[]), cardinality(ARRAY[]::regclass[]), ('{public,pg_catalog}'::regnamespace[])[2]::text
error SELECT cardinality('{int,absent}'::regtype[])
error SELECT cardinality('{sales,absent}'::regclass[])
SELECT proargtypes[0]::int, pronargs FROM pg_proc WHERE proname = 'array_recv'
SELECT n, proargtypes[n]::int, proargtypes[n - 1]::int, (proargtypes::oid[])[n]::int FROM pg_proc, generate_series(-1, 4) AS n WHERE proname = 'array_recv'
SELECT array_lower(v, 1), array_upper(v, 1), array_length(v, 1), array_position(v, 26::oid), v[0]::int, cardinality(v[:1]), cardinality(v[1:]), (v[1:2])[1]::int FROM (SELECT proargtypes AS v FROM pg_proc WHERE proname = 'array_recv') AS p
WITH p AS (SELECT proargtypes AS v, generate_subscripts(proargtypes, 1) AS i FROM pg_proc WHERE proname = 'array_recv') SELECT i, v[i]::int FROM p
SELECT i, proargtypes[i]::int FROM pg_proc, generate_subscripts(proargtypes, 1) AS i WHERE proname = 'array_recv'
SELECT (information_schema._pg_expandarray(proargtypes)).n, (proargtypes::regtype[])[pronargs - 1]::text FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT (coalesce(proallargtypes, proargtypes))[1]::int FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT (proargtypes || proargtypes)[1]::int FROM pg_proc WHERE proname = 'array_recv'
-- A vector's first place outlasts a cast to objects, and the objects outlast what moves the vector.
SELECT v[0]::text, v[1]::text, v[3]::text, array_lower(v, 1), array_upper(v, 1) FROM (SELECT proargtypes::regtype[] AS v FROM pg_proc WHERE proname = 'array_recv') AS p
WITH p AS (SELECT proargtypes::regtype[] AS v FROM pg_proc WHERE proname = 'array_recv') SELECT i, v[i]::text, (v::oid[])[i]::int, (v[1:2])[1]::text FROM p, generate_subscripts(v, 1) AS i
SELECT (coalesce(proargtypes::regtype[], NULL))[1]::text, (CASE WHEN pronargs > 0 THEN proargtypes::regtype[] END)[1]::text FROM pg_proc WHERE proname = 'array_recv'
SELECT (SELECT proargtypes::regtype[] FROM pg_proc WHERE proname = 'array_recv')[1]::text
SELECT v[1]::text FROM (SELECT proargtypes::regtype[] AS v FROM pg_proc WHERE proname = 'array_recv' UNION ALL SELECT proargtypes::regtype[] FROM pg_proc WHERE proname = 'array_recv') AS p
SELECT t::text, n FROM (SELECT proargtypes::regtype[] AS v FROM pg_proc WHERE proname = 'array_recv') AS p, unnest(v) WITH ORDINALITY AS u (t, n)
SELECT (nullif(proargtypes::oid[], NULL))[1]::int FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT (nullif(ARRAY[20, 21]::regtype[], NULL))[1]::text
unsupported SELECT (coalesce(proallargtypes::regtype[], proargtypes::regtype[]))[1]::text FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT (array_cat(proargtypes::regtype[], proargtypes::regtype[]))[1]::text FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT (CASE WHEN pronargs = 0 THEN proargtypes::oid[] ELSE '{7,8}' END)[1]::int FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT v[1]::int FROM (SELECT proargtypes::oid[] AS v FROM pg_proc WHERE proname = 'array_recv' UNION ALL SELECT '{7,8}') AS p
unsupported SELECT (lag(ARRAY[7, 8]::oid[], 1, proargtypes::oid[]) OVER ())[1]::int FROM pg_proc WHERE proname = 'array_recv'
unsupported WITH RECURSIVE r (n, v, x) AS (SELECT 1, ARRAY[7, 8]::oid[], 0 UNION ALL SELECT n + 1, proargtypes::oid[], v[1]::int FROM r, pg_proc WHERE proname = 'array_recv' AND n < 3) SELECT n, x FROM r
SELECT v::text, concat(v), format('%s', v), array_to_string(v, ','), (string_to_array(v::text, ' '))[1], v[0:1]::text FROM (SELECT proargtypes AS v FROM pg_proc WHERE proname = 'array_recv') AS p
unsupported SELECT (proargtypes::oid[]::text::oid[])[1]::int FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT concat(proargtypes::oid[]) FROM pg_proc WHERE proname = 'array_recv'
unsupported SELECT (proargtypes::regtype[] || proargtypes::regtype[])[1]::text FROM pg_proc WHERE proname = 'array_recv'
