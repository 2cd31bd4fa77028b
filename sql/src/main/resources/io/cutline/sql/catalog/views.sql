-- The rows of PostgreSQL's catalog, over the base tables of the schema cutline. relations.txt gives each relation its columns
-- and their types. A column that a view leaves out is NULL, or zero, false or empty where PostgreSQL allows no NULL. A relation
-- without a view lists things that Cutline has none of.

VIEW pg_catalog.pg_database AS
SELECT 1 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider, true AS datallowconn,
       -1 AS datconnlimit, 1663 AS dattablespace, 'C' AS datcollate, 'C.UTF-8' AS datctype;

VIEW pg_catalog.pg_tablespace AS SELECT 1663 AS oid, 'pg_default' AS spcname, 10 AS spcowner;

VIEW pg_catalog.pg_namespace AS
SELECT oid, nspname, 10 AS nspowner
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS n (oid, nspname);

-- The owner of everything, whoever asks, and their roles. Only an admin of the cluster is told of other users and roles.
VIEW pg_catalog.pg_roles AS
SELECT oid, rolname, true AS rolinherit, rolcanlogin, -1 AS rolconnlimit, false AS rolsuper, false AS rolcreaterole,
       false AS rolcreatedb, false AS rolreplication, false AS rolbypassrls, string_to_array(limits, ',') AS rolconfig
FROM (SELECT 10 AS oid, 'cutline' AS rolname, true AS rolcanlogin, NULL::text AS limits
      UNION ALL SELECT 16000, current_user, true, NULL WHERE current_user <> 'cutline'
      UNION ALL SELECT oid, role_name, can_login, limits FROM cutline.roles WHERE role_name NOT IN ('cutline', current_user)) AS r;

VIEW pg_catalog.pg_auth_members AS
SELECT r.oid AS roleid, u.oid AS member, 10 AS grantor
FROM cutline.members m JOIN pg_catalog.pg_roles r ON r.rolname = m.role_name JOIN pg_catalog.pg_roles u ON u.rolname = m.user_name;

VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, false AS usecreatedb, false AS usesuper, false AS userepl, false AS usebypassrls
FROM pg_catalog.pg_roles WHERE rolcanlogin;

VIEW pg_catalog.pg_settings AS SELECT name, setting FROM cutline.settings;

VIEW pg_catalog.pg_am AS SELECT 2 AS oid, 'heap' AS amname, 't' AS amtype;

VIEW pg_catalog.pg_collation AS
SELECT oid, collname, 11 AS collnamespace, 10 AS collowner, 'c' AS collprovider, true AS collisdeterministic, -1 AS collencoding
FROM (VALUES (100, 'default'), (950, 'C'), (951, 'POSIX')) AS c (oid, collname);

-- Types.

VIEW cutline_private.types AS
SELECT *
FROM (VALUES (16, 1000, 'bool', 'boolean', 'boolin', 1, 'B', 0, NULL, NULL),
             (19, 1003, 'name', 'name', 'namein', 64, 'S', 950, NULL, NULL),
             (20, 1016, 'int8', 'bigint', 'int8in', 8, 'N', 0, 64, 0),
             (21, 1005, 'int2', 'smallint', 'int2in', 2, 'N', 0, 16, 0),
             (23, 1007, 'int4', 'integer', 'int4in', 4, 'N', 0, 32, 0),
             (25, 1009, 'text', 'text', 'textin', -1, 'S', 100, NULL, NULL),
             (26, 1028, 'oid', 'oid', 'oidin', 4, 'N', 0, NULL, NULL),
             (114, 199, 'json', 'json', 'json_in', -1, 'U', 0, NULL, NULL),
             (700, 1021, 'float4', 'real', 'float4in', 4, 'N', 0, 24, NULL),
             (701, 1022, 'float8', 'double precision', 'float8in', 8, 'N', 0, 53, NULL),
             (1042, 1014, 'bpchar', 'character', 'bpcharin', -1, 'S', 100, NULL, NULL),
             (1043, 1015, 'varchar', 'character varying', 'varcharin', -1, 'S', 100, NULL, NULL),
             (1082, 1182, 'date', 'date', 'date_in', 4, 'D', 0, NULL, NULL),
             (1114, 1115, 'timestamp', 'timestamp without time zone', 'timestamp_in', 8, 'D', 0, NULL, NULL),
             (1184, 1185, 'timestamptz', 'timestamp with time zone', 'timestamptz_in', 8, 'D', 0, NULL, NULL),
             (1186, 1187, 'interval', 'interval', 'interval_in', 16, 'T', 0, NULL, NULL),
             (1700, 1231, 'numeric', 'numeric', 'numeric_in', -1, 'N', 0, NULL, NULL))
         AS t (oid, array_oid, typname, data_type, input, bytes, category, collation_oid, bits, scale);

VIEW cutline_private.types_and_arrays AS
SELECT oid, typname, data_type, input, bytes, category, collation_oid, 0 AS element_oid, array_oid, bits, scale
FROM cutline_private.types
UNION ALL
SELECT array_oid, '_' || typname, data_type || '[]', 'array_in', -1, 'A', collation_oid, oid, 0, NULL, NULL
FROM cutline_private.types;

-- No column has one of these, but pg_typeof may give it.
VIEW cutline_private.unlisted_types AS
SELECT * FROM (VALUES (705, 'unknown'), (2205, 'regclass'), (2206, 'regtype'), (4089, 'regnamespace'), (4096, 'regrole'))
    AS t (oid, typname);

