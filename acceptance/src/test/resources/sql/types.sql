-- Literals and casts
SELECT 1, 2147483648, -2147483648, 9223372036854775808, 1.50, 1e3, .5, 'a', NULL, true
SELECT qty::bigint, qty::numeric, qty::float8, qty::text, qty::boolean, price::int, price::text, paid::int, paid::text FROM sales
SELECT CAST(price AS numeric(10, 1)), CAST(code AS varchar(1)), CAST(qty AS double precision), CAST(at AS timestamp with time zone) FROM sales
SELECT s._id::int + 1 FROM sales s
SELECT ?{int 1}, ?{long 2}, ?{double 0.5}, ?{numeric 1.50}, ?{text a}, ?{any 7} + 1, ?{any NULL}::date
error SELECT code::int FROM sales
error SELECT price::numeric(3, 1) FROM sales
error SELECT at::int FROM sales
error SELECT id FROM sales WHERE qty = 'many'
error SELECT id FROM sales WHERE qty = '1.5'
error SELECT id FROM sales WHERE code = 1
error SELECT id FROM sales WHERE qty = ?{text 1}
error SELECT coalesce(code, qty) FROM sales
SELECT price::real FROM sales
SELECT ARRAY[1, 2]
SELECT '{}'::jsonb

-- Three-valued logic
SELECT a.paid, b.paid, a.paid AND b.paid, a.paid OR b.paid, NOT a.paid, a.paid = b.paid, a.paid < b.paid FROM sales a, sales b
SELECT paid IS TRUE, paid IS NOT TRUE, paid IS FALSE, paid IS UNKNOWN, paid IS NOT NULL, qty ISNULL, qty IS DISTINCT FROM 10 FROM sales
SELECT id FROM sales WHERE NOT paid
SELECT id FROM sales WHERE NOT (qty > 3 AND paid)
SELECT id FROM sales WHERE qty = NULL OR paid = 'yes'
SELECT id FROM sales WHERE NOT qty = 10 IS NULL
SELECT id FROM sales WHERE (qty, id) > (7, 5)
SELECT id FROM sales WHERE (code, qty) IN (('m0', 3), ('m2', -4))
error SELECT id FROM sales WHERE qty
error SELECT NOT code FROM sales

-- PostgreSQL would shorten these names and wrap these oids
SELECT repeat('x', 63)::name::text, NULL::name::text, 0::oid::bigint, '4294967295'::oid::bigint, NULL::oid::bigint
SELECT code::name::text, count(*)::oid::bigint FROM sales GROUP BY code::name
SELECT id, CASE WHEN qty >= 0 THEN qty::int::oid::bigint END FROM sales
unsupported SELECT repeat('é', 32)::name::text
unsupported SELECT (code || repeat('x', 64))::name::text FROM sales
unsupported SELECT '-1'::oid::bigint
unsupported SELECT '{-1}'::oid[]
unsupported SELECT array_agg(qty)::oid[] FROM sales
unsupported SELECT qty::int::oid::bigint FROM sales
-- An array's items get one type before they meet the operand, unlike those of a list after IN.
SELECT TIMESTAMP '2024-01-02' = ANY (ARRAY[DATE '2024-01-01', '2024-01-02 12:00'])
SELECT 9007199254740993 = ANY (ARRAY[9007199254740992, id::float8]), 9007199254740993 <> ALL (ARRAY[9007199254740992, id::float8]) FROM makers
SELECT id = ANY (ARRAY[1, '2', NULL]), id <> ALL (ARRAY[1.5, 2]), '1' = ANY (ARRAY[id, 2]), id::text = ANY (ARRAY['1', '2']) FROM makers
SELECT count(*) FROM pg_class WHERE relname = ANY (ARRAY['makers', 'sales']) AND oid = ANY (ARRAY['makers'::regclass, 'sales']) AND relkind = ANY (ARRAY['r', 'v'])
error SELECT id = ANY (ARRAY['1']) FROM makers
error SELECT 1 = ANY (ARRAY[1, true])
unsupported SELECT (1, NULL::int) = ANY (ARRAY[(1, NULL::int)])

