-- IN and EXISTS, with NULLs on either side and with no rows
SELECT id FROM sales WHERE code IN (SELECT code FROM makers)
SELECT id FROM sales WHERE code NOT IN (SELECT code FROM makers)
SELECT id FROM sales WHERE code NOT IN (SELECT code FROM makers WHERE code IS NOT NULL)
SELECT id FROM sales WHERE code NOT IN (SELECT code FROM nothings)
SELECT id, code IN (SELECT code FROM makers), code NOT IN (SELECT code FROM nothings) FROM sales
SELECT id FROM sales WHERE (code, country) IN (SELECT code, country FROM makers)
SELECT id, (code, country) NOT IN (SELECT code, country FROM makers WHERE id <> 4) FROM sales
SELECT id FROM sales s WHERE code NOT IN (SELECT code FROM makers m WHERE m.country = s.country)
SELECT id FROM sales s WHERE paid OR part IN (SELECT part FROM parts p WHERE p.id < s.id)
SELECT id FROM sales WHERE qty IN (SELECT rating FROM makers)
SELECT id FROM sales WHERE qty IN (SELECT count(*) FROM sales GROUP BY code)
SELECT id FROM sales WHERE code IN (SELECT code FROM makers UNION SELECT label FROM parts)
SELECT id FROM makers m WHERE EXISTS (SELECT * FROM sales s WHERE s.code = m.code)
SELECT id FROM makers m WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.code = m.code AND s.price > m.rating)
SELECT id FROM makers m WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.price > m.rating AND s.qty = 10)
SELECT id, EXISTS (SELECT 1 FROM sales s WHERE s.code = m.code OR m.active) FROM makers m
SELECT id FROM makers m WHERE EXISTS (SELECT count(*) FROM sales s WHERE s.code = m.code)
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM sales s WHERE s.code = m.code GROUP BY part HAVING count(*) > 1)
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM sales s WHERE s.code = m.code OFFSET 1)
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM sales s WHERE s.code = m.code UNION ALL SELECT 1 FROM parts WHERE parent = m.id)
SELECT id FROM makers m WHERE NOT EXISTS (SELECT 1 FROM parts p WHERE p.part < 3 AND NOT EXISTS (SELECT 1 FROM sales s WHERE s.part = p.part AND s.code = m.code))
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM parts p LEFT JOIN sales s ON s.part = p.part AND s.code = m.code WHERE s.id IS NULL AND p.part = 2)
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code AND EXISTS (SELECT 1 FROM parts p WHERE p.part = s.part AND p.id >= m.id)
SELECT s.id, m.id FROM sales s FULL JOIN makers m ON s.code = m.code AND s.part IN (SELECT part FROM parts)
SELECT id, price > ALL (SELECT rating FROM makers WHERE rating > 0), price < ANY (SELECT rating FROM makers) FROM sales

-- Scalar subqueries
SELECT (SELECT max(qty) FROM sales), (SELECT qty FROM nothings), (SELECT 1)
SELECT id, (SELECT count(*) FROM sales s WHERE s.code = m.code) FROM makers m
SELECT id, (SELECT coalesce(sum(qty), -1) + m.id FROM sales s WHERE s.code = m.code) FROM makers m
SELECT id, (SELECT count(*) FROM sales s WHERE s.code = m.code HAVING count(*) <> 1) FROM makers m
SELECT id, (SELECT count(*) FROM sales s WHERE s.price < m.rating OR m.rating IS NULL) FROM makers m
SELECT id, (SELECT label FROM parts p WHERE p.part = s.part) FROM sales s
SELECT id, (SELECT s.id FROM sales s WHERE s.code = m.code ORDER BY at DESC, id LIMIT 1) FROM makers m
SELECT id FROM sales s WHERE price > (SELECT avg(price) FROM sales t WHERE t.code = s.code)
SELECT id FROM makers m ORDER BY (SELECT sum(price) FROM sales s WHERE s.code = m.code), id
SELECT code, (SELECT min(name) FROM makers m WHERE m.code = s.code) FROM sales s GROUP BY code HAVING count(*) >= (SELECT min(part) FROM parts)
SELECT sum((SELECT count(*) FROM makers m WHERE m.code = s.code)) FROM sales s
SELECT id, (SELECT name FROM makers m WHERE m.code = s.code) FROM sales s WHERE code <> 'm1'
SELECT id, CASE WHEN code <> 'm1' THEN (SELECT name FROM makers m WHERE m.code = s.code) END FROM sales s
SELECT (SELECT id FROM makers) FROM nothings
error SELECT (SELECT id FROM makers)
error SELECT id, (SELECT name FROM makers m WHERE m.code = s.code) FROM sales s
error SELECT (SELECT id, code FROM makers)
error SELECT id FROM sales WHERE code IN (SELECT id FROM makers)
error SELECT id FROM sales WHERE code IN (SELECT code, id FROM makers)