-- A spelling that is a keyword means the type only without quotes and without a schema.
VIEW cutline_private.type_names AS
SELECT typname AS spelling, oid, array_oid, false AS keyword FROM cutline_private.types
UNION ALL SELECT data_type, oid, array_oid, true FROM cutline_private.types
UNION ALL SELECT '_' || typname, array_oid, NULL, false FROM cutline_private.types
UNION ALL SELECT typname, oid, NULL, false FROM cutline_private.unlisted_types
UNION ALL VALUES ('int', 23, 1007, true), ('float', 701, 1022, true), ('decimal', 1700, 1231, true),
                 ('dec', 1700, 1231, true), ('char', 1042, 1014, true);

VIEW pg_catalog.pg_type AS
SELECT oid, typname, 11 AS typnamespace, 10 AS typowner, bytes AS typlen, bytes BETWEEN 1 AND 8 AS typbyval, 'b' AS typtype,
       category AS typcategory, true AS typisdefined, ',' AS typdelim, element_oid AS typelem, array_oid AS typarray,
       input AS typinput, left(input, -2) || 'out' AS typoutput, left(input, -2) || 'recv' AS typreceive,
       left(input, -2) || 'send' AS typsend, 'i' AS typalign, 'p' AS typstorage, -1 AS typtypmod, collation_oid AS typcollation
FROM cutline_private.types_and_arrays;

-- Indices and saved views, and their columns.

VIEW pg_catalog.pg_class AS
SELECT oid, table_name AS relname, 2200 AS relnamespace, 10 AS relowner, -1 AS reltuples, 'p' AS relpersistence,
       CASE WHEN definition IS NULL THEN 2 ELSE 0 END AS relam, CASE WHEN definition IS NULL THEN 'r' ELSE 'v' END AS relkind,
       columns AS relnatts, definition IS NOT NULL AS relhasrules, true AS relispopulated,
       CASE WHEN definition IS NULL THEN 'd' ELSE 'n' END AS relreplident
FROM cutline.tables;

VIEW pg_catalog.pg_views AS
SELECT 'public' AS schemaname, table_name AS viewname, 'cutline' AS viewowner, ' ' || definition || ';' AS definition
FROM cutline.tables WHERE definition IS NOT NULL;

VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, index_name AS tablename, 'cutline' AS tableowner, false AS hasindexes, false AS hasrules,
       false AS hastriggers, false AS rowsecurity
FROM cutline.indices;

-- Nothing is counted, so every figure is NULL.
VIEW pg_catalog.pg_stat_all_tables AS SELECT oid AS relid, 'public' AS schemaname, index_name AS relname FROM cutline.indices;
VIEW pg_catalog.pg_stat_user_tables AS SELECT relid, schemaname, relname FROM pg_catalog.pg_stat_all_tables;
VIEW pg_catalog.pg_statio_all_tables AS SELECT relid, schemaname, relname FROM pg_catalog.pg_stat_all_tables;
VIEW pg_catalog.pg_statio_user_tables AS SELECT relid, schemaname, relname FROM pg_catalog.pg_stat_all_tables;

VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, column_name AS attname, oid AS atttypid, -1 AS attstattarget, bytes AS attlen, number AS attnum,
       (category = 'A')::int AS attndims, -1 AS atttypmod, bytes BETWEEN 1 AND 8 AS attbyval, 'i' AS attalign, 'p' AS attstorage,
       true AS attislocal, collation_oid AS attcollation
FROM cutline.columns JOIN cutline_private.types_and_arrays USING (data_type);

VIEW cutline_private.relations AS
SELECT oid, table_name AS relname, 'public' AS nspname FROM cutline.tables
UNION ALL SELECT oid, relname, nspname FROM cutline.catalog_relations;

VIEW pg_catalog.pg_stat_activity AS
SELECT 1 AS datid, current_database() AS datname, pid, user_name AS usename, application AS application_name,
       started AS query_start, state, query,
       'client backend' AS backend_type, node
FROM cutline.activity;

VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, 'cutline' AS schema_owner FROM pg_catalog.pg_namespace;

VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, table_name,
       CASE WHEN definition IS NULL THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type, 'NO' AS is_insertable_into, 'NO' AS is_typed
FROM cutline.tables;

VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition,
       'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into, 'NO' AS is_trigger_updatable,
       'NO' AS is_trigger_deletable, 'NO' AS is_trigger_insertable_into
FROM pg_catalog.pg_views;

VIEW information_schema.table_privileges AS
SELECT 'cutline' AS grantor, current_user AS grantee, table_catalog, table_schema, table_name, 'SELECT' AS privilege_type,
       'NO' AS is_grantable, 'NO' AS with_hierarchy
FROM information_schema.tables;

VIEW information_schema.role_table_grants AS SELECT * FROM information_schema.table_privileges;

VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, table_name, column_name,
       number AS ordinal_position, 'YES' AS is_nullable, CASE WHEN category = 'A' THEN 'ARRAY' ELSE data_type END AS data_type,
       bits AS numeric_precision, CASE WHEN bits > 0 THEN 2 END AS numeric_precision_radix, scale AS numeric_scale,
       CASE WHEN category = 'D' THEN 3 END AS datetime_precision, current_database() AS udt_catalog,
       'pg_catalog' AS udt_schema, typname AS udt_name, number AS dtd_identifier, 'NO' AS is_self_referencing,
       'NO' AS is_identity, 'NO' AS identity_cycle, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM cutline.columns JOIN cutline_private.types_and_arrays USING (data_type);

VIEW information_schema.element_types AS
SELECT table_catalog AS object_catalog, table_schema AS object_schema, table_name AS object_name, 'TABLE' AS object_type,
       dtd_identifier AS collection_type_identifier, t.data_type, udt_catalog, udt_schema, typname AS udt_name
FROM information_schema.columns JOIN cutline_private.types AS t ON udt_name = '_' || typname;

-- Functions that give a table and take no arguments.

VIEW cutline_functions.pg_get_keywords AS SELECT unnest(reserved_words()) AS word;
