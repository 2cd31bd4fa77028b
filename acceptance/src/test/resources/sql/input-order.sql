-- Nothing here names the order that decides its answer. It is the order in which PostgreSQL gives the input.

-- A sorted subquery that is correlated
SELECT id, (SELECT qty FROM (SELECT qty FROM sales WHERE country = m.country ORDER BY qty DESC) q LIMIT 1) FROM makers m
SELECT id, (SELECT id FROM (SELECT id, price FROM sales WHERE id > m.id ORDER BY price DESC, id) q WHERE price > 0 OFFSET 1 LIMIT 1) FROM makers m
SELECT id, (SELECT string_agg(id::text, ' ') FROM (SELECT id FROM sales WHERE country = m.country ORDER BY price, id DESC) q) FROM makers m
SELECT id, (SELECT array_agg(id) FROM (SELECT id FROM sales WHERE id <> m.id ORDER BY ARRAY[part, -id]) q) FROM makers m
SELECT id, ARRAY(SELECT id + 1 FROM (SELECT id FROM sales WHERE id >= m.id ORDER BY id DESC) q) FROM makers m
SELECT id, ARRAY(SELECT id FROM sales WHERE id >= m.id ORDER BY ARRAY[part, -id]) FROM makers m
SELECT m.id, q.* FROM makers m, LATERAL (SELECT id, row_number() OVER (), lag(id) OVER (), last_value(id) OVER (), sum(id) OVER (ROWS 1 PRECEDING), rank() OVER (), sum(id) OVER () FROM (SELECT id FROM sales WHERE country = m.country ORDER BY id DESC) s) q
SELECT id, ARRAY(SELECT id + count(*) OVER () FROM (SELECT id FROM sales WHERE id > m.id ORDER BY price, id) q) FROM makers m

-- A sorted subquery under a correlated condition
WITH s AS (SELECT * FROM sales ORDER BY id DESC) SELECT id, (SELECT id FROM s WHERE country = m.country LIMIT 1), ARRAY(SELECT id FROM s WHERE id > m.id) FROM makers m
SELECT id, (SELECT id FROM (SELECT * FROM (SELECT * FROM sales ORDER BY id DESC) a LIMIT 8) b WHERE country = m.country LIMIT 1) FROM makers m

-- Functions, VALUES, UNION ALL and recursion
SELECT id, (SELECT w FROM unnest(string_to_array(reverse(about), ' ')) w LIMIT 1) FROM makers
SELECT id, (SELECT unnest(ARRAY[9, id, 3]) LIMIT 1), (SELECT g FROM generate_series(20, id, -3) g OFFSET 1 LIMIT 1) FROM makers
SELECT id, (SELECT w FROM makers k, unnest(string_to_array(reverse(k.about), ' ')) w WHERE k.id = m.id LIMIT 1) FROM makers m
SELECT id, (SELECT band FROM (VALUES (4, 'top'), (2, 'middle'), (-9, 'low')) v (least, band) WHERE rating >= v.least LIMIT 1) FROM makers
SELECT id, (SELECT v FROM (VALUES (code), (country), ('-')) t (v) WHERE v IS NOT NULL LIMIT 1) FROM makers
SELECT id, (SELECT label::text FROM parts WHERE part = m.id UNION ALL SELECT 'absent' LIMIT 1) FROM makers m
SELECT id, ARRAY((SELECT id FROM parts WHERE id < m.id ORDER BY id DESC) UNION ALL (SELECT id FROM sales WHERE id > m.id ORDER BY price, id)) FROM makers m
SELECT id, (WITH RECURSIVE down (n) AS (SELECT m.id + 9 UNION ALL SELECT n - 1 FROM down WHERE n > 0) SELECT n FROM down WHERE n % 4 = 0 LIMIT 1) FROM makers m
SELECT id, ARRAY(WITH RECURSIVE down (n) AS (SELECT m.id UNION SELECT n - 1 FROM down WHERE n > 0) SELECT n FROM down) FROM makers m
SELECT id, q.* FROM makers m, LATERAL (WITH RECURSIVE down (n) AS (SELECT 9 UNION ALL SELECT n - 1 FROM down WHERE n > m.id) SELECT n, row_number() OVER () FROM down) q