-- A subquery or an outer query's column has a say in the type of a list, unless it names a column of the list's own query
SELECT id FROM makers WHERE since::date IN ('2020-01-31 12:00', (SELECT timestamp '2024-03-01'))
SELECT id FROM makers m WHERE since::date IN ('2020-01-31 12:00', (SELECT m.since))
SELECT id FROM makers WHERE id IN ('1.0', (SELECT 2.5), (SELECT max(id) FROM makers))
SELECT id, id IN ('1.0', (SELECT NULL::numeric)), id NOT IN ((SELECT 2.0), (SELECT 3)) FROM makers
SELECT id FROM makers WHERE id + 9007199254740992 IN (9007199254740993, (SELECT 2.5::float8))
SELECT m.id, (SELECT count(*) FROM sales WHERE qty IN ('1.0', m.rating)) FROM makers m
SELECT country FROM makers GROUP BY 1 HAVING 2 IN ('2.0', count(*) * 1.5)
error SELECT id FROM makers WHERE id IN ('1.0', rating)
SELECT ('  {"a": 1} '::json #> '{}')::text, (' "b" '::json #> '{}')::text, (' 1.50 '::json #> '{}')::text
SELECT x::json #>> '{}' FROM (VALUES (' true '), (' 1.50 '), (' null '), (' "a" '), (' [1] ')) v (x)

-- Times of day
SELECT at::time, at::timestamptz::time, at::time::interval, at::time::text, at::date + at::time FROM sales
SELECT '7:05'::time, time '24:00', '12:30 am'::time, '1:02:03.4567895 PM'::time, '23:59:60'::time, '10:00+02'::time, ARRAY['1:00'::time]
SELECT at::time + interval '1 day 20 hours', interval '1 minute' + at::time, at::time - interval '9 hours', at::time - time '8:00' FROM sales
SELECT at::time, count(*), min(at::time), max(at::time) FROM sales WHERE at::time BETWEEN '00:00' AND '12:00' GROUP BY 1 ORDER BY 1
SELECT extract(hour FROM at::time), extract(second FROM at::time), date_part('epoch', at::time), to_char(at::time, 'HH12:MI AM') FROM sales
SELECT make_time(8, 5, 1.25), localtime = now()::time, interval '-1 hour'::time, to_json(time '8:00')::text, pg_typeof(time '8:00')::text
SELECT a.id, b.id FROM sales a JOIN makers b ON a.at::time = b.since::time
error SELECT '24:00:01'::time
error SELECT '13:00 pm'::time
error SELECT 'noon'::time
error SELECT make_time(25, 0, 0)
unsupported SELECT '8:00'::timetz

-- ISO years
SELECT to_date('2020-53', 'IYYY-IW'), to_date('2021-01-7', 'IYYY-IW-ID'), to_date(to_char(at, 'IYYY-IW'), 'IYYY-IW') FROM sales
error SELECT to_date('2020-01-01', 'IYYY-MM-DD')

-- jsonb, and JSON's aggregates and sets
SELECT '{"bb": 1.50, "a": [1e2, null, {}], "c": "\u00e9\n", "a": [true]}'::jsonb::text, '-0'::jsonb::text, ' [ ] '::json::jsonb::json::text
SELECT j -> 'a', j ->> 'a', j #> '{a,0}', j #>> '{b}', (j -> 'b')::int, jsonb_typeof(j -> 'c'), jsonb_array_length(j -> 'a'), j -> 'b' -> 0 FROM (SELECT '{"b": 2, "a": [1, 2], "c": null}'::jsonb) AS t (j)
SELECT j @> '{"a": [2.0]}', j @> '{"a": 2}', '{}' <@ j, j -> 'a' @> '1', j -> 'a' @> '[[1]]' FROM (SELECT '{"b": 2, "a": [1, 2]}'::jsonb) AS t (j)
SELECT to_jsonb(name), jsonb_build_object('zz', id, 'a', rating), jsonb_build_array(id, NULL, active) FROM makers
SELECT json_build_array(id, code, ARRAY[qty])::text, json_build_array()::text, json_build_object(country, qty, id, paid)::text FROM sales WHERE country > ''
SELECT country, json_agg(qty ORDER BY id)::text, jsonb_agg(code ORDER BY id DESC), json_agg(DISTINCT paid)::text FROM sales GROUP BY 1
SELECT json_agg(t ORDER BY id)::text, json_agg(ARRAY[id] ORDER BY id)::text, json_agg(json_build_object('i', id) ORDER BY id)::text FROM (SELECT id, at FROM sales) t
SELECT json_agg(id)::text, jsonb_agg(id) FILTER (WHERE qty > 0) FROM nothings
SELECT value::text FROM json_array_elements('[1, {"a" :  2}, null, "x"]')
SELECT id, e, jsonb_array_elements(jsonb_build_array(qty)) FROM sales, json_array_elements_text(json_build_array(code, id)) e
error SELECT json_array_elements('{}')
error SELECT json_build_object(country, 1) FROM sales
error SELECT '"1"'::jsonb::int
error SELECT '{'::jsonb
unsupported SELECT '1'::jsonb = '1.0'::jsonb
unsupported SELECT DISTINCT to_jsonb(price) FROM sales
unsupported SELECT to_jsonb(price) FROM sales ORDER BY 1
unsupported SELECT to_jsonb(price) FROM sales GROUP BY 1
unsupported SELECT '1'::jsonb UNION SELECT '1.0'
unsupported SELECT id FROM sales WHERE to_jsonb(qty) IN (SELECT to_jsonb(price) FROM sales)
unsupported SELECT id FROM sales WHERE to_jsonb(qty) IN ('10.0', '3')
unsupported SELECT '1'::jsonb IS DISTINCT FROM '1.0'::jsonb
unsupported SELECT CASE '1'::jsonb WHEN '1.0' THEN 1 END
unsupported SELECT 1 FROM (SELECT '1'::jsonb AS j) a JOIN (SELECT '1.0'::jsonb AS j) b USING (j)
unsupported SELECT (1, '1'::jsonb) = (1, '1.0'::jsonb)
unsupported SELECT mode() WITHIN GROUP (ORDER BY to_jsonb(qty)) FROM sales
SELECT j::text FROM json_array_elements('[1]') AS j (j)

-- The whole row of a function of one column is that column
SELECT json_agg(t)::text, json_agg(t.*)::text, jsonb_agg(t)::text FROM unnest(ARRAY['a', 'b']) AS t(tag)
SELECT json_agg(e.*)::text, json_agg(e)::text FROM generate_series(1, 3) e
SELECT json_agg(e)::text, json_agg(e.*)::text FROM json_array_elements('[1, {"a": 2}]') e
SELECT t, to_json(t)::text FROM sales, generate_series(1, 2) t(n) WHERE id = t ORDER BY t
SELECT (SELECT e FROM json_array_elements_text('["x"]') e) FROM (SELECT 'outer'::text AS e) o
SELECT json_agg(t)::text FROM unnest(ARRAY['a', 'b']) WITH ORDINALITY AS t(tag, n)
SELECT json_agg(t)::text FROM (SELECT unnest(ARRAY['a', 'b'])) AS t(tag)
unsupported WITH RECURSIVE r(k) AS (SELECT '1'::jsonb UNION SELECT '1.0'::jsonb FROM r) SELECT count(*) FROM r
SELECT time '10:00' + '1 hour', '90 minutes' + time '23:00', time '10:00' - '09:00'