-- Derived tables, WITH and UNION
SELECT * FROM (SELECT code, sum(qty) FROM sales GROUP BY code) d (c, total) JOIN makers ON c = code WHERE total > 5
SELECT * FROM (SELECT * FROM sales ORDER BY id LIMIT 4) d WHERE qty < 10
WITH t AS (SELECT code, sum(price) AS total FROM sales GROUP BY code) SELECT * FROM t WHERE total = (SELECT max(total) FROM t)
WITH a (n) AS (SELECT id FROM parts), b AS (SELECT n + 1 AS n FROM a) SELECT * FROM a FULL JOIN b USING (n)
WITH sales AS (SELECT * FROM sales WHERE paid) SELECT id FROM sales
WITH t AS (SELECT id FROM sales LIMIT 3) SELECT count(*) FROM t a JOIN t b USING (id)
SELECT id, (WITH t AS (SELECT qty FROM sales WHERE code = m.code) SELECT max(qty) FROM t) FROM makers m
SELECT code FROM sales UNION SELECT code FROM makers
SELECT code, qty FROM sales UNION ALL SELECT code, rating FROM makers
SELECT part FROM parts UNION SELECT part FROM sales UNION ALL SELECT NULL ORDER BY part DESC LIMIT 5
SELECT price FROM sales UNION SELECT rating FROM makers
(SELECT id FROM sales ORDER BY id DESC LIMIT 2) UNION ALL (SELECT id FROM makers ORDER BY id LIMIT 2) ORDER BY 1
SELECT 1 UNION SELECT '2' UNION SELECT 2.5
SELECT m.id, u.id FROM makers m JOIN (SELECT id, code FROM sales UNION ALL SELECT id, label FROM parts) u USING (code)
SELECT code FROM sales INTERSECT SELECT code FROM makers
SELECT code FROM sales EXCEPT SELECT code FROM makers
SELECT * FROM (VALUES ('m0', 1), ('m2', 2.5), (NULL, NULL)) v (code, weight) LEFT JOIN makers USING (code)
error SELECT id FROM sales UNION SELECT code FROM makers
error SELECT id FROM sales UNION SELECT id, code FROM makers
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 3) SELECT * FROM t
-- A subquery must not run for rows that never reach it, nor confuse outer values that are equal yet not the same.
SELECT n, CASE WHEN n <> 0 THEN (SELECT max(part / n) FROM parts) END FROM (VALUES (0), (2), (NULL)) v (n)
SELECT n, CASE WHEN n = 0 THEN 0 ELSE (SELECT part / n FROM parts ORDER BY part LIMIT 1) END FROM (VALUES (0), (2), (NULL)) v (n)
SELECT n FROM (VALUES (0), (2), (NULL)) v (n) WHERE n = 0 OR EXISTS (SELECT FROM parts WHERE part / n > 0)
SELECT n, n <> 0 AND 1 IN (SELECT part / n FROM parts) FROM (VALUES (0), (2), (NULL)) v (n)
SELECT n, CASE WHEN n > 1 THEN (SELECT count(*) FROM parts WHERE part < n) ELSE -(SELECT count(*) FROM parts WHERE part < n) END FROM (VALUES (1), (2), (NULL)) v (n)
SELECT (SELECT n::text UNION SELECT 'a' ORDER BY 1 LIMIT 1) FROM (VALUES (1.0), (1.00)) v (n)
SELECT CASE WHEN code IN (SELECT code FROM makers) THEN 1 END, count(*) FROM sales GROUP BY CASE WHEN code IN (SELECT code FROM makers) THEN 1 END

