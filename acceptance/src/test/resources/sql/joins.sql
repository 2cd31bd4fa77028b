-- Every kind, by ON, USING and WHERE
SELECT * FROM sales s JOIN makers m ON s.code = m.code
SELECT * FROM sales s LEFT JOIN makers m ON s.code = m.code
SELECT * FROM sales s RIGHT OUTER JOIN makers m ON s.code = m.code
SELECT * FROM sales s FULL JOIN makers m ON s.code = m.code
SELECT * FROM sales CROSS JOIN parts
SELECT s.id, m.id FROM sales s, makers m WHERE m.code = s.code AND m.country = 'DE'
SELECT * FROM sales JOIN makers USING (code)
SELECT * FROM sales LEFT JOIN makers USING (country, code)
SELECT * FROM sales RIGHT JOIN makers USING (code)
SELECT code, s.code, m.code FROM sales s FULL JOIN makers m USING (code)
SELECT * FROM sales FULL JOIN parts USING (part) FULL JOIN makers USING (code)
SELECT * FROM parts JOIN sales USING (part) WHERE part > 1
SELECT code, count(*) FROM sales FULL JOIN makers USING (code) GROUP BY code
SELECT * FROM sales NATURAL JOIN makers
SELECT a.label, b.label, c.label FROM parts a LEFT JOIN parts b ON a.parent = b.part LEFT JOIN parts c ON b.parent = c.part
SELECT a.id, b.id FROM sales a JOIN sales b ON a.code = b.code AND a.id < b.id

-- Keys of every type, and of two types
SELECT s.id, m.id FROM sales s JOIN makers m ON s.price = m.rating
SELECT s.id, m.id FROM sales s JOIN makers m ON s.paid = m.active
SELECT s.id, m.id FROM sales s JOIN makers m ON s.at = m.since
SELECT s.id, m.id FROM sales s JOIN makers m ON s.at::date = m.since
SELECT s.id, p.id FROM sales s JOIN parts p ON s.part = p.part
SELECT s.id, m.id FROM sales s JOIN makers m ON s.qty = m.rating
SELECT s.id, m.id FROM sales s JOIN makers m ON s.qty * 1.00 = m.id * 1.0
SELECT s.id, m.id FROM sales s JOIN makers m ON s.qty::text = m._id
SELECT s._id, m._id FROM sales s FULL JOIN makers m ON s._id = m._id
SELECT a.id, b.id FROM makers a JOIN makers b ON a.about = b.about
SELECT s.id, m.id FROM sales s JOIN makers m ON lower(s.code) = m.code
SELECT s.id, m.id FROM sales s JOIN makers m ON s.code = m.code AND s.country = m.country
SELECT s.id, m.id FROM sales s JOIN makers m ON (s.code, s.country) = (m.code, m.country)
SELECT s.id, m.id FROM sales s JOIN makers m ON s.code IS NOT DISTINCT FROM m.code
SELECT s.id, m.id FROM sales s JOIN makers m ON s.id * interval '1 mon' = m.id * interval '30 days'

-- Further conditions, and where they stand
SELECT s.id, m.id FROM sales s JOIN makers m ON s.price < m.rating
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code OR s.country = m.country
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.at BETWEEN m.since AND m.since + interval '1 day'
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code AND s.paid
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code AND m.active
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code WHERE m.active
SELECT s.id FROM sales s LEFT JOIN makers m ON s.code = m.code WHERE m.id IS NULL
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code WHERE coalesce(m.rating, 9) > 4
SELECT s.id, m.id FROM sales s FULL JOIN makers m ON s.code = m.code AND s.qty > 3 AND m.active
SELECT s.id, m.id FROM sales s FULL JOIN makers m ON false
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON NULL
SELECT s.id, m.id FROM sales s JOIN makers m ON m.name LIKE s.country || '%' OR match(m.about, 'wire')
SELECT s.id, d.one FROM sales s LEFT JOIN (SELECT code, 1 AS one FROM makers) d ON s.code = d.code
SELECT s.id, m.id, p.id FROM sales s LEFT JOIN (makers m JOIN parts p ON m.id = p.id) ON s.code = m.code
SELECT s.id, m.id, p.id FROM makers m, parts p, sales s WHERE s.code = m.code AND s.part = p.part AND p.label <> 'wire'
SELECT s.id, m.id FROM sales s, makers m WHERE (s.code = m.code AND s.paid) OR (s.code = m.code AND m.rating > 4)
SELECT s.id, 100 / s.qty FROM sales s JOIN parts p ON s.part = p.part
SELECT * FROM makers m LEFT JOIN nothings n USING (code)
SELECT * FROM nothings n FULL JOIN makers m ON n.id = m.id
SELECT count(*) FROM makers, nothings
SELECT s.id FROM sales s JOIN makers m ON s.code = m.code WHERE m.country = ?{text FR} AND s.at >= ?{any 2024-01-01} AND s.qty > ?{long 0}

-- A key or condition that would fail on rows which an earlier condition drops
SELECT s.id, p.id FROM sales s JOIN parts p ON 10 / s.qty = p.id WHERE s.qty <> 0
SELECT d.id, p.id FROM (SELECT id, part::int AS part FROM sales WHERE part < 100) d JOIN parts p USING (part)
SELECT s.id, p.id FROM sales s JOIN parts p ON s.part = p.part AND p.id / s.qty = 0
SELECT * FROM (SELECT id, 10 / qty AS q FROM sales WHERE qty <> 0) d WHERE q > 1
SELECT s.id, p.id FROM sales s LEFT JOIN parts p ON s.part = p.part AND s.qty + p.id > 4

