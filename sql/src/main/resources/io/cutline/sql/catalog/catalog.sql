-- PostgreSQL's catalog, over the base tables of the schema cutline. Each view has the columns that clients are known to
-- read. An oid is an integer. A column that would hold an array is text, and always NULL.

VIEW pg_catalog.pg_database AS
SELECT 1 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
       false AS datistemplate, true AS datallowconn, 'C' AS datcollate, 'C' AS datctype, NULL AS daticulocale,
       NULL AS datacl;

VIEW pg_catalog.pg_namespace AS
SELECT oid, nspname, 10 AS nspowner, NULL AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS n (oid, nspname);

VIEW pg_catalog.pg_class AS
SELECT oid, index_name AS relname, 2200 AS relnamespace, 0 AS reloftype, 10 AS relowner, 0 AS relam, 0 AS reltablespace,
       -1::float8 AS reltuples, 0 AS reltoastrelid, false AS relhasindex, 'p' AS relpersistence, 'r' AS relkind,
       0::int2 AS relchecks, false AS relhasrules, false AS relhastriggers, false AS relhassubclass,
       false AS relrowsecurity, false AS relforcerowsecurity, 'd' AS relreplident, false AS relispartition,
       NULL AS relacl, NULL AS reloptions, NULL AS relpartbound
FROM cutline.indices;

VIEW cutline_private.types AS
SELECT *
FROM (VALUES (16, 'bool', 'boolean', 1, 'B', NULL, NULL),
             (20, 'int8', 'bigint', 8, 'N', 64, 0),
             (21, 'int2', 'smallint', 2, 'N', 16, 0),
             (23, 'int4', 'integer', 4, 'N', 32, 0),
             (25, 'text', 'text', -1, 'S', NULL, NULL),
             (701, 'float8', 'double precision', 8, 'N', 53, NULL),
             (1082, 'date', 'date', 4, 'D', NULL, NULL),
             (1114, 'timestamp', 'timestamp without time zone', 8, 'D', NULL, NULL),
             (1184, 'timestamptz', 'timestamp with time zone', 8, 'D', NULL, NULL),
             (1186, 'interval', 'interval', 16, 'T', NULL, NULL),
             (1700, 'numeric', 'numeric', -1, 'N', NULL, NULL))
         AS t (oid, typname, data_type, bytes, category, bits, scale);

VIEW pg_catalog.pg_type AS
SELECT oid, typname, 11 AS typnamespace, 10 AS typowner, bytes::int2 AS typlen, 'b' AS typtype, category AS typcategory,
       0 AS typrelid, 0 AS typelem, 0 AS typarray, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod,
       0 AS typcollation
FROM cutline_private.types;

VIEW pg_catalog.pg_attribute AS
SELECT index_oid AS attrelid, field_name AS attname, oid AS atttypid, bytes::int2 AS attlen, number::int2 AS attnum,
       -1 AS atttypmod, false AS attnotnull, false AS atthasdef, '' AS attidentity, '' AS attgenerated,
       false AS attisdropped, 0 AS attcollation
FROM cutline.fields JOIN cutline_private.types USING (data_type);

VIEW pg_catalog.pg_stat_activity AS
SELECT current_database() AS datname, id AS pid, user_name AS usename, started AS query_start, 'active' AS state, query
FROM cutline.queries;

VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner
FROM pg_catalog.pg_namespace;

VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, index_name AS table_name,
       'BASE TABLE' AS table_type, 'NO' AS is_insertable_into, 'NO' AS is_typed
FROM cutline.indices;

VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, index_name AS table_name, field_name AS column_name,
       number AS ordinal_position, NULL AS column_default, 'YES' AS is_nullable, data_type,
       NULL::int AS character_maximum_length, bits AS numeric_precision,
       CASE WHEN bits > 0 THEN 2 END AS numeric_precision_radix, scale AS numeric_scale,
       CASE WHEN category = 'D' THEN 3 END AS datetime_precision, NULL AS collation_name,
       current_database() AS udt_catalog, 'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity,
       'NEVER' AS is_generated, 'NO' AS is_updatable
FROM cutline.fields JOIN cutline_private.types USING (data_type);

-- Things that Cutline has none of.

