-- Totals over a left or anti join, which go by subtraction where numbers are forced
SELECT m.country, count(*), count(s.qty), sum(s.qty), avg(s.qty), sum(s.part), avg(s.part) FROM sales s LEFT JOIN makers m ON s.code = m.code GROUP BY 1
SELECT count(*), count(m.code), sum(s.qty), max(m.rating), min(m.name), avg(m.rating), count(DISTINCT m.country) FROM sales s LEFT JOIN makers m ON s.code = m.code
SELECT s.paid, m.active, count(*), sum(s.qty) FILTER (WHERE m.id IS NULL), sum(coalesce(m.id, -1)) FROM sales s LEFT JOIN makers m ON s.code = m.code GROUP BY 1, 2
SELECT coalesce(m.country, 'none'), date_trunc('month', s.at), count(*) FROM sales s LEFT JOIN makers m ON s.code = m.code AND m.active GROUP BY 1, 2
SELECT m.country, p.label, count(*), sum(s.qty) FROM sales s LEFT JOIN makers m ON s.code = m.code LEFT JOIN parts p ON s.part = p.part GROUP BY 1, 2
SELECT p.label, count(*), max(m.rating) FROM sales s LEFT JOIN makers m ON s.code = m.code LEFT JOIN parts p ON m.id = p.parent GROUP BY 1
SELECT m.country, count(*) FROM sales s LEFT JOIN makers m ON s.code = m.code WHERE m.rating IS NULL OR s.paid GROUP BY 1
SELECT DISTINCT m.country, s.country FROM sales s LEFT JOIN makers m ON s.code = m.code
SELECT m.country, min(s.qty), sum(s.price), array_agg(m.id ORDER BY m.id) FROM sales s LEFT JOIN makers m ON s.code = m.code GROUP BY 1
SELECT m.rating, count(*) FROM sales s LEFT JOIN makers m ON s.code = m.code AND m.rating > 1 GROUP BY 1
SELECT count(*), sum(s.qty) FROM nothings s LEFT JOIN makers m ON s.code = m.code
SELECT n.code, count(*), sum(n.qty), sum(s.qty) FROM sales s LEFT JOIN nothings n ON s.code = n.code GROUP BY 1
SELECT paid, count(*), sum(qty), sum(part), avg(qty) FROM sales s WHERE NOT EXISTS (SELECT FROM makers m WHERE m.code = s.code) GROUP BY 1
SELECT count(*), sum(qty) FROM sales s WHERE code = 'm0' AND NOT EXISTS (SELECT FROM makers m WHERE m.code = s.code)
SELECT sum(10 / (qty - 10)) FROM sales s WHERE NOT EXISTS (SELECT FROM makers m WHERE m.code = s.code)
SELECT sum(10 / coalesce(m.id + 1, s.qty - 10)) FROM sales s LEFT JOIN makers m ON s.code = m.code

-- NOT IN of rows that are the same for every outer row
SELECT paid, count(*), sum(qty) FROM sales WHERE code NOT IN (SELECT code FROM makers WHERE code IS NOT NULL AND active) GROUP BY 1
SELECT count(*) FROM sales WHERE code NOT IN (SELECT code FROM makers)
SELECT count(*), count(code) FROM sales WHERE code NOT IN (SELECT code FROM nothings)
SELECT id, code NOT IN (SELECT code FROM makers WHERE country = 'DE'), code IN (SELECT code FROM nothings) FROM sales
SELECT id FROM sales WHERE (code, qty) NOT IN (SELECT code, id FROM makers)

-- An anti join that is spelled as a left join
SELECT s.id, m.name FROM sales s LEFT JOIN makers m ON s.code = m.code WHERE m.code IS NULL
SELECT count(*), count(m.id) FROM sales s LEFT JOIN makers m ON s.code = m.code AND m.active WHERE s.paid AND m.code IS NULL
SELECT s.id FROM sales s LEFT JOIN makers m ON s.code = m.code WHERE m.rating IS NULL
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code IS NOT DISTINCT FROM m.code WHERE m.code IS NULL
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code OR m.id = 4 WHERE m.code IS NULL

