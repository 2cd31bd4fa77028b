-- Literals, text and casts
SELECT ARRAY[1, 2], ARRAY[1, 2.5], ARRAY['a', NULL, '', 'b c', 'null', 'x"y\z', '{,}'], ARRAY[true, false], ARRAY[]::int[], ARRAY[1.5::real]
SELECT '{1, 2 ,NULL}'::int[], ' { "a" , b c ,"NULL", \"x } '::text[], '{}'::float8[], '{2024-02-29}'::date[], '{1 day}'::interval[], NULL::bigint[]
SELECT ARRAY[qty, id]::text[], ARRAY[price]::numeric[], ARRAY[at], ARRAY[at::date, NULL], ARRAY[code, country]::text, CAST(ARRAY[id] AS bigint ARRAY) FROM sales
SELECT ('{' || id || ',1}')::int[]::float8[], ARRAY[price]::numeric(12, 1)[] FROM sales
error SELECT '{1,2'::int[]
error SELECT '{1,,2}'::int[]
error SELECT '{a}'::int[]
error SELECT ARRAY[]
error SELECT ARRAY[1, code] FROM sales
unsupported SELECT ARRAY[[1, 2], [3, 4]]
unsupported SELECT '{{1},{2}}'::int[]
unsupported SELECT '[0:1]={1,2}'::int[]
unsupported SELECT array_agg(ARRAY[id]) FROM sales

-- Subscripts and functions
SELECT a[1], a[id], a[0], a[-1], a[NULL], a[2:3], a[:id], a[id:], a[3:1], a[-5:1] FROM (SELECT id, ARRAY[id, qty, 7] AS a FROM sales) t
SELECT cardinality(a), array_length(a, 1), array_length(a, 2), array_lower(a, 1), array_upper(a, 1), array_ndims(a) FROM (VALUES ('{4,5}'::int[]), ('{}'), (NULL)) v(a)
SELECT a || 1, 2 || a, a || a, a || '{9}', array_append(a, NULL), array_prepend(1.5, a), array_cat(a, NULL), array_remove(a, 4), array_remove(a, NULL), array_position(a, 5), array_position(a, NULL) FROM (VALUES ('{4,NULL,5}'::int[]), ('{}'), (NULL)) v(a)
SELECT ARRAY[code] || country, array_to_string(ARRAY[code, country], ','), array_to_string(ARRAY[paid, NULL], '-', '*'), array_to_string('{}'::int[], ',') FROM sales
SELECT string_to_array(t, d), string_to_array(t, d, 'b') FROM (VALUES ('a,b,,'), (''), ('é😀'), (NULL)) x(t), (VALUES (','), (''), (',,'), (NULL)) y(d)
SELECT a, b, a = b, a < b, a @> b, a <@ b, a && b FROM (VALUES ('{1,2}'::int[]), ('{}'), ('{1,NULL}'), ('{2}'), (NULL)) x(a), (VALUES ('{1,2}'::int[]), ('{}'), ('{1,NULL}'), ('{1}')) y(b)
SELECT ARRAY[country, code] AS a, count(*) FROM sales GROUP BY 1 ORDER BY 1 DESC
SELECT min(ARRAY[qty, id]), max(ARRAY[price]), count(DISTINCT ARRAY[price, 0]) FROM sales
SELECT s.id, m.id FROM sales s JOIN makers m ON ARRAY[s.code, s.country] = ARRAY[m.code, m.country]
SELECT count(*) FROM (SELECT DISTINCT * FROM (VALUES (ARRAY[1.0]), (ARRAY[1.00])) v) d
error SELECT id[1] FROM sales

