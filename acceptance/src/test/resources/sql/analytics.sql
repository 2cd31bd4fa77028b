-- Grouping sets
SELECT country, paid, count(*), sum(qty), grouping(country, paid), grouping(paid) FROM sales GROUP BY ROLLUP (country, paid)
SELECT country, paid, id % 2, count(DISTINCT code), array_agg(id ORDER BY id) FROM sales GROUP BY id % 2, CUBE (country, paid)
SELECT code, country, max(at) FILTER (WHERE paid) FROM sales GROUP BY GROUPING SETS ((code, country), code, (), (), ROLLUP ((country, code)))
SELECT code, count(*), array_agg(id), grouping(code) FROM nothings GROUP BY ROLLUP (code)
SELECT code, count(*) FROM nothings GROUP BY GROUPING SETS (code, (code, qty))
SELECT count(*) FROM sales GROUP BY GROUPING SETS ((), ())
SELECT country, grouping(country) FROM sales GROUP BY country
SELECT * FROM (SELECT country, sum(id) FROM sales GROUP BY ROLLUP (1)) t WHERE country IS NULL
SELECT country, count(*) FROM sales GROUP BY ROLLUP (country) HAVING country = 'DE' OR grouping(country) = 1
SELECT qty, qty % 2, max(qty), 'x' AS c FROM sales GROUP BY ROLLUP (qty % 2, qty, c)
SELECT country, paid, rank() OVER (PARTITION BY grouping(country) + grouping(paid) ORDER BY sum(id)), (SELECT count(*) FROM makers m WHERE m.country = s.country) FROM sales s GROUP BY ROLLUP (country, paid)
SELECT id, (SELECT sum(n) FROM (SELECT count(*) AS n FROM sales WHERE code = m.code GROUP BY ROLLUP (paid)) t) FROM makers m
error SELECT grouping(qty) FROM sales GROUP BY code
error SELECT id FROM sales WHERE grouping(id) = 0 GROUP BY id
error SELECT 1 FROM sales GROUP BY CUBE (id, id, id, id, id, id, id), CUBE (id, id, id, id, id, id, id)

-- Statistics
SELECT country, stddev(qty), variance(part), stddev_pop(id), var_pop(id / 3.0), stddev_samp(price), var_pop(price), stddev(DISTINCT qty), variance(price::real) FROM sales GROUP BY ROLLUP (1)
SELECT paid, corr(price, id), covar_pop(price, qty), covar_samp(id, price), regr_slope(price, id), regr_intercept(price, id), regr_r2(price, id), corr(id, 1) FROM sales GROUP BY 1
SELECT stddev(qty), var_pop(qty::float8), corr(id, qty) FROM nothings
SELECT m.id, stddev(s.price), variance(s.qty) FROM makers m LEFT JOIN sales s USING (code) GROUP BY 1
SELECT round(stddev(1e9 + id::float8)::numeric, 4), stddev(price + 'inf') FROM sales
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY price), percentile_disc(0.3) WITHIN GROUP (ORDER BY code DESC), percentile_cont(ARRAY[0, 0.25, NULL, 1]) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY qty DESC) FROM sales GROUP BY ROLLUP (1)
SELECT percentile_cont(?{double 0.4}) WITHIN GROUP (ORDER BY at - '2024-01-01'), percentile_disc('{0,1}'::float8[]) WITHIN GROUP (ORDER BY at) FILTER (WHERE paid), percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY id) FROM sales
SELECT id % 2, percentile_cont(id % 2) WITHIN GROUP (ORDER BY qty) FROM sales GROUP BY 1
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY qty), mode() WITHIN GROUP (ORDER BY code) FROM nothings
error SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY qty) FROM sales
error SELECT percentile_cont(id) WITHIN GROUP (ORDER BY qty) FROM sales
error SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY code) FROM sales

-- real
SELECT price::real, price::real / 3::real, price::real * 2, -qty::real, price::real = 2.5, (price / 3)::real::numeric, (price / 3)::real::float8, abs(price::real)::text FROM sales
SELECT sum(id::real), avg(id::real), min(price::real), count(DISTINCT price::real), 0.1::real = 0.1, 1e6::real, 123456::real, 'NaN'::float4, CAST(1 AS float(10)) FROM sales
SELECT 50331648::real, 8e-45::real, 3.4028235e38::real, '-0'::real
error SELECT 1e39::real
error SELECT 3e38::real + 3e38::real