-- Rarer shapes
SELECT m.id, d.n FROM makers m, LATERAL (SELECT count(*) AS n FROM sales s WHERE s.code = m.code) d
SELECT m.id, d.id FROM makers m LEFT JOIN LATERAL (SELECT id FROM sales s WHERE s.code = m.code ORDER BY id DESC LIMIT 2) d ON d.id > 1
SELECT code, (SELECT max(s.qty) + count(*) FROM parts) FROM sales s GROUP BY code
SELECT id, (SELECT count(*) FROM sales s FULL JOIN parts p ON s.part = p.part AND s.code = m.code) FROM makers m
SELECT id, (SELECT sum(m.id + s.id) FROM sales s WHERE s.paid) FROM makers m
SELECT id, (SELECT m.rating::text) FROM makers m WHERE id < 4
SELECT id, (SELECT (n / 3)::text FROM parts WHERE id = 0) FROM (SELECT id, CASE WHEN id < 2 THEN 1.0 ELSE 1.000000000000000000000000 END AS n FROM parts) d
SELECT id, (SELECT DISTINCT country FROM sales s WHERE s.code = m.code AND s.part = 1) FROM makers m
SELECT id FROM sales s WHERE qty <> 0 AND EXISTS (SELECT 1 FROM parts p WHERE p.id = 10 / s.qty)
SELECT id, CASE WHEN qty <> 0 THEN (SELECT count(*) FROM parts p WHERE p.id < 10 / s.qty) END FROM sales s
SELECT id, coalesce(id, (SELECT id FROM makers)) FROM sales
SELECT id FROM sales WHERE 1 IN (SELECT 1) AND NOT NULL::int IN (SELECT id FROM nothings) AND 'm0' IN (SELECT code FROM makers)
SELECT id FROM sales WHERE (SELECT max(id) FROM parts) IN (SELECT id FROM makers WHERE id > sales.id)
SELECT id FROM sales WHERE id BETWEEN (SELECT min(part) FROM parts) AND (SELECT max(part) FROM parts)
SELECT count(*) FROM (SELECT 1 / qty AS unused FROM sales) d
SELECT (SELECT count(*) FROM makers m WHERE m.code = s.code) AS n, count(*) FROM sales s GROUP BY 1
SELECT DISTINCT (SELECT min(name) FROM makers m WHERE m.code = s.code) FROM sales s ORDER BY 1
unsupported SELECT id FROM sales ORDER BY id LIMIT (SELECT count(*) FROM parts)

-- Uncorrelated aggregates run first, and fail only if a row needs them
SELECT id, (SELECT sum(10 / qty) FROM sales) FROM nothings
SELECT id, CASE WHEN id < 0 THEN (SELECT sum(10 / qty) FROM sales) END FROM parts
error SELECT id, (SELECT sum(10 / qty) FROM sales) FROM parts
SELECT id FROM sales WHERE price > (SELECT avg(rating) FROM makers WHERE rating < (SELECT max(price) FROM sales WHERE id < 2))
SELECT s.id FROM makers m LEFT JOIN sales s USING (code) WHERE s.at > (SELECT max(at) FROM sales) - interval '11 months'
SELECT id FROM sales WHERE qty > (SELECT max(qty) FROM nothings) OR id = (SELECT count(*) FROM nothings)

-- A row against a subquery's
SELECT id FROM sales WHERE (code, part) = (SELECT code, part FROM sales ORDER BY id LIMIT 1)
SELECT id, (qty, id) < (SELECT max(qty), min(id) FROM sales t WHERE t.code = s.code) FROM sales s
error SELECT id FROM sales WHERE (id, qty) = (SELECT id, qty FROM sales)

