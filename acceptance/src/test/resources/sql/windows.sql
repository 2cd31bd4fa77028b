-- Ranks
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, ntile(3) OVER (w2 ORDER BY id) FROM sales WINDOW w2 AS (PARTITION BY paid), w AS (w2 ORDER BY qty NULLS FIRST)
SELECT row_number() OVER (), count(*) OVER () FROM sales
SELECT * FROM (SELECT country, id, row_number() OVER (PARTITION BY country ORDER BY price DESC, id) AS n FROM sales) t WHERE n <= 2
SELECT * FROM (SELECT country, id, rank() OVER (PARTITION BY country ORDER BY qty DESC) AS r, dense_rank() OVER (PARTITION BY country ORDER BY qty DESC) AS d FROM sales) t WHERE d < ?{int 3} AND country <> 'US' AND id > 0
SELECT * FROM (SELECT id, rank() OVER (ORDER BY qty DESC NULLS LAST) AS r, count(*) OVER (ORDER BY qty DESC NULLS LAST) FROM sales) t WHERE r = 1
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY at, id) AS n FROM sales) t WHERE n = 3
SELECT id FROM (SELECT id, row_number() OVER (ORDER BY at, id) AS n FROM sales) t WHERE n <= NULL
SELECT m.id, t.n FROM makers m JOIN (SELECT code, country, row_number() OVER (PARTITION BY country ORDER BY id) AS n FROM sales) t USING (code) WHERE m.id = 1

-- Other rows' values
SELECT id, lag(qty) OVER w, lead(code, 2, 'none') OVER w, lag(qty, id % 3 - 1, 0.5) OVER w, lag(id, NULL) OVER w, first_value(at) OVER w, last_value(at) OVER w, nth_value(qty, 2) OVER w FROM sales WINDOW w AS (PARTITION BY id % 2 ORDER BY id)

-- Frames
SELECT id, sum(qty) OVER (ORDER BY country), avg(qty) OVER (PARTITION BY country), max(code) OVER (ORDER BY id ROWS 2 PRECEDING), count(*) FILTER (WHERE paid) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM sales
SELECT id, array_agg(id) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING), string_agg(code, '+') OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW), stddev(price) OVER (ORDER BY id) FROM sales
SELECT id, sum(id) OVER (ORDER BY country GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE GROUP), sum(id) OVER (ORDER BY country RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE TIES) FROM sales
SELECT id, sum(id) OVER (ORDER BY qty RANGE BETWEEN 3 PRECEDING AND 4 FOLLOWING), sum(id) OVER (ORDER BY part DESC RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING), sum(id) OVER (ORDER BY price NULLS FIRST RANGE BETWEEN 0.5 FOLLOWING AND 100 FOLLOWING) FROM sales
SELECT id, count(*) OVER (ORDER BY at RANGE BETWEEN '1 month' PRECEDING AND CURRENT ROW), min(id) OVER (ORDER BY at::date DESC RANGE interval '1 day' PRECEDING) FROM sales
SELECT sum(a), sum(b), sum(c), max(d) FROM (SELECT sum(i) OVER (ORDER BY i) a, min(i * 7919 % 1000) OVER (PARTITION BY i % 2 ORDER BY i ROWS BETWEEN 700 PRECEDING AND 33 FOLLOWING EXCLUDE CURRENT ROW) b, cardinality(array_agg(i) OVER (PARTITION BY i / 5000 ORDER BY i ROWS 50 PRECEDING)) c, lag(i) OVER (PARTITION BY i / 4096 ORDER BY i) d FROM generate_series(1, 20000) i) t
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775806 PRECEDING) FROM sales

-- Beside other clauses
SELECT country, sum(qty), sum(sum(qty)) OVER (), rank() OVER (ORDER BY count(*) DESC) FROM sales GROUP BY country HAVING count(*) > 1
SELECT DISTINCT country, count(*) OVER (PARTITION BY country) FROM sales
SELECT id FROM sales ORDER BY rank() OVER (ORDER BY price DESC), id LIMIT 4
SELECT id, (SELECT max(n) FROM (SELECT sum(s.id) OVER (ORDER BY s.id) n FROM sales s WHERE s.code = m.code) t), sum((SELECT count(*) FROM sales WHERE code = m.code)) OVER (ORDER BY id) FROM makers m
SELECT id, sum(100 / qty) FILTER (WHERE qty <> 0) OVER () FROM sales
SELECT rank() OVER (ORDER BY id), sum(qty) OVER () FROM nothings
error SELECT id FROM sales WHERE rank() OVER () = 1
error SELECT count(*) FROM sales GROUP BY rank() OVER ()
error SELECT code FROM sales GROUP BY code HAVING rank() OVER () = 1
error SELECT sum(rank() OVER ()) FROM sales
error SELECT sum(rank() OVER ()) OVER () FROM sales
error SELECT sum(qty) OVER () FROM sales GROUP BY code
error SELECT rank() FROM sales
error SELECT lower(code) OVER () FROM sales
error SELECT rank() OVER w FROM sales
error SELECT count(DISTINCT qty) OVER () FROM sales
error SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM sales
error SELECT sum(id) OVER (ROWS NULL PRECEDING) FROM sales
error SELECT sum(id) OVER (ROWS id PRECEDING) FROM sales
error SELECT sum(id) OVER (ROWS 1 FOLLOWING) FROM sales
error SELECT sum(id) OVER (RANGE 1 PRECEDING) FROM sales
error SELECT sum(id) OVER (GROUPS 1 PRECEDING) FROM sales
error SELECT sum(id) OVER (ORDER BY code RANGE 1 PRECEDING) FROM sales
error SELECT ntile(0) OVER () FROM sales
error SELECT nth_value(id, 0) OVER () FROM sales
SELECT i, ntile(CASE WHEN i % 7 > i % 3 THEN 1 + i % 5 END) OVER (PARTITION BY i / 7 ORDER BY i), ntile(NULL::int) OVER (), ntile(CASE WHEN i > 9000 THEN 9004 - i END) OVER (ORDER BY i) FROM generate_series(0, 14000) i
error SELECT ntile(nullif(1 - i, 1)) OVER (ORDER BY i) FROM generate_series(0, 3) i
unsupported SELECT sum(g) OVER (ORDER BY g ROWS (SELECT 1) PRECEDING) FROM generate_series(1, 3) g
unsupported SELECT (SELECT sum(g) OVER (ORDER BY g ROWS m.id PRECEDING) FROM generate_series(1, 3) g LIMIT 1) FROM makers m

