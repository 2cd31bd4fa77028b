-- PostgreSQL's functions about the server and its catalog. Each is expanded where it is called. Its parameters are numbered so
-- that no column hides one.

-- The session.

FUNCTION pg_backend_pid() AS SELECT current_setting('cutline.backend_pid')::int;
FUNCTION pg_is_in_recovery() AS SELECT false;
FUNCTION pg_my_temp_schema() AS SELECT 0::oid;
FUNCTION pg_is_other_temp_schema(schema1) AS SELECT false;
FUNCTION pg_advisory_unlock_all() AS SELECT ''::text;
-- As on a Unix socket.
FUNCTION inet_server_addr() AS SELECT NULL::text;
FUNCTION inet_server_port() AS SELECT NULL::int;
FUNCTION pg_client_encoding() AS SELECT 'UTF8'::text;
FUNCTION pg_encoding_to_char(encoding1) AS
SELECT CASE WHEN encoding1 = 6 THEN 'UTF8' WHEN encoding1 <> 6 THEN cutline_private.unsupported('another encoding than UTF8') END;
FUNCTION current_schemas(implicit1) AS
SELECT CASE WHEN implicit1 THEN '{pg_catalog,public}'::text[] WHEN NOT implicit1 THEN '{public}'::text[] END;
FUNCTION pg_get_userbyid(role1) AS
SELECT CASE WHEN role1 = 10 THEN 'cutline' WHEN role1 = 16000 THEN current_user
            WHEN role1 IS NOT NULL THEN cutline_private.unsupported('the name of another role') END;

-- Names.

FUNCTION reserved_words() AS
SELECT '{all, analyse, analyze, and, any, array, as, asc, asymmetric, authorization, between, bigint, binary, bit, boolean,
        both, case, cast, char, character, check, coalesce, collate, collation, column, concurrently, constraint, create,
        cross, current_catalog, current_date, current_role, current_schema, current_time, current_timestamp, current_user,
        dec, decimal, default, deferrable, desc, distinct, do, else, end, except, exists, extract, false, fetch, float, for,
        foreign, freeze, from, full, grant, greatest, group, grouping, having, ilike, in, initially, inner, inout, int,
        integer, intersect, interval, into, is, isnull, join, lateral, leading, least, left, like, limit, localtime,
        localtimestamp, national, natural, nchar, none, normalize, not, notnull, "null", nullif, numeric, offset, on, only,
        or, order, out, outer, overlaps, overlay, placing, position, precision, primary, real, references, returning, right,
        row, select, session_user, setof, similar, smallint, some, substring, symmetric, table, tablesample, then, time,
        timestamp, to, trailing, treat, trim, true, union, unique, user, using, values, varchar, variadic, verbose, when,
        where, window, with, xmlattributes, xmlconcat, xmlelement, xmlexists, xmlforest, xmlnamespaces, xmlparse, xmlpi,
        xmlroot, xmlserialize, xmltable}'::text[];
FUNCTION quote_ident(name1) AS
SELECT CASE WHEN name1 ~ '^[a-z_][a-z0-9_]*$' AND name1 <> ALL (reserved_words()) THEN name1
            ELSE '"' || replace(name1, '"', '""') || '"' END;
