-- Text goes by code point, and NULL is the greatest value unless the query says otherwise
SELECT name FROM makers ORDER BY name
SELECT name FROM makers ORDER BY name DESC LIMIT 2
SELECT name FROM makers WHERE name > '～' OR name BETWEEN 'A' AND 'a'
SELECT id FROM makers ORDER BY rating, id
SELECT id FROM makers ORDER BY rating DESC, id LIMIT 3
SELECT id FROM makers ORDER BY rating NULLS FIRST, id DESC LIMIT 4
SELECT id FROM sales ORDER BY at DESC NULLS LAST, id LIMIT 3 OFFSET 2
SELECT id FROM sales ORDER BY paid, part DESC, id
SELECT s._id FROM sales s ORDER BY s._id DESC LIMIT 2

-- What ORDER BY may name
SELECT -id AS id FROM sales ORDER BY id
SELECT -id AS id FROM sales ORDER BY sales.id
SELECT -id AS id FROM sales ORDER BY id + 0
SELECT code, id FROM sales ORDER BY 1 DESC, 2
SELECT code FROM sales GROUP BY code ORDER BY count(*) DESC, min(id)
SELECT DISTINCT upper(code) FROM sales ORDER BY upper(code)
SELECT DISTINCT ON (code) code, id FROM sales ORDER BY code, id DESC
SELECT s.id, m.name FROM sales s JOIN makers m USING (code) ORDER BY s.price DESC, s.id, m.id LIMIT 3
SELECT s.id, m.name FROM sales s LEFT JOIN makers m USING (code) ORDER BY m.rating, s.id, m.id LIMIT 5 OFFSET 1
error SELECT DISTINCT code FROM sales ORDER BY id
error SELECT id FROM sales ORDER BY 2
error SELECT id AS a, qty AS a FROM sales ORDER BY a

-- LIMIT and OFFSET
SELECT id FROM sales LIMIT 0
SELECT id FROM sales ORDER BY id LIMIT ALL OFFSET 8
SELECT id FROM sales ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM sales ORDER BY id OFFSET 100
SELECT id FROM sales ORDER BY id LIMIT 9223372036854775807 OFFSET 7
SELECT id FROM sales ORDER BY id LIMIT 1 + 1
SELECT id FROM sales ORDER BY id LIMIT ?{int 2} OFFSET ?{any 3}
SELECT id FROM sales ORDER BY id OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
SELECT count(*) FROM (SELECT * FROM sales LIMIT 4) d
error SELECT id FROM sales LIMIT -1
error SELECT id FROM sales OFFSET -1

-- Clauses after parentheses join those inside
(SELECT id FROM sales ORDER BY id LIMIT 2) OFFSET 1
(SELECT id FROM sales LIMIT 2) ORDER BY id DESC
(SELECT id FROM sales OFFSET 8) ORDER BY price, id
WITH s AS (SELECT id FROM sales) ((SELECT id FROM s ORDER BY id LIMIT 3)) OFFSET 2
SELECT id, ((SELECT u.id FROM sales u WHERE u.code = s.code ORDER BY u.id DESC OFFSET 0) LIMIT 1) FROM sales s
error (SELECT id FROM sales ORDER BY id) ORDER BY id DESC
error (SELECT id FROM sales LIMIT 2) LIMIT 1
WITH w AS (SELECT paid, id FROM sales) SELECT id FROM sales WHERE (paid, id) IN (TABLE w ORDER BY 1, 2 DESC LIMIT 1)

-- With a collation, a name is that of a column of FROM
SELECT -id AS name, code COLLATE "C", 'a'::text COLLATE "C" FROM makers ORDER BY name COLLATE "C"
error SELECT code FROM makers ORDER BY 1 COLLATE "C"

-- Ties
SELECT qty FROM sales ORDER BY qty DESC NULLS LAST FETCH FIRST ROW WITH TIES
SELECT country FROM sales ORDER BY country OFFSET 2 FETCH NEXT 2 ROWS WITH TIES
SELECT count(*) FROM sales GROUP BY country ORDER BY 1 DESC FETCH FIRST 1 ROW WITH TIES
SELECT id FROM sales ORDER BY paid OFFSET 1 FETCH FIRST 0 ROWS WITH TIES
SELECT m.id, s.id FROM makers m, LATERAL (SELECT id FROM sales WHERE code = m.code ORDER BY qty DESC FETCH FIRST ROW WITH TIES) s
SELECT country FROM sales UNION ALL SELECT country FROM makers ORDER BY 1 FETCH FIRST ROW WITH TIES
error SELECT id FROM sales FETCH FIRST ROW WITH TIES

