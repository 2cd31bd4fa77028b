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
