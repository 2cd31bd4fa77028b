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

VIEW pg_catalog.pg_am AS SELECT * FROM (VALUES (2, 'heap', 't'), (403, 'btree', 'i')) AS m (oid, amname, amtype);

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
             (1083, 1183, 'time', 'time without time zone', 'time_in', 8, 'D', 0, NULL, NULL),
             (1114, 1115, 'timestamp', 'timestamp without time zone', 'timestamp_in', 8, 'D', 0, NULL, NULL),
             (1184, 1185, 'timestamptz', 'timestamp with time zone', 'timestamptz_in', 8, 'D', 0, NULL, NULL),
             (1186, 1187, 'interval', 'interval', 'interval_in', 16, 'T', 0, NULL, NULL),
             (1700, 1231, 'numeric', 'numeric', 'numeric_in', -1, 'N', 0, NULL, NULL),
             (3802, 3807, 'jsonb', 'jsonb', 'jsonb_in', -1, 'U', 0, NULL, NULL))
         AS t (oid, array_oid, typname, data_type, input, bytes, category, collation_oid, bits, scale);

VIEW cutline_private.types_and_arrays AS
SELECT oid, typname, data_type, input, bytes, category, collation_oid, 0 AS element_oid, array_oid, bits, scale
FROM cutline_private.types
UNION ALL
SELECT array_oid, '_' || typname, data_type || '[]', 'array_in', -1, 'A', collation_oid, oid, 0, NULL, NULL
FROM cutline_private.types;

-- No column has one of these, but pg_typeof may give it.
VIEW cutline_private.unlisted_types AS
SELECT * FROM (VALUES (705, 'unknown'), (2205, 'regclass'), (2206, 'regtype'), (4089, 'regnamespace'), (4096, 'regrole'),
                      (2275, 'cstring'), (2279, 'trigger'), (2281, 'internal'), (3838, 'event_trigger'))
    AS t (oid, typname);

-- A spelling that is a keyword means the type only without quotes and without a schema.
VIEW cutline_private.type_names AS
SELECT typname AS spelling, oid, array_oid, false AS keyword FROM cutline_private.types
UNION ALL SELECT data_type, oid, array_oid, true FROM cutline_private.types
UNION ALL SELECT '_' || typname, array_oid, NULL, false FROM cutline_private.types
UNION ALL SELECT typname, oid, NULL, false FROM cutline_private.unlisted_types
UNION ALL VALUES ('int', 23, 1007, true), ('float', 701, 1022, true), ('decimal', 1700, 1231, true),
                 ('dec', 1700, 1231, true), ('char', 1042, 1014, true);

