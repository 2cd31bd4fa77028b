-- Result types, scales, and sums past 32 and 64 bits
SELECT count(*), count(qty), sum(qty), avg(qty), min(qty), max(qty) FROM sales
SELECT sum(part), avg(part), min(part), max(part), sum(-part) FROM sales
SELECT sum(price), avg(price), min(price), max(price) FROM sales
SELECT sum(price::numeric(12, 2)), avg(qty * 0.001), sum(id::int2), avg(id::int2) FROM sales
SELECT min(name), max(name), min(since), max(since::date), bool_and(active), bool_or(active), max(about) FROM makers
SELECT sum(at - '2024-01-01'), avg(at - '2024-01-01'), max(at - '2024-01-01') FROM sales
SELECT count(*), count(qty), sum(qty), avg(qty), min(code) FROM nothings
SELECT count(*), sum(qty) FROM sales WHERE false
SELECT count(1), count(NULL), count('a'), max('b'), sum(2), count(*) + 1
error SELECT sum(code) FROM sales
error SELECT max(paid) FROM sales
error SELECT sum(price * 1e303) FROM sales

-- DISTINCT and FILTER
SELECT count(DISTINCT code), sum(DISTINCT qty), avg(DISTINCT price), max(DISTINCT at), count(*) FROM sales
SELECT country, count(*) FILTER (WHERE paid), sum(qty) FILTER (WHERE price > 50), count(DISTINCT code) FILTER (WHERE NOT paid) FROM sales GROUP BY country
SELECT sum(10 / qty) FILTER (WHERE qty <> 0) FROM sales
SELECT count(DISTINCT rating) FROM makers
SELECT DISTINCT code, country FROM sales
SELECT DISTINCT count(*) FROM sales GROUP BY code

-- GROUP BY and HAVING
SELECT code, count(*), sum(qty) FROM sales GROUP BY code
SELECT code, count(*) FROM nothings GROUP BY code
SELECT paid, at, count(*) FROM sales GROUP BY 2, 1
SELECT date_trunc('month', at) AS month, sum(price) FROM sales GROUP BY month
SELECT id % 3 + 1, count(*) FROM sales GROUP BY id % 3
SELECT upper(s.code) FROM sales s GROUP BY code HAVING sum(qty) > 5 AND code <> 'gone'
SELECT count(*) FROM sales HAVING min(id) > 0
SELECT 1 FROM nothings HAVING true
SELECT m.country, count(*), sum(s.price), avg(s.qty), sum(m.rating), count(DISTINCT m.name) FROM sales s JOIN makers m USING (code) GROUP BY m.country
SELECT m.id, count(*), count(s.id), sum(s.price * m.rating), count(coalesce(s.id, 0)) FROM makers m LEFT JOIN sales s USING (code) GROUP BY m.id
SELECT count(*), sum(s.qty) FROM sales s JOIN makers m ON s.code = m.code WHERE m.country = 'none'
SELECT max(n) FROM (SELECT count(*) AS n FROM sales GROUP BY code) d
error SELECT code, qty FROM sales GROUP BY code
error SELECT id FROM sales WHERE count(*) > 1
error SELECT sum(count(*)) FROM sales
error SELECT count(*) FROM sales GROUP BY 1
error SELECT code FROM sales GROUP BY 2
SELECT id, row_number() OVER (ORDER BY id) FROM sales
SELECT code, count(*) FROM sales GROUP BY ROLLUP (code)
SELECT array_agg(id ORDER BY id) FROM sales

-- Aggregates that workers begin: before a join, within a union, or beside DISTINCT
SELECT m.country, count(*), count(s.id), sum(s.part), avg(s.price), min(s.country), count(*) FILTER (WHERE s.paid) FROM makers m LEFT JOIN sales s USING (code) GROUP BY 1
SELECT m.active, s.paid, count(*), max(s.at) FROM makers m FULL JOIN sales s USING (code) GROUP BY 1, 2
SELECT m.id, sum(coalesce(s.qty, 1)), count(*) FILTER (WHERE s.paid IS NULL) FROM makers m LEFT JOIN sales s USING (code) GROUP BY 1
SELECT country, count(DISTINCT code), count(*), avg(part), sum(price), max(code), sum(DISTINCT qty) FILTER (WHERE paid) FROM sales GROUP BY 1
SELECT count(DISTINCT code), count(*), sum(qty) FROM nothings
SELECT country, count(*), count(DISTINCT code), avg(id) FROM (SELECT country, code, id FROM sales UNION ALL SELECT country, code, id FROM makers) u GROUP BY 1
SELECT country, count(DISTINCT (code, part)), count((code, part)), count(DISTINCT (paid, NULL::int)) FILTER (WHERE id > 0) FROM sales GROUP BY 1
SELECT m.id, count(s.*) FROM makers m LEFT JOIN sales s USING (code) GROUP BY 1
unsupported SELECT code FROM sales GROUP BY DISTINCT code

