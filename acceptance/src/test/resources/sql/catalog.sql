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