-- A left join whose right side is not read
SELECT s.id FROM sales s LEFT JOIN (SELECT code, count(*) FROM makers GROUP BY 1) m ON s.code = m.code
SELECT s.id FROM sales s LEFT JOIN (SELECT code, country FROM makers GROUP BY 1, 2) m ON s.code = m.code
SELECT s.id FROM sales s LEFT JOIN (SELECT code FROM makers GROUP BY ROLLUP (1)) m ON s.code IS NOT DISTINCT FROM m.code
SELECT s.id FROM sales s LEFT JOIN makers m ON s.code = m.code

-- A key that is spelled to match NULLs
SELECT s.id, m.id FROM sales s JOIN makers m ON s.code = m.code OR (s.code IS NULL AND m.code IS NULL)
SELECT s.id, p.id FROM sales s FULL JOIN parts p ON s.id = p.id AND ((p.part IS NULL AND s.part IS NULL) OR s.part = p.part)
SELECT s.id, m.id FROM sales s JOIN makers m ON s.code = m.code OR (s.code IS NULL AND m.country IS NULL AND s.paid)
SELECT s.id, m.id FROM sales s JOIN makers m ON s.price = m.rating OR (s.price IS NULL AND m.code IS NULL)

-- Conditions that no row meets
SELECT * FROM (SELECT code, sum(qty) FROM sales GROUP BY 1 ORDER BY 2 LIMIT 3) t WHERE 0 = 1
SELECT count(*), max(qty) FROM sales WHERE code IS NULL AND qty > 0 AND code IS NOT NULL
SELECT m.id, s.id FROM makers m LEFT JOIN (SELECT * FROM sales WHERE NULL) s ON s.code = m.code

-- Grouping sets, made from their finest groups
SELECT m.country, s.paid, count(*), sum(s.qty), avg(s.price), max(m.rating) FROM sales s JOIN makers m ON s.code = m.code GROUP BY CUBE (1, 2)
SELECT m.country, s.paid, count(*), sum(s.qty) FILTER (WHERE s.paid), count(DISTINCT s.part) FROM sales s JOIN makers m ON s.code = m.code GROUP BY ROLLUP (1, 2)
SELECT code, count(*), sum(qty) FROM nothings GROUP BY ROLLUP (1)
SELECT v.n, count(*) FROM nothings, (VALUES (1), (2)) v (n) GROUP BY 1
SELECT v.n, s.paid, count(*), sum(s.qty) FROM sales s, (VALUES (1), (2), (2)) v (n) GROUP BY 1, 2

-- Pivots
SELECT code, sum(CASE WHEN extract(month FROM at) = 1 THEN qty ELSE 0 END), sum(CASE WHEN extract(month FROM at) = 2 THEN qty ELSE 0 END), sum(CASE WHEN extract(month FROM at) IN (3, 12) THEN qty END), sum(CASE WHEN extract(month FROM at) IS NULL THEN qty ELSE 0 END), sum(qty) FROM sales GROUP BY 1
SELECT count(*) FILTER (WHERE country = 'DE'), count(*) FILTER (WHERE country = 'FR' AND paid), count(*) FILTER (WHERE country > 'ZZ'), count(*) FILTER (WHERE NOT paid), count(*), count(CASE WHEN paid THEN qty END) FROM sales
SELECT count(*) FILTER (WHERE code = 'a'), count(*) FILTER (WHERE code = 'b'), count(*) FILTER (WHERE code = 'c'), count(*), sum(CASE WHEN code = 'a' THEN qty ELSE 0 END) FROM nothings
SELECT m.country, sum(CASE WHEN date_trunc('month', s.at) = '2024-01-01' THEN s.price ELSE 0 END), sum(CASE WHEN date_trunc('month', s.at) = '2024-02-01' THEN s.price ELSE 0 END), sum(CASE WHEN date_trunc('month', s.at) > '2024-02-01' THEN s.price END), sum(s.price), max(s.qty) FILTER (WHERE m.active), max(s.qty) FROM sales s JOIN makers m ON s.code = m.code GROUP BY 1
SELECT sum(CASE WHEN qty = 10 THEN 1 ELSE 0 END), sum(CASE WHEN qty <> 0 AND 10 / qty = 1 THEN 1 ELSE 0 END), sum(CASE WHEN qty < 0 THEN 1 ELSE 0 END), sum(CASE WHEN qty = 3 THEN 1 ELSE 0 END), sum(CASE WHEN qty = 3 THEN 1 ELSE 5 END) FROM sales
SELECT sum(CASE WHEN qty = 10 THEN 10 / qty END), sum(CASE WHEN qty = 3 THEN 10 / qty END), sum(CASE WHEN qty = 7 THEN 10 / qty END), sum(CASE WHEN qty = 1 THEN 10 / qty END) FROM sales