-- The functions that read and write the types. Drivers tell the kinds of types by them.
VIEW cutline_private.functions AS
SELECT *
FROM (VALUES (34, 'namein', 19, '{2275}'), (35, 'nameout', 2275, '{19}'), (38, 'int2in', 21, '{2275}'),
             (39, 'int2out', 2275, '{21}'), (42, 'int4in', 23, '{2275}'), (43, 'int4out', 2275, '{23}'),
             (46, 'textin', 25, '{2275}'), (47, 'textout', 2275, '{25}'), (109, 'unknownin', 705, '{2275}'),
             (110, 'unknownout', 2275, '{705}'), (200, 'float4in', 700, '{2275}'), (201, 'float4out', 2275, '{700}'),
             (214, 'float8in', 701, '{2275}'), (215, 'float8out', 2275, '{701}'), (321, 'json_in', 114, '{2275}'),
             (322, 'json_out', 2275, '{114}'), (323, 'json_recv', 114, '{2281}'), (324, 'json_send', 17, '{114}'),
             (460, 'int8in', 20, '{2275}'), (461, 'int8out', 2275, '{20}'), (750, 'array_in', 2277, '{2275,26,23}'),
             (751, 'array_out', 2275, '{2277}'), (1044, 'bpcharin', 1042, '{2275,26,23}'), (1045, 'bpcharout', 2275, '{1042}'),
             (1046, 'varcharin', 1043, '{2275,26,23}'), (1047, 'varcharout', 2275, '{1043}'), (1084, 'date_in', 1082, '{2275}'),
             (1085, 'date_out', 2275, '{1082}'), (1143, 'time_in', 1083, '{2275,26,23}'), (1144, 'time_out', 2275, '{1083}'),
             (1150, 'timestamptz_in', 1184, '{2275,26,23}'), (1151, 'timestamptz_out', 2275, '{1184}'),
             (1160, 'interval_in', 1186, '{2275,26,23}'), (1161, 'interval_out', 2275, '{1186}'),
             (1242, 'boolin', 16, '{2275}'), (1243, 'boolout', 2275, '{16}'), (1312, 'timestamp_in', 1114, '{2275,26,23}'),
             (1313, 'timestamp_out', 2275, '{1114}'), (1701, 'numeric_in', 1700, '{2275,26,23}'),
             (1702, 'numeric_out', 2275, '{1700}'), (1798, 'oidin', 26, '{2275}'), (1799, 'oidout', 2275, '{26}'),
             (2400, 'array_recv', 2277, '{2281,26,23}'), (2401, 'array_send', 17, '{2277}'), (2404, 'int2recv', 21, '{2281}'),
             (2405, 'int2send', 17, '{21}'), (2406, 'int4recv', 23, '{2281}'), (2407, 'int4send', 17, '{23}'),
             (2408, 'int8recv', 20, '{2281}'), (2409, 'int8send', 17, '{20}'), (2414, 'textrecv', 25, '{2281}'),
             (2415, 'textsend', 17, '{25}'), (2416, 'unknownrecv', 705, '{2281}'), (2417, 'unknownsend', 17, '{705}'),
             (2418, 'oidrecv', 26, '{2281}'), (2419, 'oidsend', 17, '{26}'), (2422, 'namerecv', 19, '{2281}'),
             (2423, 'namesend', 17, '{19}'), (2424, 'float4recv', 700, '{2281}'), (2425, 'float4send', 17, '{700}'),
             (2426, 'float8recv', 701, '{2281}'), (2427, 'float8send', 17, '{701}'), (2430, 'bpcharrecv', 1042, '{2281,26,23}'),
             (2431, 'bpcharsend', 17, '{1042}'), (2432, 'varcharrecv', 1043, '{2281,26,23}'),
             (2433, 'varcharsend', 17, '{1043}'), (2436, 'boolrecv', 16, '{2281}'), (2437, 'boolsend', 17, '{16}'),
             (2460, 'numeric_recv', 1700, '{2281,26,23}'), (2461, 'numeric_send', 17, '{1700}'),
             (2468, 'date_recv', 1082, '{2281}'), (2469, 'date_send', 17, '{1082}'), (2470, 'time_recv', 1083, '{2281,26,23}'),
             (2471, 'time_send', 17, '{1083}'), (2474, 'timestamp_recv', 1114, '{2281,26,23}'),
             (2475, 'timestamp_send', 17, '{1114}'), (2476, 'timestamptz_recv', 1184, '{2281,26,23}'),
             (2477, 'timestamptz_send', 17, '{1184}'), (2478, 'interval_recv', 1186, '{2281,26,23}'),
             (2479, 'interval_send', 17, '{1186}'), (3803, 'jsonb_send', 17, '{3802}'), (3804, 'jsonb_out', 2275, '{3802}'),
             (3805, 'jsonb_recv', 3802, '{2281}'), (3806, 'jsonb_in', 3802, '{2275}'))
         AS f (oid, proname, result, arguments);

-- None can be called, so they are in no schema, and a tool that lists functions passes over them.
VIEW pg_catalog.pg_proc AS
SELECT oid, proname, 0 AS pronamespace, 10 AS proowner, 12 AS prolang, 1 AS procost, 'f' AS prokind, true AS proisstrict,
       's' AS provolatile, 's' AS proparallel, cardinality(arguments::oid[]) AS pronargs, result AS prorettype,
       arguments::oid[] AS proargtypes, proname AS prosrc
FROM cutline_private.functions;

VIEW pg_catalog.pg_type AS
SELECT oid, typname, 11 AS typnamespace, 10 AS typowner, bytes AS typlen, bytes BETWEEN 1 AND 8 AS typbyval,
       CASE category WHEN 'X' THEN 'p' ELSE 'b' END AS typtype, category AS typcategory, true AS typisdefined, ',' AS typdelim,
       element_oid AS typelem, array_oid AS typarray, functions[1] AS typinput, functions[2] AS typoutput,
       functions[3] AS typreceive, functions[4] AS typsend, 'i' AS typalign, 'p' AS typstorage, -1 AS typtypmod,
       collation_oid AS typcollation
FROM (SELECT oid, typname, input, bytes, category, collation_oid, element_oid, array_oid FROM cutline_private.types_and_arrays
      UNION ALL VALUES (705, 'unknown', 'unknownin', -2, 'X', 0, 0, 0)) AS t
JOIN (SELECT regexp_replace(proname, '(in|out|recv|send)$', 'in') AS input, array_agg(oid ORDER BY proname ~ '(recv|send)$', proname) AS functions
      FROM cutline_private.functions GROUP BY 1) AS f USING (input);

-- Indices and saved views, and their columns.

