-- A key that holds a literal is the same key wherever it is written
SELECT CASE WHEN qty >= 4 THEN 'many' ELSE 'few' END, qty, count(*) FROM sales GROUP BY ROLLUP (CASE WHEN qty >= 4 THEN 'many' ELSE 'few' END, qty)
SELECT code IN ('m0', 'm1'), code, count(*) FROM sales GROUP BY CUBE (code IN ('m0', 'm1'), code)
SELECT qty, count(*) FROM sales GROUP BY GROUPING SETS ((qty > 4), (qty)) HAVING qty > 04
SELECT id, generate_series(1, CASE WHEN id > 3 THEN 2 ELSE 3 END) FROM makers GROUP BY id, generate_series(1, CASE WHEN id > 3 THEN 2 ELSE 3 END)

-- An operator between two types reads the column, and not a key that casts it
SELECT qty::bigint, qty, count(*) FROM sales GROUP BY ROLLUP (1, 2) HAVING qty > 4::bigint
SELECT qty::bigint, qty, qty + count(*), qty IN (3, 5000000000), qty = ANY ('{3}'::bigint[]), nullif(qty, 3::bigint), qty IS DISTINCT FROM 3::bigint, qty IN (SELECT part FROM sales) FROM sales GROUP BY ROLLUP (1, 2)
SELECT d::timestamp, d, d > timestamp '2024-02-01', d + interval '1 hour' FROM (VALUES (date '2024-01-31'), ('2024-03-01')) v (d) GROUP BY ROLLUP (1, 2)
SELECT qty::bigint + 1, qty::bigint > 4 FROM sales GROUP BY ROLLUP (qty::bigint, qty)
SELECT qty > 4.5 FROM sales GROUP BY ROLLUP (qty::numeric)
SELECT part - id, grouping(part - id) FROM sales GROUP BY ROLLUP (part - id)
SELECT qty::float8, qty, qty > 2.5::float8, qty::text, qty || 'x', concat(qty), to_json(qty)::text, format('%s', qty) FROM sales GROUP BY CUBE (1, 2, 4)

-- Nor is a key found in what another construct is made of here
SELECT qty = 3, qty, CASE qty WHEN 3 THEN 1 ELSE 0 END FROM sales GROUP BY CUBE (1, 2)
SELECT paid IS TRUE, paid, paid IS NOT TRUE, qty IS DISTINCT FROM 3, qty IS NOT DISTINCT FROM 3 FROM sales GROUP BY CUBE (1, 2, 5, qty)
SELECT code LIKE 'm%', code, code NOT LIKE 'm%', code NOT IN ('m0', 'm1'), code IN ('m0', 'm1') FROM sales GROUP BY CUBE (1, 2, 5)
SELECT at < now(), at, (at < now()) IS NULL FROM sales GROUP BY CUBE (1, 2)

-- Equal columns are keys of their own
SELECT country AS a, country AS b, count(*) FROM sales GROUP BY ROLLUP (a, b)
SELECT lower(code), lower(code), lower(code), count(*) FROM sales GROUP BY GROUPING SETS ((1, 2), (2), (1, 3))
SELECT country AS a, country AS b, count(*) FROM sales GROUP BY ROLLUP (country, b, a)
SELECT 1 AS a, 1 AS b, 'x' AS c, 'x' AS d, count(*) + 1 FROM sales GROUP BY ROLLUP (a, c, d)
SELECT 1 AS a, lag(count(*)) OVER (ORDER BY count(*), country) FROM sales GROUP BY GROUPING SETS ((a, country), ())
SELECT coalesce(country), country AS a, country AS b FROM sales GROUP BY ROLLUP (a, b)
SELECT 1 + 1, 1 + 1, (1 + 1) * 2, grouping(1 + 1) FROM sales GROUP BY ROLLUP (1)
SELECT price, price, paid, paid, at, at, ARRAY[id], ARRAY[id] FROM sales GROUP BY ROLLUP (1, 2, 3, 4, 5, 6, 7, 8)

-- GROUPING belongs to the query whose columns it names
SELECT country, (SELECT grouping(country)) FROM sales GROUP BY ROLLUP (country)
SELECT country, (SELECT count(*) FROM parts WHERE id <= grouping(s.country, s.code)) FROM sales s GROUP BY CUBE (country, code)
SELECT country FROM sales s GROUP BY ROLLUP (country) HAVING EXISTS (SELECT WHERE grouping(s.country) = 1)
error SELECT (SELECT grouping(code)) FROM sales GROUP BY ROLLUP (country)
error SELECT 1 FROM sales WHERE (SELECT grouping(country)) = 0 GROUP BY ROLLUP (country)

-- PostgreSQL looks for keys only after it has simplified
unsupported SELECT NOT qty = 3, count(*) FROM sales GROUP BY ROLLUP (qty, qty = 3)
unsupported SELECT NOT qty <> 3, count(*) FROM sales GROUP BY ROLLUP (qty, qty = 3)
unsupported SELECT qty <> 3, count(*) FROM sales GROUP BY ROLLUP (qty, NOT qty = 3)
unsupported SELECT (qty = 3) = false, count(*) FROM sales GROUP BY ROLLUP (qty, qty = 3)
unsupported SELECT qty % (1 + 2), count(*) FROM sales GROUP BY ROLLUP (qty, qty % 3)
unsupported SELECT qty BETWEEN 2 AND 4 AND qty <> 3, count(*) FROM sales GROUP BY ROLLUP (qty, qty BETWEEN 2 AND 4)
unsupported SELECT qty, count(*) FROM sales GROUP BY ROLLUP (qty, qty BETWEEN 2 AND 4) HAVING qty BETWEEN 2 AND 4
SELECT qty = 3, qty % 3, qty / 2, count(*) FROM sales GROUP BY ROLLUP (qty, qty = 3, qty % 3)