-- Random numbers
SELECT count(DISTINCT r), bool_and(r >= 0 AND r < 1), bool_and(r = r AND r <> s) FROM (SELECT random() r, random() s FROM sales a, sales b) t
SELECT count(DISTINCT r) FROM (SELECT random() r FROM generate_series(1, 1000)) t
SELECT count(DISTINCT r) FROM (SELECT random() r FROM sales GROUP BY country) t
SELECT count(DISTINCT r) FROM (SELECT count(*), random() r FROM sales) t
SELECT count(*) FROM (SELECT id FROM sales ORDER BY random() LIMIT 3) t
SELECT count(*) BETWEEN 300 AND 700 FROM sales a, sales b, sales c WHERE random() < 0.5
SELECT count(DISTINCT random()), sum(random()) BETWEEN 0.01 AND 9.99 FROM sales
SELECT count(DISTINCT r) FROM (SELECT random() r FROM sales UNION ALL SELECT random() FROM sales) t
unsupported SELECT (SELECT random() WHERE id > 0) FROM sales
SELECT bool_and(r <= n) FROM (SELECT r, lead(r) OVER () n FROM (SELECT random() r FROM generate_series(1, 50) ORDER BY random()) s) z
SELECT bool_and(r <= n) FROM (SELECT r, lead(r) OVER () n FROM (SELECT random() q, 1 + random() r FROM sales a, sales b ORDER BY 1 + random()) s) z
SELECT bool_and(r <= n) FROM (SELECT r, lead(r) OVER () n FROM (SELECT random() r FROM sales a, sales b ORDER BY 1 + random()) s) z
SELECT bool_and(r <= n) FROM (SELECT r, lead(r) OVER () n FROM (SELECT sum(random()) r FROM sales a, sales b GROUP BY a.id ORDER BY sum(random())) s) z
SELECT count(*) FROM (SELECT DISTINCT floor(random() * 2) FROM sales a, sales b ORDER BY floor(random() * 2)) t
SELECT DISTINCT ON (floor(random() * 2)) floor(random() * 2) FROM sales a, sales b ORDER BY floor(random() * 2)
SELECT floor(random() * 2), count(*) > 1 FROM sales a, sales b GROUP BY 1 ORDER BY 1
SELECT floor(random() * 2), count(*) > 1 FROM generate_series(1, 200) GROUP BY floor(random() * 2) ORDER BY floor(random() * 2)
SELECT floor(random() * 2) k, count(*) = 200 FROM generate_series(1, 200) GROUP BY ROLLUP (k) ORDER BY 1
SELECT count(*), sum(n) FROM (SELECT count(*) n FROM sales a, sales b GROUP BY random()) t
SELECT grouping(floor(random() * 2)) FROM generate_series(1, 200) GROUP BY ROLLUP (floor(random() * 2)) ORDER BY 1
unsupported SELECT floor(random() * 2) + 1 FROM sales GROUP BY floor(random() * 2)
unsupported SELECT random() r, generate_series(1, 2) n FROM sales GROUP BY r, n
SELECT count(*) BETWEEN 300 AND 700 FROM (SELECT FROM sales a, sales b, sales c GROUP BY a.id, b.id, c.id HAVING random() < 0.5) t
SELECT count(DISTINCT r), min(n) FROM (SELECT random() r, count(*) n FROM sales) t
SELECT count(DISTINCT r) FROM (SELECT rank() OVER (PARTITION BY g ORDER BY random()) r FROM (SELECT id % 1 g FROM sales) s) t
SELECT count(DISTINCT r) FROM (SELECT sum(random()) OVER (PARTITION BY country) r FROM sales GROUP BY country) t
SELECT bool_and(k = n) FROM (SELECT k, rank() OVER (ORDER BY r) n FROM (SELECT random() r, rank() OVER (ORDER BY random()) k FROM sales) s) t
SELECT bool_and(k = n) FROM (SELECT k, rank() OVER (ORDER BY r) n FROM (SELECT rank() OVER (ORDER BY random()) k, random() r FROM generate_series(1, 200)) s) t
unsupported SELECT rank() OVER (ORDER BY random()), random(), random() FROM sales
unsupported SELECT random() * 2, rank() OVER (ORDER BY random()) FROM sales
unsupported SELECT lag(random()) OVER (ORDER BY random()) FROM sales
SELECT bool_and(k = n) FROM (SELECT k, rank() OVER (ORDER BY r) n FROM (SELECT rank() OVER w k, random() + 1 r FROM generate_series(1, 200) WINDOW w AS (ORDER BY random() + 1)) s) t
SELECT bool_and(k = n) FROM (SELECT k, count(*) OVER (PARTITION BY b) n FROM (SELECT count(*) OVER (PARTITION BY floor(random() * 9)) k, floor(random() * 9) b FROM generate_series(1, 200) ORDER BY floor(random() * 9)) s) t
SELECT grouping(floor(random() * 2)), floor(random() * 2) FROM generate_series(1, 200) GROUP BY ROLLUP (floor(random() * 2)) ORDER BY 1, 2
SELECT percentile_cont(random()) WITHIN GROUP (ORDER BY id) >= 0 FROM sales
SELECT count(DISTINCT p) FROM (SELECT percentile_cont(random()) WITHIN GROUP (ORDER BY n) p FROM generate_series(1, 2) n, generate_series(1, 20) g GROUP BY g) t
SELECT count(DISTINCT r) FROM (SELECT random() r FROM sales, (SELECT id AS other FROM sales) o) t
SELECT count(*) FROM (SELECT floor(random() * 2) IN (SELECT 0) AS b FROM sales a, sales b GROUP BY 1) t
SELECT n, random() < 1 FROM (SELECT id AS n FROM sales ORDER BY id DESC) s LIMIT 3

-- Ties are by the keys that are written
SELECT * FROM (SELECT id / 4 k, generate_series(1, 2) FROM sales ORDER BY k DESC FETCH FIRST 1 ROW WITH TIES) t ORDER BY 1, 2
SELECT * FROM (SELECT id / 4 k, unnest(ARRAY['a', 'b', 'c']) FROM sales ORDER BY k, k FETCH FIRST 2 ROWS WITH TIES) t ORDER BY 1, 2
