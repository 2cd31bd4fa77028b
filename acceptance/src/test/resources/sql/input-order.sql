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

-- A LIMIT over a recursion, whose rounds may have no end
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, y FROM t LEFT JOIN LATERAL (SELECT (SELECT label FROM parts WHERE id = a % 5) y WHERE a % 3 = 1) l ON true LIMIT 3
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, (SELECT max(qty) FROM sales WHERE id = a) FROM t LIMIT 4
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, (SELECT max(qty) FROM sales WHERE id = a) FROM t OFFSET 9
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a FROM t WHERE a % 4 = 0 OR EXISTS (SELECT FROM sales WHERE id = a) LIMIT 3
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, id FROM t, LATERAL (SELECT id FROM sales WHERE id < a - 8 ORDER BY id DESC) s LIMIT 6
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, id FROM t LEFT JOIN LATERAL (SELECT id FROM sales WHERE id > a ORDER BY price, id) s ON id <> 7 LIMIT 17
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, g FROM t LEFT JOIN generate_series(a, 9) g ON true LIMIT 8
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1), u AS (SELECT a, (SELECT label FROM parts WHERE id = a) FROM t) SELECT array_agg(a) FROM (SELECT * FROM u LIMIT 9) q
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, (SELECT count(*) FROM t o WHERE o.a = t.a + 5) FROM t LIMIT 3
WITH RECURSIVE t (a) AS (SELECT 12 UNION SELECT a - 1 FROM t WHERE a > 1) SELECT a, (SELECT label FROM parts WHERE id = a) FROM t UNION ALL SELECT 0, 'last' LIMIT 10
WITH RECURSIVE t (a) AS (SELECT 0 UNION ALL SELECT a + 1 FROM t) SELECT a FROM t WHERE NOT EXISTS (SELECT FROM sales WHERE id = a) LIMIT 1
WITH RECURSIVE t (a) AS (SELECT 0 UNION ALL SELECT a + 1 FROM t) SELECT a FROM t WHERE a NOT IN (SELECT id FROM makers) LIMIT 3
WITH RECURSIVE t (a) AS (SELECT 0 UNION ALL SELECT a + 1 FROM t) SELECT a, (SELECT count(*) FROM sales WHERE qty > a) FROM t LIMIT 12

-- What stems from one row stays together, also where the rows have no order, or tie
SELECT array_agg(e), count(DISTINCT e) FROM makers, unnest(ARRAY[3 + 0 * id, 1, 2]) e
SELECT array_agg((SELECT label FROM parts p WHERE p.id = e)) FROM makers m, unnest(ARRAY[3 + 0 * m.id, 9, 2]) e
SELECT array_agg(p.id) FROM makers m, LATERAL (SELECT id FROM parts WHERE id < m.id + 9 ORDER BY id DESC) p
SELECT array_agg(e), count(DISTINCT e) FROM (SELECT country FROM makers ORDER BY country) m, unnest(ARRAY[country, '-']) e
SELECT array_agg(e), count(DISTINCT e) FROM (SELECT country FROM makers ORDER BY country LIMIT 4) m, unnest(ARRAY[country, '-']) e
SELECT array_agg(e), count(DISTINCT e) FROM (SELECT count(*) AS n FROM makers GROUP BY country) m, unnest(ARRAY[0 * n, 7]) e
SELECT id, ARRAY(SELECT e FROM sales s, unnest(ARRAY[1 + 0 * s.id, 2]) e WHERE s.country = m.country LIMIT 3) FROM makers m
SELECT array_agg(e), count(DISTINCT e) FROM makers a FULL JOIN makers b ON a.id = b.id + 1, unnest(ARRAY[3, 1, 0 * coalesce(a.id, 0)]) e
WITH w AS (SELECT id FROM makers LIMIT 3) SELECT array_agg(e), count(DISTINCT e), (SELECT count(*) FROM w), (SELECT bool_and(CASE WHEN (SELECT n < 9) THEN (SELECT max(n * m) FROM (VALUES (2), (3)) b (m)) > 0 END) FROM (VALUES (1), (2000000000)) a (n)) FROM w, unnest(ARRAY[3, 1, 0 * id]) e

-- Recursions without an end.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LEFT JOIN generate_series(1, 10) m (id) ON m.id = n WHERE coalesce(m.id, -n) = -701 LIMIT 1
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*), sum(n), count(DISTINCT n) FROM (SELECT n FROM r LEFT JOIN generate_series(1, 10) m (id) ON m.id = n WHERE coalesce(m.id, -n) > -301 LIMIT 300) s
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LEFT JOIN generate_series(1, 15) m (id) ON m.id = n WHERE m.id IS NULL LIMIT 1
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT (SELECT n FROM r LEFT JOIN generate_series(1, 15) m (id) ON m.id = n WHERE m.id IS NULL LIMIT 1)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT EXISTS (SELECT n FROM r WHERE NOT EXISTS (SELECT FROM generate_series(1, 99) id WHERE id = n))
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, lag(n) OVER (), first_value(n) OVER () FROM r LIMIT 3
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, lead(n, 2) OVER (), sum(n) OVER (ROWS BETWEEN 2 PRECEDING AND 3 FOLLOWING) FROM r OFFSET 1020 LIMIT 6
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n IN (SELECT n * 2 FROM r LIMIT 5) LIMIT 3
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) (TABLE r LIMIT 2) UNION ALL (TABLE r LIMIT 3)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT id, (SELECT n FROM r WHERE n > id LIMIT 1), ARRAY(SELECT n FROM r WHERE n > id LIMIT 2) FROM makers WHERE EXISTS (SELECT FROM r WHERE n > id)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT id, n FROM makers, LATERAL (SELECT n FROM r WHERE n > id LIMIT 2) l
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT id, (SELECT n FROM r WHERE n > m.id AND n NOT IN (SELECT generate_series(1, 4)) LIMIT 1) FROM makers m
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT id, (SELECT n FROM r WHERE NOT EXISTS (SELECT FROM makers WHERE id = n + m.id) LIMIT 1) FROM makers m
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT id, (SELECT lead(n) OVER () FROM r WHERE n > id LIMIT 1) FROM makers