-- A subquery fails only for the rows that reach it
SELECT id, coalesce(nullif(qty = 0, false)::int, (SELECT count(*) FROM parts p WHERE p.id < 10 / s.qty)) FROM sales s
SELECT id, coalesce(nullif(qty = 0, false)::int, (SELECT count(*) FROM parts p WHERE p.id = 10 / s.qty)) FROM sales s
SELECT id, coalesce(id, (SELECT 10 / t.qty FROM sales t WHERE t.id = s.id)) FROM sales s
SELECT id, coalesce(id, (SELECT max(10 / t.qty) FROM sales t WHERE t.id = s.id)) FROM sales s
SELECT id, coalesce(id, (SELECT 10 / qty FROM sales WHERE qty = 0 LIMIT 1)) FROM parts
SELECT id, coalesce(id, (SELECT max(id) FROM sales WHERE 10 / qty > 1)) FROM parts
SELECT id, coalesce(id, (SELECT name::int FROM makers m WHERE m.id = p.id)) FROM parts p
SELECT id, coalesce(id, (SELECT max(d.r) FROM (SELECT id, 10 / qty AS r FROM sales) d WHERE d.id = p.id)) FROM parts p
SELECT id, coalesce(id, (SELECT (SELECT t.id FROM sales t WHERE t.id > m.id) FROM makers m WHERE m.id = p.id)) FROM parts p
SELECT id, coalesce((SELECT t.id FROM sales t WHERE t.id = s.id), (SELECT 10 / t.qty FROM sales t WHERE t.id = s.id)) FROM sales s
SELECT id, CASE WHEN qty <> 0 THEN (SELECT count(*) FROM parts p WHERE p.id = 10 / s.qty) END FROM sales s
SELECT id, CASE WHEN qty <> 0 THEN 10 / qty IN (SELECT id FROM parts) END FROM sales
SELECT id, CASE WHEN qty <> 0 THEN 10 / qty > ALL (SELECT id FROM parts) END FROM sales
SELECT id, CASE WHEN qty <> 0 THEN CASE WHEN 10 / qty > 1 THEN (SELECT 10 / t.qty FROM sales t WHERE t.id = s.id) END END FROM sales s
SELECT id, CASE WHEN 10 / (abs(qty)::bigint + 1) < 10 THEN (SELECT 10 / t.qty FROM sales t WHERE t.id = s.id) END FROM sales s
SELECT id, CASE WHEN EXISTS (SELECT 1 FROM sales t WHERE t.id = s.id AND t.qty <> 0) THEN (SELECT 10 / t.qty FROM sales t WHERE t.id = s.id) END FROM sales s
SELECT id, CASE WHEN id < 0 THEN EXISTS (SELECT 1 FROM sales WHERE 10 / qty > 100) END FROM parts
SELECT id, CASE WHEN id < 0 THEN id IN (SELECT 10 / qty FROM sales) END FROM parts
SELECT id FROM parts WHERE id >= 0 OR id IN (SELECT 10 / qty FROM sales)
SELECT id FROM sales s WHERE qty = 0 OR EXISTS (SELECT 1 FROM parts p WHERE p.id = 10 / s.qty)
SELECT id, CASE WHEN id < 2 THEN id IN (SELECT 10 / qty FROM sales WHERE qty <> 0) END FROM parts
SELECT id, (SELECT max(coalesce(t.id, (SELECT max(10 / u.qty) FROM sales u WHERE u.id = t.id))) FROM sales t WHERE t.code = m.code) FROM makers m
SELECT id, (SELECT bool_or(t.id >= 0 OR t.id IN (SELECT 10 / qty FROM sales)) FROM sales t WHERE t.code = m.code) FROM makers m
error SELECT id, coalesce(nullif(id, 1), (SELECT max(10 / qty) FROM sales)) FROM parts
error SELECT id, CASE WHEN id = 1 THEN id IN (SELECT 10 / qty FROM sales) END FROM parts
error SELECT id, coalesce(nullif(qty, 0), (SELECT 10 / t.qty FROM sales t WHERE t.id = s.id)) FROM sales s

-- Without FROM, the outer row has no columns
SELECT 1 WHERE 1 IN (SELECT 1)
SELECT 1 WHERE 2 IN (SELECT 1)
SELECT 1 WHERE 2 NOT IN (SELECT 1)
SELECT 1 WHERE 2 NOT IN (SELECT NULL::int)
SELECT 1 WHERE 3 IN (SELECT qty FROM sales) AND 'm0' IN (SELECT code FROM makers)
SELECT 1 WHERE 3 > ALL (SELECT id FROM parts WHERE id < 3) AND EXISTS (SELECT 1 FROM sales)
SELECT 1 IN (SELECT 1), (1, 2) IN (SELECT 1, 2)
SELECT id FROM parts p WHERE EXISTS (SELECT 1 WHERE p.id IN (SELECT qty FROM sales))

-- One row, or one extreme, settles whether there is any
SELECT EXISTS (SELECT 1 FROM sales s JOIN makers m USING (code)), EXISTS (SELECT 1 FROM sales s JOIN nothings n USING (code)), NOT EXISTS (SELECT 1 FROM sales s JOIN makers m ON s.code = m.name)
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM sales s WHERE s.price > m.rating * 300000)
SELECT id FROM makers m WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.code = m.code AND m.rating >= s.price)
SELECT id FROM makers m WHERE NOT EXISTS (SELECT 1 FROM nothings n WHERE n.qty < m.id)
SELECT id, EXISTS (SELECT 1 FROM sales s WHERE s.country = m.country AND s.code < m.code) FROM makers m
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM sales s WHERE s.paid < m.active)
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM sales s WHERE s.at - s.at::date > m.since - m.since::date)
SELECT id FROM makers m WHERE EXISTS (SELECT 1 FROM sales s WHERE s.code = m.code AND s.qty + 1 > m.id) AND m.code = 'm0'
SELECT id, rating > ALL (SELECT price FROM sales WHERE id < 2), rating <= ANY (SELECT price FROM sales WHERE id > 3) FROM makers
SELECT min(at), max(price) FROM sales
SELECT min(qty), max(qty) FROM nothings
SELECT id FROM sales WHERE code IN (SELECT code FROM makers WHERE active) OR (qty > 0 AND part IN (SELECT part FROM parts))
SELECT id FROM sales WHERE NOT (code IN (SELECT code FROM makers) OR part IN (SELECT part FROM parts WHERE part > 1))
SELECT id FROM sales s WHERE id = 9 OR code NOT IN (SELECT code FROM makers m WHERE m.country = s.country) OR (code, country) IN (SELECT code, country FROM makers)