VIEW pg_catalog.pg_class AS
SELECT oid, table_name AS relname, 2200 AS relnamespace, 10 AS relowner, -1 AS reltuples, 'p' AS relpersistence,
       CASE WHEN definition IS NULL THEN 2 ELSE 0 END AS relam, CASE WHEN definition IS NULL THEN 'r' ELSE 'v' END AS relkind,
       columns AS relnatts, definition IS NOT NULL AS relhasrules, true AS relispopulated,
       CASE WHEN definition IS NULL THEN 'd' ELSE 'n' END AS relreplident, has_key AS relhasindex
FROM cutline.tables
UNION ALL
SELECT index_oid, key_name, 2200, 10, -1, 'p', 403, 'i', cardinality(numbers), false, true, 'n', false FROM cutline.keys WHERE kind = 'p';

VIEW pg_catalog.pg_views AS
SELECT 'public' AS schemaname, table_name AS viewname, 'cutline' AS viewowner, ' ' || definition || ';' AS definition
FROM cutline.tables WHERE definition IS NOT NULL;

VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, table_name AS tablename, 'cutline' AS tableowner, has_key AS hasindexes, false AS hasrules,
       false AS hastriggers, false AS rowsecurity
FROM cutline.tables WHERE definition IS NULL;

-- Nothing is counted, so every figure is NULL.
VIEW pg_catalog.pg_stat_all_tables AS SELECT oid AS relid, 'public' AS schemaname, index_name AS relname FROM cutline.indices;
VIEW pg_catalog.pg_stat_user_tables AS SELECT relid, schemaname, relname FROM pg_catalog.pg_stat_all_tables;
VIEW pg_catalog.pg_statio_all_tables AS SELECT relid, schemaname, relname FROM pg_catalog.pg_stat_all_tables;
VIEW pg_catalog.pg_statio_user_tables AS SELECT relid, schemaname, relname FROM pg_catalog.pg_stat_all_tables;

VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, column_name AS attname, oid AS atttypid, -1 AS attstattarget, bytes AS attlen, number AS attnum,
       (category = 'A')::int AS attndims, coalesce((19 << 16) + places + 4, -1) AS atttypmod, is_key AS attnotnull,
       bytes BETWEEN 1 AND 8 AS attbyval, 'i' AS attalign, 'p' AS attstorage,
       true AS attislocal, collation_oid AS attcollation
FROM cutline.columns JOIN cutline_private.types_and_arrays USING (data_type);

VIEW cutline_private.relations AS
SELECT oid, table_name AS relname, 'public' AS nspname FROM cutline.tables
UNION ALL SELECT index_oid, key_name, 'public' FROM cutline.keys WHERE kind = 'p'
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
       number AS ordinal_position, CASE WHEN is_key THEN 'NO' ELSE 'YES' END AS is_nullable,
       CASE WHEN category = 'A' THEN 'ARRAY' ELSE data_type END AS data_type,
       CASE WHEN places >= 0 THEN 19 ELSE bits END AS numeric_precision, coalesce(places, scale) AS numeric_scale,
       CASE WHEN bits > 0 THEN 2 WHEN typname = 'numeric' THEN 10 END AS numeric_precision_radix,
       CASE WHEN category = 'D' THEN 3 END AS datetime_precision, current_database() AS udt_catalog,
       'pg_catalog' AS udt_schema, typname AS udt_name, number AS dtd_identifier, 'NO' AS is_self_referencing,
       'NO' AS is_identity, 'NO' AS identity_cycle, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM cutline.columns JOIN cutline_private.types_and_arrays USING (data_type);

VIEW information_schema.element_types AS
SELECT table_catalog AS object_catalog, table_schema AS object_schema, table_name AS object_name, 'TABLE' AS object_type,
       dtd_identifier AS collection_type_identifier, t.data_type, udt_catalog, udt_schema, typname AS udt_name
FROM information_schema.columns JOIN cutline_private.types AS t ON udt_name = '_' || typname;

-- Keys. Only an index with nested fields and its nested tables have any, which say how they join.

VIEW pg_catalog.pg_constraint AS
SELECT oid, key_name AS conname, 2200 AS connamespace, kind AS contype, true AS convalidated, table_oid AS conrelid,
       index_oid AS conindid, coalesce(parent_oid, 0) AS confrelid, CASE kind WHEN 'f' THEN 'a' ELSE ' ' END AS confupdtype,
       CASE kind WHEN 'f' THEN 'c' ELSE ' ' END AS confdeltype, CASE kind WHEN 'f' THEN 's' ELSE ' ' END AS confmatchtype,
       true AS conislocal, true AS connoinherit, numbers AS conkey, parent_numbers AS confkey
FROM cutline.keys;

