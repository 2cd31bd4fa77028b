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
unsupported SELECT '{}'::jsonb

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