VIEW pg_catalog.pg_am AS SELECT 0 AS oid, '' AS amname WHERE false;
VIEW pg_catalog.pg_attrdef AS SELECT 0 AS oid, 0 AS adrelid, 0 AS adnum, '' AS adbin WHERE false;
VIEW pg_catalog.pg_collation AS SELECT 0 AS oid, '' AS collname WHERE false;
VIEW pg_catalog.pg_constraint AS SELECT 0 AS oid, '' AS conname, '' AS contype, 0 AS conrelid, '' AS conkey WHERE false;
VIEW pg_catalog.pg_description AS SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false;
VIEW pg_catalog.pg_enum AS SELECT 0 AS oid, 0 AS enumtypid, 0 AS enumsortorder, '' AS enumlabel WHERE false;
VIEW pg_catalog.pg_extension AS SELECT 0 AS oid, '' AS extname, '' AS extversion WHERE false;
VIEW pg_catalog.pg_inherits AS
SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending WHERE false;
VIEW pg_catalog.pg_policy AS
SELECT '' AS polname, 0 AS polrelid, '' AS polcmd, false AS polpermissive, '' AS polroles, '' AS polqual,
       '' AS polwithcheck
WHERE false;
VIEW pg_catalog.pg_publication AS SELECT 0 AS oid, '' AS pubname, false AS puballtables WHERE false;
VIEW pg_catalog.pg_publication_namespace AS SELECT 0 AS pnpubid, 0 AS pnnspid WHERE false;
VIEW pg_catalog.pg_publication_rel AS SELECT 0 AS prpubid, 0 AS prrelid, '' AS prqual, '' AS prattrs WHERE false;
VIEW pg_catalog.pg_statistic_ext AS
SELECT 0 AS oid, 0 AS stxrelid, '' AS stxname, 0 AS stxnamespace, 0 AS stxstattarget, '' AS stxkind WHERE false;

-- A function is expanded where it is called. Its parameters are numbered so that no column hides one.

FUNCTION format_type(type1, modifier2) AS SELECT (SELECT data_type FROM cutline_private.types WHERE oid = type1);
FUNCTION pg_get_userbyid(role1) AS SELECT CASE WHEN role1 = 10 THEN 'cutline' END;
FUNCTION pg_encoding_to_char(encoding1) AS SELECT CASE WHEN encoding1 = 6 THEN 'UTF8' END;
FUNCTION pg_table_is_visible(table1) AS SELECT true;
FUNCTION pg_type_is_visible(type1) AS SELECT true;
FUNCTION pg_relation_is_publishable(table1) AS SELECT false;
FUNCTION pg_get_expr(tree1, table2) AS SELECT NULL::text;
FUNCTION pg_get_expr(tree1, table2, pretty3) AS SELECT NULL::text;
FUNCTION pg_get_statisticsobjdef_columns(object1) AS SELECT NULL::text;
FUNCTION obj_description(object1, catalog2) AS SELECT NULL::text;
FUNCTION col_description(table1, number2) AS SELECT NULL::text;

-- These need arrays, so they fail on any row that gets as far as one.

FUNCTION current_schemas(implicit1) AS SELECT ARRAY(SELECT 'public');
FUNCTION information_schema._pg_expandarray(array1) AS SELECT array1[1];
FUNCTION array_to_string(array1, separator2) AS SELECT CASE WHEN array1 IS NOT NULL THEN array1[1] END;

-- A cast to regclass calls to_regclass, and one from it regclassout. JDBC asks for the oid of pg_class itself.

FUNCTION to_regclass(name1) AS
SELECT CASE WHEN name1 IN ('pg_class', 'pg_catalog.pg_class') THEN 1259 ELSE (
    SELECT min(oid) FROM cutline.indices
    WHERE replace(name1, '"', '') IN (index_name, 'public.' || index_name)) END;
FUNCTION regclassout(oid1) AS
SELECT CASE WHEN oid1 = 1259 THEN 'pg_class'
            ELSE coalesce((SELECT index_name FROM cutline.indices WHERE oid = oid1), oid1::text) END;
FUNCTION to_regtype(name1) AS SELECT (SELECT oid FROM cutline_private.types WHERE name1 IN (typname, data_type));
FUNCTION regtypeout(oid1) AS SELECT coalesce(format_type(oid1, NULL), oid1::text);
FUNCTION to_regnamespace(name1) AS SELECT (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = name1);
FUNCTION regnamespaceout(oid1) AS
SELECT coalesce((SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = oid1), oid1::text);
