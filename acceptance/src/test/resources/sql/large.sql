SELECT count(*), sum(e.amount), sum(o.num), count(DISTINCT o.id) FROM events e JOIN owners o USING (code)
SELECT o.band, count(*), sum(e.amount), max(e.code) FROM events e JOIN owners o USING (num) GROUP BY o.band
SELECT e.id, o.id FROM events e FULL JOIN owners o USING (code) ORDER BY e.amount DESC, o.code, e.id
SELECT e.id, o.band FROM events e JOIN owners o USING (code) ORDER BY e.amount DESC NULLS LAST, e.id LIMIT 50
SELECT e.id, o.band FROM events e LEFT JOIN owners o USING (code) ORDER BY e.amount, o.band, e.id LIMIT 5000 OFFSET 5000
SELECT count(*), count(o.id), count(e.id) FROM events e RIGHT JOIN owners o ON e.code = o.code AND e.amount > o.band
SELECT count(*), sum(e.id) FROM events e JOIN owners o ON e.code = o.code AND e.num % 3 = o.id % 3
SELECT count(*), sum(o.band) FROM events e JOIN owners o ON e._id = o._id
SELECT count(*), sum(c.amount) FROM events a JOIN owners b USING (code) JOIN events c ON c.num = b.num
SELECT count(*), sum(id) FROM events e WHERE NOT EXISTS (SELECT 1 FROM owners o WHERE o.code = e.code)
SELECT count(*), sum(id) FROM events WHERE code NOT IN (SELECT code FROM owners)
SELECT count(*), sum(id) FROM owners WHERE code IN (SELECT code FROM events)
SELECT count(*), sum(n), max(n) FROM (SELECT code, count(*) AS n FROM events GROUP BY code) d JOIN owners USING (code)
SELECT count(*), min(code), max(code) FROM (SELECT code FROM events UNION SELECT code FROM owners) d
SELECT count(*) FROM events a JOIN (SELECT code FROM events WHERE id < 500) b USING (code)
SELECT count(*), sum(e.id), sum(o.id) FROM owners o JOIN events e ON e.num BETWEEN o.num AND o.num + 3 WHERE o.band = 7 AND o.id < 3000
SELECT count(*), count(e.id), sum(e.id) FROM owners o LEFT JOIN events e ON e.amount > o.id AND e.amount < o.id + 0.3 WHERE o.id < 260 AND o.band < 4
SELECT count(*), count(e.id), sum(e.id) FROM owners o LEFT JOIN events e ON e.code = o.code OR e.num = o.num WHERE o.id < 30
SELECT e.id FROM events e WHERE e.id < 9000 AND NOT EXISTS (SELECT 1 FROM events f WHERE f.code = e.code AND f.num < e.num AND f.num >= e.num - 20)
SELECT id, code FROM events ORDER BY code DESC, id LIMIT 20 OFFSET 30000
SELECT id, amount * 2 FROM events WHERE id % 5 <> 0 ORDER BY amount NULLS FIRST, id OFFSET 63900
SELECT count(*), sum(n), sum(a) FROM (SELECT num * 1000003, code, count(*) AS n, avg(amount) AS a FROM events GROUP BY 1, 2) d
SELECT count(DISTINCT code), count(DISTINCT amount), sum(DISTINCT num) FILTER (WHERE amount > 3), count(*) FROM events
WITH t AS (SELECT code, count(*) AS n FROM events GROUP BY 1) SELECT code FROM t WHERE n = (SELECT max(n) FROM t)
SELECT o.id, (SELECT count(*) FROM events e WHERE e.amount < o.band / 4.0::float8), (SELECT sum(e.id) FROM events e WHERE o.num <= e.num) FROM owners o WHERE o.id < 42
SELECT o.id, (SELECT min(e.code) FROM events e WHERE e.amount >= -o.band AND e.id < 9000), (SELECT max(e.id) FROM events e WHERE e.id < o.num) FROM owners o WHERE o.id < 42
SELECT o.id, (SELECT e.id FROM events e WHERE e.amount <= o.band ORDER BY e.amount DESC, e.id LIMIT 1) FROM owners o WHERE o.id < 42
SELECT o.id, n.* FROM owners o LEFT JOIN LATERAL (SELECT e.id FROM events e WHERE e.num > o.num ORDER BY e.code NULLS FIRST, e.id LIMIT 2 OFFSET 1) n ON true WHERE o.id < 20
SELECT o.band, count(*), count(e.id), avg(e.amount) FROM owners o LEFT JOIN events e ON e.id % 2 = o.id % 2 AND e.id < o.band WHERE o.id < 100 GROUP BY 1
SELECT DISTINCT ON (amount) amount, id FROM events ORDER BY amount, code DESC, id
SELECT band, id FROM (SELECT band, id, rank() OVER (PARTITION BY band ORDER BY nullif(id / 9000, 7) DESC NULLS LAST) AS r FROM owners) d WHERE r = 1
SELECT e.id % 3 = 0, e.code LIKE 'o1%', count(*) FILTER (WHERE e.code > 'o5' OR e.code IS NULL), sum(e.amount * 2 - 1) FROM events e GROUP BY 1, 2
SELECT date_trunc('week', t), extract(dow FROM t), t::date, count(*), sum(extract(hour FROM t)), min(date_trunc('hour', t)), sum(extract(second FROM t)) FROM (SELECT timestamp '1969-12-20' + nullif(id, 5) * interval '31.5 seconds' AS t FROM events) d GROUP BY 1, 2, 3
-- None of these may try every pair of rows.
SELECT count(*) FROM events JOIN generate_series(1, 90000) g ON g = id
SELECT count(*) FROM events JOIN unnest(string_to_array(repeat('x,', 90000) || 'o7', ',')) u (code) USING (code)
SELECT count(*) FROM events JOIN unnest(?{texts o7,o8} || string_to_array(repeat('x,', 90000), ',')::varchar[], ?{ints 1,2}) u (code, tier) USING (code)
SELECT count(*) FROM events e JOIN owners o ON e.id = CASE WHEN o.id IN (SELECT band FROM owners) THEN -1 ELSE o.id END
SELECT count(*) FROM events e, owners o WHERE e.id + (EXISTS (SELECT FROM owners WHERE num = e.id))::int = o.id
SELECT count(o.id) FROM events e LEFT JOIN owners o ON o.id = e.id + (e.id IN (SELECT num FROM owners))::int
SELECT count(*) FROM events e FULL JOIN owners o ON o.id = (SELECT id FROM owners WHERE id = 1) + e.id
SELECT count(*) FROM events e JOIN owners o ON e.id % 2 = o.id % 2 AND e.id = CASE WHEN o.id IN (SELECT band FROM owners) THEN -1 ELSE o.id END
SELECT count(*) FROM owners p JOIN owners o USING (code) JOIN events e ON e.id = CASE WHEN o.id IN (SELECT band FROM owners) THEN -1 ELSE p.id END
SELECT count(*) FROM events e, owners o, unnest(ARRAY[e.id, e.id + 1]) x WHERE o.id = x
WITH p AS (SELECT array_agg(id) AS ids FROM owners) SELECT count(*) FROM events e, p, unnest(p.ids) x WHERE e.id = x