-- Long ordered lists, which are sorted by their digits
SELECT percentile_disc(ARRAY[0, 0.3, 1]) WITHIN GROUP (ORDER BY n * 7919 % 1000 - 500), percentile_cont(0.5) WITHIN GROUP (ORDER BY nullif(n % 7, 3) / -3.0::float8 DESC) FROM generate_series(1, 900) n
SELECT array_agg(v ORDER BY v NULLS FIRST), array_agg(v ORDER BY v DESC NULLS LAST), array_agg(v ORDER BY v) FROM (SELECT (ARRAY[NULL, 9223372036854775807, -9223372036854775807 - 1, 0])[n % 4 + 1] v FROM generate_series(1, 300) n) t
SELECT string_agg('a long prefix ' || n % 17 || ' and more ' || n, '' ORDER BY 'a long prefix ' || n % 17 || ' and more ' || n), array_agg(n ORDER BY n % 3, n DESC) FROM generate_series(1, 400) n

-- The first groups by a column of the joined table
SELECT m.country, sum(s.qty) FROM sales s JOIN makers m ON s.code = m.code GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
SELECT m.name, m.active, count(*) FROM sales s JOIN makers m ON s.code = m.code GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 1

-- Distinct integers are counted as sets, and distinct values of a join's smaller side by a semi join
SELECT count(DISTINCT qty), count(DISTINCT part), count(DISTINCT id * 40000::bigint - 100000), count(*) FROM sales
SELECT country, count(DISTINCT -id), sum(qty), max(price) FROM sales GROUP BY 1
SELECT count(DISTINCT qty), count(DISTINCT qty) FILTER (WHERE paid) FROM sales
SELECT count(DISTINCT qty), sum(DISTINCT qty) FROM sales
SELECT count(DISTINCT qty) FROM nothings
SELECT count(DISTINCT (-qty)::smallint), count(DISTINCT (qty - 2147483000)::integer) FROM sales WHERE qty BETWEEN 0 AND 32767 OR qty IS NULL
SELECT paid, count(DISTINCT (-qty)::smallint) FROM sales WHERE qty BETWEEN 0 AND 32767 OR qty IS NULL GROUP BY 1
SELECT m.country, count(DISTINCT s.qty), count(DISTINCT m.code) FROM sales s JOIN makers m ON s.code = m.code GROUP BY 1
SELECT m.country, count(DISTINCT s.code), count(DISTINCT m.name) FROM sales s JOIN makers m ON s.code = m.code WHERE s.paid GROUP BY 1
SELECT count(DISTINCT m.id), count(DISTINCT m.code) FILTER (WHERE m.active) FROM makers m JOIN sales s ON s.code = m.code WHERE s.qty > 3
SELECT count(*), count(DISTINCT m.code), count(DISTINCT m.country) FROM sales s JOIN makers m ON s.code = m.code
SELECT s.paid, count(DISTINCT m.code) FROM sales s JOIN makers m ON s.code = m.code GROUP BY 1
SELECT m.code, count(DISTINCT s.part) FROM makers m LEFT JOIN sales s ON s.code = m.code GROUP BY 1
SELECT m.country, s.paid, count(DISTINCT s.part) FROM sales s JOIN makers m ON s.code = m.code GROUP BY ROLLUP (1, 2)
SELECT code, name FROM makers m WHERE NOT EXISTS (SELECT FROM sales s WHERE s.code = m.code AND s.qty > 5)

-- Groups that are computed from the larger side alone, which is totalled before the join
SELECT m.country, s.qty > 3, s.at::date, count(*), sum(s.qty) FROM sales s JOIN makers m ON s.code = m.code GROUP BY 1, 2, 3
SELECT m.country, coalesce(s.qty, -1), count(*) FROM makers m LEFT JOIN sales s ON s.code = m.code GROUP BY 1, 2
SELECT coalesce(s.qty, -1) & 1, m.active, count(*) FROM sales s LEFT JOIN makers m ON s.code = m.code GROUP BY CUBE (1, 2)