-- Bags
SELECT code FROM sales INTERSECT ALL SELECT code FROM makers, generate_series(1, 2)
SELECT code, country FROM sales EXCEPT ALL SELECT code, country FROM makers
SELECT qty FROM sales EXCEPT ALL SELECT 10.0 UNION ALL SELECT id FROM nothings INTERSECT ALL SELECT 1
SELECT id, (SELECT count(*) FROM (SELECT code FROM sales EXCEPT ALL SELECT m.code) t) FROM makers m

-- Recursion
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 100) SELECT sum(n) FROM t
WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT n FROM t LIMIT 5
WITH RECURSIVE t(n) AS (VALUES (1), (1), (NULL) UNION SELECT n * 3 % 7 FROM t) SELECT * FROM t a, t b WHERE a.n > 2
WITH RECURSIVE tree AS (SELECT part, label, ARRAY[part] AS path FROM parts WHERE parent IS NULL UNION ALL SELECT p.part, t.label || '/' || p.label, path || p.part FROM tree t JOIN parts p ON p.parent = t.part WHERE p.part <> ALL (path)) SELECT * FROM tree ORDER BY path
WITH RECURSIVE plain AS (SELECT 1 AS n UNION SELECT 2 ORDER BY 1 LIMIT 1), t AS (SELECT n FROM plain UNION ALL SELECT n + (SELECT count(*)::int FROM sales WHERE id < n) FROM t WHERE n < (SELECT max(id) * 3 FROM sales)) SELECT * FROM t
SELECT id, (WITH RECURSIVE up(part, depth) AS (SELECT p.parent, 0 UNION ALL SELECT q.parent, depth + 1 FROM up JOIN parts q USING (part)) SELECT max(depth) FROM up) FROM parts p
SELECT id, ARRAY(WITH RECURSIVE t(n) AS (SELECT 0 UNION SELECT n + 2 FROM t WHERE n < s.id) SELECT n FROM t ORDER BY n) FROM sales s
WITH RECURSIVE t(n) AS (SELECT id FROM nothings UNION ALL SELECT n FROM t) SELECT * FROM t
error WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT a.n FROM t a, t b) SELECT * FROM t
error WITH RECURSIVE t(n) AS (SELECT 1 FROM t UNION ALL SELECT 1) SELECT * FROM t
error WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT max(n) FROM t) SELECT * FROM t
error WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n FROM sales LEFT JOIN t ON false) SELECT * FROM t
error WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM t) SELECT * FROM t
error WITH RECURSIVE up (id) AS (SELECT id FROM makers UNION ALL SELECT 9 ORDER BY (SELECT max(id) FROM up)) SELECT * FROM up

-- An array as an aggregate's key
WITH RECURSIVE t (id, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT s.part, path || s.part FROM t JOIN parts s ON s.parent = t.id) SELECT string_agg(id::text, ',' ORDER BY path) FROM t
SELECT country, array_agg(id ORDER BY paid, ARRAY[qty, -id] DESC) FILTER (WHERE id <> 3), string_agg(code, id::text ORDER BY ARRAY[-id]) FROM sales GROUP BY ROLLUP (country)
SELECT id, (SELECT array_agg(s.id ORDER BY CASE WHEN s.id <> 2 THEN ARRAY[part, s.id] END NULLS FIRST) FROM sales s WHERE s.country = m.country) FROM makers m
SELECT array_agg(g), array_agg(g ORDER BY ARRAY[g % 3, g]) FROM generate_series(9, 1, -1) g

-- Recursive terms with INTERSECT, and with subqueries that need a round's rows twice
WITH RECURSIVE t (id) AS (SELECT 1 UNION ALL (SELECT part FROM parts INTERSECT SELECT s.part FROM t JOIN parts s ON s.parent = t.id)) SELECT * FROM t
WITH RECURSIVE t (id) AS (SELECT 1 UNION ALL (SELECT s.part FROM t JOIN parts s ON s.parent = t.id INTERSECT SELECT part FROM parts)) SELECT * FROM t
error WITH RECURSIVE t (id) AS (SELECT 1 UNION ALL (SELECT part FROM parts EXCEPT SELECT s.part FROM t JOIN parts s ON s.parent = t.id)) SELECT * FROM t
WITH RECURSIVE t (id) AS (SELECT 1 UNION ALL (SELECT s.part FROM t JOIN parts s ON s.parent = t.id WHERE s."size.mm" >= ALL (SELECT avg("size.mm") FROM parts w WHERE w.parent = t.id))) SELECT * FROM t
WITH RECURSIVE t (id) AS (SELECT 1 UNION ALL (SELECT s.part FROM t, LATERAL (SELECT part FROM parts WHERE parent = t.id ORDER BY part LIMIT 1) s WHERE (SELECT count(*) FROM sales WHERE id < s.part) > 0)) SELECT * FROM t