VIEW pg_catalog.pg_index AS
SELECT index_oid AS indexrelid, table_oid AS indrelid, cardinality(numbers) AS indnatts, cardinality(numbers) AS indnkeyatts,
       true AS indisunique, true AS indisprimary, true AS indimmediate, true AS indisvalid, true AS indisready, true AS indislive,
       numbers AS indkey, zeros AS indcollation, zeros AS indclass, zeros AS indoption
FROM (SELECT *, string_to_array(repeat('0', cardinality(numbers)), NULL) AS zeros FROM cutline.keys WHERE kind = 'p') AS k;

VIEW pg_catalog.pg_indexes AS
SELECT 'public' AS schemaname, table_name AS tablename, key_name AS indexname, pg_get_indexdef(index_oid) AS indexdef
FROM cutline.keys WHERE kind = 'p';

VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, 'public' AS constraint_schema, key_name AS constraint_name,
       current_database() AS table_catalog, 'public' AS table_schema, table_name,
       CASE kind WHEN 'p' THEN 'PRIMARY KEY' ELSE 'FOREIGN KEY' END AS constraint_type, 'NO' AS is_deferrable,
       'NO' AS initially_deferred, 'YES' AS enforced
FROM cutline.keys;

VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, 'public' AS constraint_schema, key_name AS constraint_name,
       current_database() AS table_catalog, 'public' AS table_schema, table_name, column_name, place AS ordinal_position,
       CASE kind WHEN 'f' THEN place END AS position_in_unique_constraint
FROM cutline.keys, unnest(names) WITH ORDINALITY AS c (column_name, place);

VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, coalesce(parent_name, table_name) AS table_name,
       unnest(coalesce(parent_names, names)) AS column_name, current_database() AS constraint_catalog,
       'public' AS constraint_schema, key_name AS constraint_name
FROM cutline.keys;

VIEW information_schema.referential_constraints AS
SELECT current_database() AS constraint_catalog, 'public' AS constraint_schema, key_name AS constraint_name,
       current_database() AS unique_constraint_catalog, 'public' AS unique_constraint_schema,
       parent_name || '_pkey' AS unique_constraint_name, 'NONE' AS match_option, 'NO ACTION' AS update_rule, 'CASCADE' AS delete_rule
FROM cutline.keys WHERE kind = 'f';

-- The server.

VIEW information_schema.character_sets AS
SELECT 'UTF8' AS character_set_name, 'UCS' AS character_repertoire, 'UTF8' AS form_of_use, current_database() AS default_collate_catalog;

VIEW information_schema.sql_implementation_info AS
SELECT *
FROM (VALUES ('17', 'DBMS NAME', NULL, 'PostgreSQL'), ('18', 'DBMS VERSION', NULL, '15.00.0000'),
             ('26', 'DEFAULT TRANSACTION ISOLATION', 2, NULL), ('28', 'IDENTIFIER CASE', 3, NULL), ('85', 'NULL COLLATION', 0, NULL),
             ('46', 'TRANSACTION CAPABLE', 2, NULL))
         AS i (implementation_info_id, implementation_info_name, integer_value, character_value);

VIEW information_schema.sql_sizing AS
SELECT *
FROM (VALUES (34, 'MAXIMUM CATALOG NAME LENGTH', 63), (30, 'MAXIMUM COLUMN NAME LENGTH', 255), (32, 'MAXIMUM SCHEMA NAME LENGTH', 63),
             (35, 'MAXIMUM TABLE NAME LENGTH', 255), (10005, 'MAXIMUM IDENTIFIER LENGTH', 255))
         AS s (sizing_id, sizing_name, supported_value);

-- Where a node did not answer, or shapes are left out, a row of its own says so.
VIEW pg_catalog.pg_stat_statements AS
SELECT min(r.oid)::oid AS userid, 1::oid AS dbid, true AS toplevel, shape AS queryid, min(query) AS query, sum(calls)::int8 AS calls,
       sum(elapsed_ms) AS total_exec_time, min(least_ms) AS min_exec_time, max(most_ms) AS max_exec_time,
       sum(elapsed_ms) / sum(calls) AS mean_exec_time, sum(rows)::int8 AS rows, user_name AS usename, sum(errors)::int8 AS errors,
       sum(cpu_ms) AS total_cpu_time, sum(wait_ms) AS total_wait_time
FROM cutline.statements LEFT JOIN pg_catalog.pg_roles AS r ON rolname = user_name
GROUP BY user_name, shape, CASE WHEN shape IS NULL THEN query END;

-- Functions that give a table and take no arguments.

VIEW cutline_functions.pg_get_keywords AS SELECT unnest(reserved_words()) AS word;