-- Through the joins that subqueries become, and through LATERAL
SELECT g FROM generate_series(12, 0, -1) g WHERE EXISTS (SELECT FROM sales WHERE id + 0 <= g AND id + 1 > g) LIMIT 2
SELECT array_agg(n) FROM (SELECT (SELECT max(id) FROM sales s WHERE s.country = q.country) AS n FROM (SELECT * FROM makers ORDER BY id DESC) q) r
SELECT m.id, array_agg(q.id) FROM makers m, LATERAL (SELECT id FROM sales WHERE country = m.country ORDER BY id DESC) q GROUP BY 1
SELECT m.id, array_agg(g) FROM makers m LEFT JOIN generate_series(m.id, 1, -1) g ON true GROUP BY 1
SELECT id, (SELECT array_agg(id + m.id) FROM (SELECT id FROM parts ORDER BY id DESC) q) FROM makers m
SELECT array_agg((SELECT max(id) FROM sales WHERE qty = g)) FROM unnest(ARRAY[10, 2, 3, 7]) g
SELECT id, q.* FROM makers m, LATERAL (SELECT lag(id + m.id) OVER () FROM (SELECT id FROM sales ORDER BY id DESC) s) q

-- DISTINCT ON and partitions
SELECT DISTINCT ON (country) country, id FROM (SELECT * FROM sales ORDER BY country, id DESC) q
SELECT DISTINCT ON (country) country, id FROM (SELECT * FROM sales ORDER BY country DESC, price, id) q ORDER BY country DESC
SELECT id, row_number() OVER (PARTITION BY country), first_value(id) OVER (PARTITION BY country) FROM (SELECT * FROM sales ORDER BY country, id DESC) q
SELECT country, array_agg(id) FROM (SELECT * FROM sales ORDER BY country, id DESC) q GROUP BY 1

-- A function gives its rows after DISTINCT ON, unless it is a key
SELECT * FROM (SELECT DISTINCT ON (country) country, unnest(string_to_array(about, ' ')) FROM makers ORDER BY country, id) q
SELECT DISTINCT ON (country) country, generate_series(id, 0, -1), (SELECT count(*) FROM sales WHERE code = m.code) FROM makers m ORDER BY country, id DESC LIMIT 9
SELECT * FROM (SELECT DISTINCT ON (country) country, generate_series(1, count(*)) FROM sales GROUP BY country, code ORDER BY country, count(*) DESC) q
SELECT DISTINCT ON (country) country, generate_series(1, id) FROM makers ORDER BY country, id
SELECT DISTINCT ON (country) country, generate_series(0, id) AS g FROM makers ORDER BY country, g DESC
SELECT DISTINCT ON (id) id, generate_series(id, 0, -1) FROM makers WHERE id = 3

-- Beside an aggregate with DISTINCT, for which the rows are grouped by its arguments first
SELECT array_agg(x), count(DISTINCT x) FROM unnest(ARRAY[3, 1, 3, 2, 1]) x
SELECT array_agg(x), array_agg(DISTINCT x) FROM (VALUES (2), (NULL), (2)) v (x)
SELECT string_agg(id::text, ' '), count(DISTINCT id % 2), sum(DISTINCT id % 3) FROM (SELECT * FROM sales ORDER BY id DESC) q
SELECT id, array_agg(x), count(DISTINCT x) FROM makers, unnest(ARRAY[id, -1, id, -2, -1]) x WHERE id = 3 GROUP BY id

-- Beside a subquery whose condition reads only the outer row
SELECT array_agg(x) FROM unnest(ARRAY[1, 2, 3, 4]) x WHERE coalesce((SELECT 5 WHERE x % 2 = 0), 1) > 0
SELECT array_agg(x) FROM unnest(ARRAY[1, 2, 3, 4]) x WHERE EXISTS (SELECT 1 FROM makers WHERE x % 2 = 0) OR x > 0
SELECT * FROM (SELECT id, (SELECT max(id) FROM makers WHERE q.id % 2 = 0) FROM (SELECT * FROM sales ORDER BY id DESC) q LIMIT 3) top