-- A frame's edge never goes back, though a month before a later time may be earlier
SELECT n, sum(n) OVER w, min(n) OVER w, first_value(n) OVER w, last_value(n) OVER w FROM (VALUES (timestamp '2024-02-29 00:30', 1), ('2024-02-29 12:00', 2), ('2024-02-29 23:30', 4), ('2024-03-30 23:00', 8), ('2024-03-31 01:00', 16), ('2024-03-31 13:00', 32), ('2024-01-30 23:00', 64), ('2024-01-31 01:00', 128), (NULL, 256)) v (t, n) WINDOW w AS (ORDER BY t ASC RANGE BETWEEN '1 month' PRECEDING AND CURRENT ROW)
SELECT n, sum(n) OVER w, min(n) OVER w, first_value(n) OVER w, last_value(n) OVER w FROM (VALUES (timestamp '2024-02-29 00:30', 1), ('2024-02-29 12:00', 2), ('2024-02-29 23:30', 4), ('2024-03-30 23:00', 8), ('2024-03-31 01:00', 16), ('2024-03-31 13:00', 32), ('2024-01-30 23:00', 64), ('2024-01-31 01:00', 128), (NULL, 256)) v (t, n) WINDOW w AS (ORDER BY t ASC RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING)
SELECT n, sum(n) OVER w, min(n) OVER w, first_value(n) OVER w, last_value(n) OVER w FROM (VALUES (timestamp '2024-02-29 00:30', 1), ('2024-02-29 12:00', 2), ('2024-02-29 23:30', 4), ('2024-03-30 23:00', 8), ('2024-03-31 01:00', 16), ('2024-03-31 13:00', 32), ('2024-01-30 23:00', 64), ('2024-01-31 01:00', 128), (NULL, 256)) v (t, n) WINDOW w AS (ORDER BY t ASC RANGE BETWEEN '2 months' PRECEDING AND '1 month' PRECEDING)
SELECT n, sum(n) OVER w, min(n) OVER w, first_value(n) OVER w, last_value(n) OVER w FROM (VALUES (timestamp '2024-02-29 00:30', 1), ('2024-02-29 12:00', 2), ('2024-02-29 23:30', 4), ('2024-03-30 23:00', 8), ('2024-03-31 01:00', 16), ('2024-03-31 13:00', 32), ('2024-01-30 23:00', 64), ('2024-01-31 01:00', 128), (NULL, 256)) v (t, n) WINDOW w AS (ORDER BY t DESC RANGE BETWEEN '1 month' PRECEDING AND CURRENT ROW)
SELECT n, sum(n) OVER w, min(n) OVER w, first_value(n) OVER w, last_value(n) OVER w FROM (VALUES (timestamp '2024-02-29 00:30', 1), ('2024-02-29 12:00', 2), ('2024-02-29 23:30', 4), ('2024-03-30 23:00', 8), ('2024-03-31 01:00', 16), ('2024-03-31 13:00', 32), ('2024-01-30 23:00', 64), ('2024-01-31 01:00', 128), (NULL, 256)) v (t, n) WINDOW w AS (ORDER BY t DESC RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING)
SELECT n, sum(n) OVER w, min(n) OVER w, first_value(n) OVER w, last_value(n) OVER w FROM (VALUES (timestamp '2024-02-29 00:30', 1), ('2024-02-29 12:00', 2), ('2024-02-29 23:30', 4), ('2024-03-30 23:00', 8), ('2024-03-31 01:00', 16), ('2024-03-31 13:00', 32), ('2024-01-30 23:00', 64), ('2024-01-31 01:00', 128), (NULL, 256)) v (t, n) WINDOW w AS (ORDER BY t DESC RANGE BETWEEN '2 months' PRECEDING AND '1 month' PRECEDING)
