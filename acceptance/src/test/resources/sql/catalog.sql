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
-- What is missing fails as soon as a row needs it.
SELECT polname::text FROM pg_policy WHERE 0 = ANY (polroles)
unsupported SELECT array_to_string(ARRAY(SELECT 1), ',') FROM pg_class
unsupported SELECT (array_agg(polname))[1] FROM pg_policy
unsupported SELECT relname FROM pg_class WHERE relname = ANY (current_schemas(true))
unsupported SELECT row_number() OVER (ORDER BY relkind) FROM pg_class
unsupported SELECT * FROM pg_catalog.pg_proc