-- Keys must not be pushed below a limit
SELECT s.id FROM (SELECT * FROM sales ORDER BY id LIMIT 6 OFFSET 1) s JOIN parts p USING (part) WHERE p.label = 'nut'

-- An OR of equalities becomes a join for each, and a pair that meets several must still come once
SELECT m.id, s.id FROM makers m JOIN sales s ON s.code = m.code OR s.country = m.country OR (s.id = m.id AND s.paid) WHERE s.qty > m.id
SELECT m.country, count(*), sum(s.qty) FROM makers m, sales s WHERE m.id IN (s.part, s.qty, s.id) GROUP BY 1
SELECT id FROM makers m WHERE EXISTS (SELECT FROM sales s WHERE s.code = m.code OR s.country = m.country)
SELECT id FROM makers m WHERE NOT EXISTS (SELECT FROM sales s WHERE (s.code = m.code OR s.country = m.country) AND s.id > m.id)

-- Any rows will do for a LIMIT without an order, but there must be enough of them
SELECT count(*) FROM (SELECT FROM sales JOIN makers USING (code) LIMIT 5 OFFSET 1) some_rows
SELECT count(*) FROM (SELECT s.id FROM sales s JOIN makers m USING (code) JOIN parts p USING (part) WHERE m.active LIMIT 50) all_rows
SELECT min(m.rating), (SELECT max(at) FROM sales JOIN makers USING (code) WHERE active), (SELECT max(qty) FROM nothings) FROM makers m JOIN sales USING (code)

-- Alternatives in outer joins
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON s.code = m.code OR s.country = m.country
SELECT s.id, m.id FROM sales s RIGHT JOIN makers m ON (s.code = m.code OR s.price = m.rating) AND s.paid
SELECT s.id, m.id FROM sales s LEFT JOIN makers m ON m.code IN (s.code, s.country) AND m.active
SELECT s.id, m.id FROM sales s JOIN makers m ON s.id IN (m.id, m.rating, NULL)
SELECT s.id, n.id FROM sales s LEFT JOIN nothings n ON s.code = n.code OR s.qty = n.qty
SELECT n.id, s.id FROM nothings n LEFT JOIN sales s ON s.code = n.code OR s.qty = n.qty
SELECT d.n, m.id FROM (SELECT code, country, count(*) AS n FROM sales GROUP BY 1, 2) d LEFT JOIN makers m ON d.code = m.code OR d.country = m.country
SELECT m.id, (SELECT count(*) FROM sales s WHERE s.code = m.code OR s.country = m.country) FROM makers m

-- Ranges
SELECT s.id, m.id FROM sales s JOIN makers m ON s.price BETWEEN m.rating - 1 AND m.rating
SELECT s.id, m.id FROM makers m LEFT JOIN sales s ON s.price >= m.rating AND s.price <= -m.rating
SELECT s.id, m.id FROM makers m LEFT JOIN sales s ON s.at > m.since AND s.at <= m.since + interval '1 day'
SELECT s.id, m.id FROM makers m JOIN sales s ON s.paid > m.active
SELECT s.id, p.id FROM parts p JOIN sales s ON s.qty > p.part * 1000000000::bigint OR s.qty IS NULL
SELECT s.id, p.id FROM parts p JOIN sales s ON s.qty BETWEEN -p.part * 1000000000::bigint AND p.part * 1000000000::bigint
SELECT s.id, p.id FROM parts p LEFT JOIN sales s ON s.qty < p.part * 1.5 AND s.code > p.label
SELECT s.id, p.id FROM parts p JOIN sales s ON p.part <> 1 AND s.qty < 10 / (p.part - 1)
error SELECT s.id, p.id FROM parts p JOIN sales s ON s.qty < p.part * 1000000000

-- A key whose subquery reads one side
SELECT m.id, s.id FROM makers m JOIN sales s ON m.id = CASE WHEN s.id IN (SELECT part FROM parts) THEN 0 ELSE s.id END
SELECT m.id, s.id FROM makers m LEFT JOIN sales s ON s.id = (SELECT max(part) FROM parts WHERE id <= m.id) AND m.active
SELECT m.id, s.id FROM makers m FULL JOIN sales s ON (SELECT count(*) FROM parts WHERE id < m.id) = (SELECT count(*) FROM parts WHERE id > s.id) AND s.paid
SELECT m.id, s.id FROM makers m, sales s WHERE s.qty <> 0 AND m.id = (SELECT max(id / s.qty) FROM parts)
SELECT m.id, s.id FROM makers m, sales s WHERE s.code <> 'm1' AND m.id = (SELECT id FROM makers WHERE code = s.code)
SELECT m.id, s.id FROM makers m JOIN sales s ON m.id = (SELECT id FROM makers WHERE code = s.code) WHERE s.code <> 'm1'
SELECT m.id, s.id FROM makers m LEFT JOIN sales s ON s.code <> 'm1' AND m.id = (SELECT id FROM makers WHERE code = s.code)
SELECT m.id, s.id FROM sales s LEFT JOIN makers m ON s.code <> 'm1' AND m.id > (SELECT id FROM makers WHERE code = s.code)