-- Rows that the query leaves out make no sum overflow
SELECT sum(reading) FILTER (WHERE state = 'a'), sum(reading) FILTER (WHERE state = 'b'), sum(reading) FILTER (WHERE state = 'c'), sum(reading) FILTER (WHERE state = 'd') FROM readings
SELECT sum(CASE WHEN state = 'a' THEN reading ELSE 0 END), sum(CASE WHEN state = 'b' THEN reading ELSE 0 END), sum(CASE WHEN state = 'c' THEN reading ELSE 0 END), sum(CASE WHEN state = 'd' THEN reading ELSE 0 END) FROM readings
error SELECT sum(reading) FILTER (WHERE state IN ('a', 'unknown')), sum(reading) FILTER (WHERE state IN ('b', 'unknown')), sum(reading) FILTER (WHERE state IN ('c', 'unknown')), sum(reading) FILTER (WHERE state IN ('d', 'unknown')) FROM readings
SELECT t.band, sum(r.reading), avg(r.reading) FROM readings r JOIN (SELECT 'o' || id % 50 AS code, id % 2 AS band FROM owners WHERE id < 500) t ON lower(r.code) = t.code GROUP BY 1
SELECT t.band, sum(r.reading) FROM (SELECT 'o' || id % 50 AS code, id % 2 AS band FROM owners WHERE id < 500) t LEFT JOIN readings r ON lower(r.code) = t.code GROUP BY 1
error SELECT t.band, sum(r.reading) FROM readings r JOIN (SELECT 'nobody' AS code, id % 2 AS band FROM owners WHERE id < 500) t ON lower(r.code) = t.code GROUP BY 1