FUNCTION quote_literal(value1) AS
SELECT CASE WHEN strpos(value1::text, '\') > 0 THEN 'E' ELSE '' END
       || '''' || replace(replace(value1::text, '\', '\\'), '''', '''''') || '''';
FUNCTION quote_nullable(value1) AS SELECT coalesce(quote_literal(value1), 'NULL');
FUNCTION parse_ident(name1) AS
SELECT CASE WHEN name1 ~ '^\s*("([^"]|"")+"|[^\s".0-9$][^\s".]*)(\s*\.\s*("([^"]|"")+"|[^\s".0-9$][^\s".]*))*\s*$'
            -- Every second piece is inside quotes, and nothing between two of those is a quote that was doubled.
            THEN string_to_array(
                (SELECT string_agg(CASE WHEN place % 2 = 0 THEN piece
                                        WHEN piece = '' AND place > 1 AND place < cardinality(string_to_array(name1, '"')) THEN '"'
                                        ELSE translate(ascii_lower(piece), E'. \t\n\r', chr(1)) END, '' ORDER BY place)
                 FROM string_to_table(name1, '"') WITH ORDINALITY AS pieces (piece, place)), chr(1))
            WHEN name1 IS NOT NULL THEN cutline_private.invalid('string is not a valid identifier') END;

-- A cast to regclass calls to_regclass, and one from it regclassout. An index hides a catalog table, and has a higher oid.

-- What is not in quotes is read in lower case. No object's name has a capital.
FUNCTION object_name(name1) AS
SELECT CASE WHEN name1 !~ '^([^"]*"[^"]*")*[^"]*"[^"]*[A-Z]' THEN replace(ascii_lower(btrim(name1)), '"', '') END;
FUNCTION ascii_lower(name1) AS SELECT translate(name1, 'ABCDEFGHIJKLMNOPQRSTUVWXYZ', 'abcdefghijklmnopqrstuvwxyz');
FUNCTION is_keyword(name1) AS SELECT name1 = ANY (reserved_words());

-- Only the usual spellings are read. What PostgreSQL has and Cutline lacks is refused, since there it would be found.

FUNCTION to_regclass(name1) AS
SELECT CASE WHEN name1 !~ '^ *((cutline\.|"cutline"\.)?("[a-z_]+"|[A-Za-z_]+)\.)?("[^"]+"|[^[:space:]".]+) *$'
            THEN cutline_private.unsupported('this spelling of a regclass')
            ELSE coalesce((SELECT max(oid) FROM cutline_private.relations
                           WHERE CASE WHEN name1 ~ '^ *("[^"]+"|[^".]+) *$'
                                      THEN object_name(name1) = relname AND nspname <> 'information_schema'
                                      ELSE object_name(name1) IN (nspname || '.' || relname, 'cutline.' || nspname || '.' || relname) END),
                          CASE WHEN object_name(name1) ~ '^(pg_|information_schema\.|cutline\.)' AND object_name(name1) !~ '^cutline\.public\.'
                               THEN cutline_private.unsupported('this part of the system catalog as a regclass')::int END) END::oid;
FUNCTION regclassout(oid1) AS
SELECT coalesce((SELECT CASE nspname WHEN 'information_schema' THEN 'information_schema.' ELSE '' END || quote_ident(relname)
                 FROM cutline_private.relations WHERE oid = oid1),
                unnamed_object(oid1));

FUNCTION known_type(name1) AS
SELECT (SELECT min(CASE WHEN btrim(name1) LIKE '%[]' THEN array_oid ELSE oid END) FROM cutline_private.type_names
        WHERE spelling = bare_type(name1) AND NOT (keyword AND name1 ~ '[".]'));
FUNCTION bare_type(name1) AS SELECT replace(replace(object_name(name1), 'pg_catalog.', ''), '[]', '');
FUNCTION is_other_type(name1) AS
SELECT name1 ~ ('^_?(aclitem|any.*|bit|box|bytea|char|cidr?|circle|cstring|.*_handler|inet|.+vector|.*range|internal|'
    || 'json(b|path)?|line|lseg|macaddr8?|money|path|pg_.*|point|polygon|record|refcursor|reg.*|tid|time(tz)?|'
    || '(event_)?trigger|tsquery|txid_snapshot|unknown|uuid|varbit|void|xid8?|xml)$');
-- IN over a subquery would be planned three times, to tell false from NULL.
FUNCTION table_names() AS SELECT (SELECT array_agg(table_name) FROM cutline.tables);
-- It is one subquery, since casts repeat their operand and all repeats can then share it.
FUNCTION to_regtype(name1) AS
SELECT (SELECT CASE WHEN name1 !~* '^ *((pg_catalog|"pg_catalog"|public)\.)?("\w+"|[a-z_][a-z0-9_ ]*)(\[\])* *$'
                    THEN cutline_private.unsupported('this spelling of a regtype')
                    WHEN found IS NOT NULL THEN found
                    WHEN bare_type(name1) LIKE '% %' OR is_keyword(bare_type(name1)) OR is_other_type(bare_type(name1))
                         OR replace(ltrim(bare_type(name1), '_'), 'public.', '') = ANY (table_names())
                    THEN cutline_private.unsupported('this type as a regtype')::int END
        FROM (SELECT known_type(name1) AS found) AS known)::oid;
FUNCTION regtypeout(oid1) AS
SELECT coalesce((SELECT min(data_type)
                 FROM (SELECT oid, data_type FROM cutline_private.types_and_arrays UNION ALL TABLE cutline_private.unlisted_types) AS t
                 WHERE oid = oid1),
                unnamed_object(oid1));

FUNCTION to_regnamespace(name1) AS
SELECT CASE WHEN name1 !~ '^ *("[^"]+"|[^[:space:]".]+) *$' OR object_name(name1) = 'pg_toast'
            THEN cutline_private.unsupported('this spelling of a regnamespace')
            ELSE (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = object_name(name1)) END;
FUNCTION regnamespaceout(oid1) AS
SELECT coalesce((SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = oid1), unnamed_object(oid1));

FUNCTION to_regrole(name1) AS SELECT (SELECT oid FROM pg_catalog.pg_roles WHERE ARRAY[rolname] = parse_ident(name1));
FUNCTION regroleout(oid1) AS
SELECT coalesce((SELECT quote_ident(rolname) FROM pg_catalog.pg_roles WHERE oid = oid1), unnamed_object(oid1));

FUNCTION in_other_schema(name1) AS
SELECT CASE WHEN name1 ~ '^ *("\w+"|\w+)\.' AND object_name(name1) !~ '^(public|pg_catalog)\.'
            THEN cutline_private.unsupported('an object of this schema')::int END;

-- The names in an array are looked up by one subquery, however many they are. Only a literal may be the number of a regclass.

FUNCTION cutline_private.regclass_array(names1) AS
SELECT ARRAY(SELECT CASE WHEN item ~ '^([0-9]+|-)$' THEN numbered_object(item)::oid ELSE item::regclass::oid END
             FROM unnest(names1) WITH ORDINALITY AS items (item, place) ORDER BY place);
FUNCTION cutline_private.regtype_array(names1) AS
SELECT ARRAY(SELECT item::regtype::oid FROM unnest(names1) WITH ORDINALITY AS items (item, place) ORDER BY place);
FUNCTION cutline_private.regnamespace_array(names1) AS
SELECT ARRAY(SELECT item::regnamespace::oid FROM unnest(names1) WITH ORDINALITY AS items (item, place) ORDER BY place);
FUNCTION cutline_private.regrole_array(names1) AS
SELECT ARRAY(SELECT item::regrole::oid FROM unnest(names1) WITH ORDINALITY AS items (item, place) ORDER BY place);

-- The oids below 16384 are those of PostgreSQL's own objects.
FUNCTION unnamed_object(oid1) AS
SELECT CASE WHEN oid1 = 0 THEN '-' WHEN oid1 < 16384 THEN cutline_private.unsupported('the name of this object') ELSE oid1::text END;
FUNCTION numbered_object(text1) AS
SELECT CASE WHEN text1 = '-' THEN 0 WHEN text1::numeric > 2147483647 THEN cutline_private.unsupported('an object above 2147483647')
            ELSE text1::int END;

FUNCTION format_type(type1, modifier2) AS
SELECT CASE WHEN type1 IS NULL THEN NULL
            WHEN modifier2 >= 4 AND type1 = 1700
            THEN 'numeric(' || (modifier2 - 4 >> 16) || ',' || (modifier2 - 4 & 65535) || ')'
            WHEN modifier2 >= 0 THEN cutline_private.unsupported('format_type with a modifier')
            WHEN modifier2 < 0 AND type1 = 1042 THEN 'bpchar'
            WHEN modifier2 < 0 AND type1 = 1014 THEN 'bpchar[]'
            WHEN type1 >= 16384 THEN '???'
            ELSE regtypeout(type1) END;

FUNCTION nameconcatoid(name1, oid2) AS SELECT name1 || '_' || oid2;
FUNCTION information_schema._pg_char_max_length(type1, modifier2) AS
SELECT CASE WHEN type1 IN (1042, 1043) THEN nullif(modifier2, -1) - 4 END;

-- Only a numeric has a modifier here.

FUNCTION cutline_private.unmodified(modifier1, answer2) AS
SELECT CASE WHEN modifier1 = -1 THEN answer2 WHEN modifier1 IS NOT NULL THEN cutline_private.unsupported('a type modifier') END;
FUNCTION information_schema._pg_numeric_precision(type1, modifier2) AS
SELECT CASE WHEN type1 = 1700 AND modifier2 >= 4 THEN modifier2 - 4 >> 16
            ELSE cutline_private.unmodified(modifier2, (SELECT bits FROM cutline_private.types WHERE oid = type1)) END;
FUNCTION information_schema._pg_numeric_scale(type1, modifier2) AS
SELECT CASE WHEN type1 = 1700 AND modifier2 >= 4 THEN modifier2 - 4 & 65535
            ELSE cutline_private.unmodified(modifier2, (SELECT scale FROM cutline_private.types WHERE oid = type1)) END;
FUNCTION information_schema._pg_datetime_precision(type1, modifier2) AS
SELECT cutline_private.unmodified(modifier2, CASE WHEN type1 = 1082 THEN 0 WHEN type1 IN (1083, 1114, 1184, 1186) THEN 6 END);

-- Only the types' own functions are known, and a cast fails for any other.

FUNCTION to_regproc(name1) AS
SELECT coalesce((SELECT min(oid) FROM cutline_private.functions WHERE proname = replace(object_name(name1), 'pg_catalog.', '')),
                CASE WHEN name1 IS NOT NULL THEN cutline_private.unsupported('this regproc')::int END)::oid;
FUNCTION regprocout(oid1) AS
SELECT coalesce((SELECT min(proname) FROM cutline_private.functions WHERE oid = oid1), unnamed_object(oid1));

-- Whatever the catalog shows may be read, and SQL can do no more. It cannot say what another user may do.

FUNCTION cutline_private.grants(wanted1, held2) AS SELECT wanted1 ~* ('(^|,)\s*' || held2 || '\s*(,|$)');
FUNCTION cutline_private.of_user(user1, answer2) AS
SELECT CASE WHEN user1::text IN (current_user, CASE WHEN current_user = 'cutline' THEN '10' ELSE '16000' END) THEN answer2
            WHEN user1 IS NOT NULL THEN cutline_private.unsupported('asking for the privileges of another user') END;
FUNCTION has_table_privilege(table1, wanted2) AS
SELECT CASE WHEN table1::regclass IS NOT NULL THEN cutline_private.grants(wanted2, 'select') END;
FUNCTION has_any_column_privilege(table1, wanted2) AS SELECT has_table_privilege(table1, wanted2);
FUNCTION has_column_privilege(table1, column2, wanted3) AS SELECT has_table_privilege(table1, wanted3);
FUNCTION has_schema_privilege(schema1, wanted2) AS
SELECT CASE WHEN schema1::regnamespace IS NOT NULL THEN cutline_private.grants(wanted2, 'usage') END;
FUNCTION has_database_privilege(database1, wanted2) AS
SELECT database1::text IN (current_database(), '1') AND cutline_private.grants(wanted2, 'connect');
FUNCTION has_table_privilege(user1, object2, wanted3) AS
SELECT cutline_private.of_user(user1, has_table_privilege(object2, wanted3));
FUNCTION has_any_column_privilege(user1, object2, wanted3) AS
SELECT cutline_private.of_user(user1, has_any_column_privilege(object2, wanted3));
FUNCTION has_schema_privilege(user1, object2, wanted3) AS
SELECT cutline_private.of_user(user1, has_schema_privilege(object2, wanted3));
FUNCTION has_database_privilege(user1, object2, wanted3) AS
SELECT cutline_private.of_user(user1, has_database_privilege(object2, wanted3));
FUNCTION has_column_privilege(user1, table2, column3, wanted4) AS SELECT has_table_privilege(user1, table2, wanted4);
FUNCTION pg_has_role(role1, wanted2) AS
SELECT role1::text IN (current_user, CASE WHEN current_user = 'cutline' THEN '10' ELSE '16000' END);
FUNCTION pg_table_is_visible(table1) AS
SELECT (SELECT bool_or(nspname <> 'information_schema') FROM cutline_private.relations WHERE oid = table1);
FUNCTION pg_type_is_visible(type1) AS SELECT CASE WHEN format_type(type1, NULL) NOT IN ('-', '???') THEN true END;
FUNCTION pg_function_is_visible(object1) AS SELECT true;
FUNCTION pg_collation_is_visible(object1) AS SELECT true;
FUNCTION pg_relation_is_publishable(table1) AS SELECT false;

-- A view's query is shown as it was written.

FUNCTION pg_get_viewdef(object1) AS SELECT (SELECT ' ' || definition || ';' FROM cutline.tables WHERE oid = object1::regclass);
FUNCTION pg_get_viewdef(object1, pretty2) AS SELECT pg_get_viewdef(object1);

FUNCTION pg_get_constraintdef(object1) AS SELECT (SELECT min(definition) FROM cutline.keys WHERE oid = object1);
FUNCTION pg_get_constraintdef(object1, pretty2) AS SELECT pg_get_constraintdef(object1);
FUNCTION pg_get_indexdef(object1) AS SELECT pg_get_indexdef(object1, 0, false);
FUNCTION pg_get_indexdef(object1, column2, pretty3) AS
SELECT (SELECT min(CASE WHEN column2 = 0 THEN 'CREATE UNIQUE INDEX ' || quote_ident(key_name) || ' ON public.' || quote_ident(table_name)
                                              || ' USING btree ' || substr(definition, length('PRIMARY KEY ('))
                        ELSE quote_ident(names[column2]) END)
        FROM cutline.keys WHERE kind = 'p' AND index_oid = object1);

-- Sizes and counts are not known to the node that answers, and are NULL.

FUNCTION pg_stat_get_numscans(object1) AS SELECT NULL::bigint;
FUNCTION pg_table_size(object1) AS SELECT NULL::bigint;
FUNCTION pg_relation_size(object1) AS SELECT NULL::bigint;
FUNCTION pg_total_relation_size(object1) AS SELECT NULL::bigint;
FUNCTION pg_indexes_size(object1) AS SELECT NULL::bigint;
FUNCTION pg_database_size(object1) AS SELECT NULL::bigint;
FUNCTION pg_tablespace_size(object1) AS SELECT NULL::bigint;
FUNCTION pg_size_pretty(bytes1) AS
SELECT CASE WHEN abs(bytes1) < 10240 THEN bytes1 || ' bytes'
            WHEN abs(bytes1) < 20479 * 2 ^ 9 THEN round(bytes1::numeric / 1024) || ' kB'
            WHEN abs(bytes1) < 20479 * 2 ^ 19 THEN round(bytes1::numeric / 1048576) || ' MB'
            WHEN abs(bytes1) < 20479 * 2 ^ 29 THEN round(bytes1::numeric / 1073741824) || ' GB'
            WHEN abs(bytes1) < 20479 * 2 ^ 39 THEN round(bytes1::numeric / 1099511627776) || ' TB'
            ELSE round(bytes1::numeric / 1125899906842624) || ' PB' END;
FUNCTION pg_tablespace_location(space1) AS SELECT ''::text;

-- These describe things that Cutline has none of. PostgreSQL, too, gives NULL for an oid that it does not know.

FUNCTION obj_description(object1) AS SELECT NULL::text;
FUNCTION obj_description(object1, catalog2) AS SELECT NULL::text;
FUNCTION shobj_description(object1, catalog2) AS SELECT NULL::text;
FUNCTION col_description(table1, number2) AS SELECT NULL::text;
FUNCTION pg_get_expr(tree1, table2) AS SELECT NULL::text;
FUNCTION pg_get_expr(tree1, table2, pretty3) AS SELECT NULL::text;
FUNCTION pg_get_triggerdef(object1) AS SELECT NULL::text;
FUNCTION pg_get_triggerdef(object1, pretty2) AS SELECT NULL::text;
FUNCTION pg_get_ruledef(object1) AS SELECT NULL::text;
FUNCTION pg_get_ruledef(object1, pretty2) AS SELECT NULL::text;
FUNCTION pg_get_partkeydef(table1) AS SELECT NULL::text;
FUNCTION pg_get_functiondef(object1) AS SELECT NULL::text;
FUNCTION pg_get_function_result(object1) AS SELECT NULL::text;
FUNCTION pg_get_function_arguments(object1) AS SELECT NULL::text;
FUNCTION pg_get_function_identity_arguments(object1) AS SELECT NULL::text;
FUNCTION pg_get_function_sqlbody(object1) AS SELECT NULL::text;
FUNCTION pg_get_statisticsobjdef_columns(object1) AS SELECT NULL::text;
FUNCTION pg_get_serial_sequence(table1, column2) AS SELECT NULL::text;

-- Its fields x and n are supported. The whole value is not, but fails only if a row gets as far as it.

FUNCTION information_schema._pg_expandarray(array1) AS SELECT cutline_private.unsupported('a composite value');

-- Times.

FUNCTION make_time(hour1, minute2, second3) AS
SELECT (hour1::int || ':' || minute2::int || ':' || round(second3::float8::numeric, 6))::time;