-- ANY and ALL
SELECT id FROM sales WHERE code = ANY (?{untyped m0,m2,NULL})
SELECT id FROM sales WHERE qty = ANY (?{ints 10,3,8})
SELECT id FROM sales WHERE part <> ALL (?{ints 1,2})
SELECT id FROM sales WHERE code = ANY (?{texts m0,gone,a"b})
SELECT id FROM sales WHERE qty = ANY (ARRAY[10, 3.0, 2.5]) OR at = ANY ('{2024-01-15}')
SELECT id, qty = ANY (a), qty <> ALL (a), qty < ANY (a), qty >= ALL (a) FROM sales, (VALUES ('{3,10}'::int[]), ('{}'), ('{7,NULL}'), (NULL)) v(a)
SELECT qty = ANY ('{}'), qty = ANY (NULL::int[]), qty <> ALL ('{}'), NOT qty = ANY ('{3,NULL}') FROM sales
SELECT code LIKE ANY (ARRAY['m%', '%e']), code NOT ILIKE ALL ('{m0,m1}'), code ~ ANY (ARRAY['^g', NULL]), code NOT LIKE ANY ('{m_}') FROM sales
SELECT id FROM sales WHERE code = ANY (ARRAY(SELECT code FROM makers WHERE active))
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON m.code = ANY (ARRAY[s.code, 'm3'])
SELECT s.id, m.id FROM makers m LEFT JOIN sales s ON m.code = ANY (ARRAY[s.code, 'm3', s.code, NULL]) AND s.qty > m.id
SELECT s.id, m.id FROM sales s JOIN makers m ON m.id = ANY (ARRAY[s.part, s.qty, s.qty]) AND s.id <> m.id
SELECT s.id, m.id FROM makers m FULL JOIN sales s ON m.id = s.qty AND m.code = ANY (ARRAY[s.code, s.code])
SELECT m.id, s.id FROM makers m JOIN sales s ON m.rating - m.rating = ANY (ARRAY[s.price * 0, -(s.price * 0)])
SELECT m.id FROM makers m WHERE EXISTS (SELECT FROM sales s WHERE m.code = ANY (ARRAY[s.code, s.country]))
SELECT m.id FROM makers m WHERE NOT EXISTS (SELECT FROM sales s WHERE m.id = ANY (CASE WHEN s.paid THEN ARRAY[s.qty, NULL] END))
error SELECT id FROM sales WHERE qty = ANY (id)
error SELECT id FROM sales WHERE qty = ANY (ARRAY[code])

-- Arrays of rows
SELECT array_agg(code ORDER BY id DESC), array_agg(DISTINCT country), array_agg(DISTINCT qty ORDER BY qty DESC NULLS LAST), array_agg(at ORDER BY price NULLS FIRST, id) FILTER (WHERE paid) FROM sales
SELECT country, array_agg(id ORDER BY id), count(DISTINCT code), string_agg(code, ', ' ORDER BY id), string_agg(DISTINCT code, NULL), string_agg(id::text, code ORDER BY id) FROM sales GROUP BY 1
SELECT array_agg(id), string_agg(code, ',') FROM nothings
SELECT array_agg(id), string_agg(code, '') FROM (SELECT * FROM sales ORDER BY id DESC) s
SELECT m.id, array_agg(s.id ORDER BY s.id) FROM makers m LEFT JOIN sales s USING (code) GROUP BY 1
SELECT ARRAY(SELECT code FROM sales ORDER BY id DESC LIMIT 4), ARRAY(SELECT id FROM nothings), ARRAY(SELECT qty FROM sales UNION SELECT 1 ORDER BY 1)
SELECT id, ARRAY(SELECT s.qty FROM sales s WHERE s.code = m.code ORDER BY s.id DESC) FROM makers m
SELECT id, ARRAY(SELECT x + 1 FROM unnest(ARRAY[qty % 5, id, 2]) x WHERE x > 1) FROM sales
error SELECT array_agg(DISTINCT code ORDER BY id) FROM sales
error SELECT string_agg(id, ',') FROM sales
error SELECT lower(code ORDER BY id) FROM sales

-- Functions that give rows
SELECT * FROM generate_series(1, 3), generate_series(10::bigint, 1, -4) b, generate_series(0.5, 1.3, 0.4) AS c(x)
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807), generate_series(2147483646, 2147483647, 5) i
SELECT * FROM generate_series(timestamp '2024-01-31', '2024-05-01', '1 month') WITH ORDINALITY
SELECT d::date, count(s.id) FROM generate_series(date '2024-02-28', date '2024-03-02', interval '1 day') d LEFT JOIN sales s ON s.at::date = d GROUP BY 1
SELECT count(*), sum(i) FROM generate_series(1, 100000) i
SELECT * FROM (SELECT generate_series(1, 9000000000000) AS i) s LIMIT 3
SELECT * FROM generate_series(1, NULL)
SELECT * FROM unnest(ARRAY['a', NULL], ARRAY[1, 2, 3]) WITH ORDINALITY AS u(t, n, place)
SELECT * FROM unnest(?{ints 1,2}) k JOIN sales ON part = k
SELECT m.id, w, n FROM makers m, unnest(string_to_array(about, ' ')) WITH ORDINALITY u(w, n)
SELECT w, count(*) FROM makers CROSS JOIN LATERAL unnest(string_to_array(lower(about), ' ')) w GROUP BY 1
SELECT m.id, w FROM makers m LEFT JOIN string_to_table(about, ' ') w ON w <> 'wire'
SELECT s.id, i FROM sales s JOIN generate_series(s.id, (SELECT count(*) FROM makers WHERE country = s.country) + 3) i ON i > 1
SELECT id FROM sales WHERE EXISTS (SELECT FROM unnest(ARRAY[id, qty]) x WHERE x = 3)
SELECT id, unnest(ARRAY[qty, 5, id]) % 7, generate_series(1, 2), generate_subscripts(ARRAY[id], 1) FROM sales ORDER BY id
SELECT unnest(ARRAY[code, country]) AS k, count(*) FROM sales GROUP BY 1
SELECT country, unnest(array_agg(id)), rank() OVER (ORDER BY country) FROM sales GROUP BY 1
SELECT c::text, l FROM current_schema() c, lower('A') l
error SELECT generate_series(1, 2, 0)
error SELECT id FROM sales WHERE generate_series(1, 2) = id
error SELECT sum(generate_series(1, 2))
error SELECT CASE WHEN paid THEN generate_series(1, 2) END FROM sales
error SELECT unnest(ARRAY[id]) FROM sales GROUP BY code
unsupported SELECT generate_series(1, generate_series(1, 2))
unsupported SELECT * FROM ROWS FROM (generate_series(1, 2))

-- JSON
SELECT j -> 'a', j ->> 'a', j -> 'b' -> 1, j -> 'b' ->> -1, j -> 'c' ->> 'd', j #> '{b,0}', j #>> '{c,d}', j ->> 'n', j -> 'n', j ->> 'none', j ->> 0, j ->> 'b' FROM (VALUES ('{"a": 1, "a": "x\n\u00e9", "b": [1.50, {"k" : 2}, true], "c": {"d": 1e2}, "n": null}'::json), ('["é", 2]'), ('3'), (NULL)) v(j)
SELECT json_typeof(j), json_typeof(j -> 0), json_array_length(j), j::text FROM (VALUES (' [[1], 2] '::json), ('[]')) v(j)
error SELECT '{"a": }'::json
error SELECT '1 2'::json
error SELECT '1'::json = '1'::json

-- A search from a place
SELECT n, array_position(ARRAY[7, 8, NULL, 7], 7, n), array_position(ARRAY[7, 8, NULL, 7], NULL, n) FROM generate_series(-1, 6) n
SELECT array_position('{}'::int[], 7, NULL), array_position(ARRAY[7], NULL, NULL), array_position(NULL::int[], 7, NULL)
error SELECT array_position(ARRAY[7], 7, NULL)

-- Subscripts in either order
SELECT r, s, n FROM (VALUES (true), (false), (NULL)) v (r), generate_subscripts(ARRAY[5, 6, 7], 1, r) WITH ORDINALITY g (s, n)