-- A key, or a column of an outer query, is found in a comparison that will be simplified
SELECT id::bigint FROM sales GROUP BY 1 HAVING id::bigint > -1 AND id::bigint IN (-1, 2, 3)
SELECT CASE id::numeric WHEN 1 THEN 'one' END FROM sales GROUP BY id::numeric
SELECT id FROM sales LEFT JOIN (SELECT 1::bigint AS id) x USING (id) GROUP BY id HAVING 4 < id
SELECT qty BETWEEN 1 AND 7, count(*) FROM sales GROUP BY 1 HAVING count(*) > 1 AND qty BETWEEN 1 AND 7
SELECT count(*) > 5 OR (paid OR qty > 3) FROM sales GROUP BY paid OR qty > 3
SELECT (SELECT count(s.qty = NULL)) FROM sales s
SELECT (SELECT count(pg_typeof(s.qty))) FROM sales s
SELECT (SELECT count(s.at AT TIME ZONE NULL)) FROM sales s
error SELECT qty = NULL FROM sales GROUP BY code
SELECT code, count(*) FROM sales GROUP BY ALL code
SELECT qty BETWEEN 0 AND id AND qty BETWEEN 0 AND 7 FROM sales GROUP BY qty BETWEEN 0 AND id, qty BETWEEN 0 AND 7
-- The columns that a WITH query reads do not make an aggregate over it an outer query's.
SELECT (WITH r AS (SELECT m.id AS q) SELECT sum((SELECT q FROM r)) FROM (VALUES (1)) AS u) FROM makers m
SELECT id, (WITH r AS (SELECT m.id AS q) SELECT sum((SELECT q FROM r)) BETWEEN 4 AND 8 FROM (VALUES (1), (2)) AS u) FROM makers m
SELECT (SELECT sum((WITH r AS (SELECT m.id AS q) SELECT q FROM r)) BETWEEN 1 AND 9999) FROM makers m
SELECT (SELECT sum((SELECT m.*))) FROM (SELECT id FROM makers) AS m
SELECT (SELECT count((SELECT 1 WHERE EXISTS (SELECT m.id)))) FROM makers m
-- A subquery that is written twice is bound once, and names its columns both times.
SELECT (SELECT sum((SELECT s.qty)) / count((SELECT s.qty))) FROM sales s GROUP BY qty
SELECT (SELECT (SELECT s.qty) + sum((SELECT s.qty))) FROM sales s GROUP BY qty
SELECT (SELECT max((SELECT m.id)) + min((SELECT m.id))) FROM makers m

-- The whole row of a join with an alias is there even where one of its indices is not
unsupported SELECT count(j.*) FROM (makers m RIGHT JOIN sales s USING (code)) j
unsupported SELECT count(j.*) FROM (makers m LEFT JOIN sales s USING (code)) j
unsupported SELECT count(j.*), count(*) FROM makers k LEFT JOIN (makers m RIGHT JOIN sales s ON m.code = s.code) j ON j.qty = k.id
unsupported SELECT count(j.*) FROM ((SELECT code FROM sales) s JOIN makers USING (code)) j
SELECT count(m.*), count(s.*) FROM makers m FULL JOIN sales s USING (code)
unsupported SELECT count(j.*) FROM (makers m FULL JOIN sales s USING (code)) j
unsupported SELECT count(j.*) FROM ((SELECT code FROM sales) s LEFT JOIN makers USING (code)) j

-- DISTINCT calls with different arguments, and groupings that are used twice
SELECT country, count(DISTINCT code), count(DISTINCT country), avg(DISTINCT qty) FILTER (WHERE paid), max(price), count(*) FROM sales GROUP BY 1
SELECT count(DISTINCT code), sum(DISTINCT qty), count(*), min(qty) FROM nothings
SELECT count(DISTINCT (code, qty)), count(DISTINCT code), array_agg(DISTINCT country) FROM sales
WITH t AS (SELECT code, count(*) AS n FROM sales GROUP BY 1) SELECT a.code, b.code FROM t a JOIN t b ON a.n = b.n + 1
WITH t AS (SELECT code, count(*) AS n FROM sales GROUP BY 1) SELECT code, n * 100 / (SELECT sum(n) FROM t) FROM t WHERE code > 'm'
SELECT code, country, count(*), count(*) FILTER (WHERE code LIKE 'm%'), bool_or(country NOT IN ('DE', NULL)) FROM sales GROUP BY 1, 2
