-- or: left
SELECT u.email, count(e.event_id) FROM users u LEFT JOIN events e ON e.user_id = u.user_id OR e.event_id = u.age WHERE u.country = 'c59' AND u.plan = 'corp' GROUP BY 1;
-- or: left, two columns of one side
SELECT count(*), count(d.os) FROM events e LEFT JOIN devices d ON d.device_id = e.device_id OR d.user_id = e.user_id WHERE e.event_id < 200;
-- or: count in a subquery
SELECT u.email, (SELECT count(*) FROM events e WHERE e.user_id = u.user_id OR e.device_id = u.user_id) FROM users u WHERE u.country = 'c59' AND u.plan = 'corp';
-- or: exists in select list
SELECT u.email, EXISTS (SELECT 1 FROM events e WHERE e.user_id = u.user_id OR e.device_id = u.user_id) FROM users u WHERE u.country = 'c59' AND u.plan = 'corp';
-- or: IN of two columns
SELECT count(*) FROM users u JOIN events e ON u.user_id IN (e.user_id, e.device_id) WHERE u.country = 'c59' AND u.plan = 'corp';
-- or: of two subqueries
SELECT count(*) FROM events e WHERE e.user_id IN (SELECT user_id FROM users WHERE country = 'c59' AND plan = 'corp') OR e.device_id IN (SELECT device_id FROM devices WHERE model = 'model899');
-- or: two columns, one index
SELECT count(*) FROM events WHERE event_id = 77 OR device_id = 4512;
-- exists: big join
SELECT EXISTS (SELECT 1 FROM events e JOIN devices d USING (device_id) JOIN users u ON u.user_id = d.user_id);
-- exists: many to many
SELECT EXISTS (SELECT 1 FROM events a JOIN events b ON a.app_id = b.app_id WHERE a.millis > b.millis);
-- exists: one index
SELECT EXISTS (SELECT 1 FROM events WHERE path LIKE '%item1%');
-- exists: in where
SELECT count(*) FROM countries WHERE EXISTS (SELECT 1 FROM events e JOIN devices d USING (device_id));
-- exists: correlated
SELECT a.name, EXISTS (SELECT 1 FROM events e WHERE e.app_id = a.app_id) FROM apps a WHERE a.app_id < 5;
-- exists: correlated join
SELECT a.name, EXISTS (SELECT 1 FROM events e JOIN devices d USING (device_id) WHERE e.app_id = a.app_id) FROM apps a WHERE a.app_id < 5;
-- not in
SELECT count(*) FROM devices WHERE model = 'model899' AND device_id NOT IN (SELECT device_id FROM events);
-- range: few periods
SELECT p, count(*) FROM generate_series(0, 9) p JOIN events e ON e.event_id >= p * 400000 AND e.event_id < p * 400000 + 100 GROUP BY 1;
-- range: many periods
SELECT count(*) FROM apps a JOIN events e ON e.event_id BETWEEN a.app_id * 2000 AND a.app_id * 2000 + 20;
-- range: all rows in a band
SELECT a.genre, count(*) FROM apps a JOIN events e ON e.event_id >= a.app_id * 2000 AND e.event_id < a.app_id * 2000 + 2000 GROUP BY 1;
-- range: the minute after
SELECT a.event_id, count(*) FROM events a JOIN events b ON b.at > a.at AND b.at <= a.at + interval '1 minute' WHERE a.event_id BETWEEN 5000 AND 5200 GROUP BY 1;
-- range: subquery count
SELECT a.event_id, (SELECT count(*) FROM events b WHERE b.at BETWEEN a.at AND a.at + interval '1 minute') FROM events a WHERE a.event_id BETWEEN 5000 AND 5200;
-- range: subquery max
SELECT a.event_id, (SELECT max(b.at) FROM events b WHERE b.at < a.at) FROM events a WHERE a.event_id BETWEEN 500000 AND 500050;
-- range: subquery top 1
SELECT a.event_id, (SELECT b.kind FROM events b WHERE b.at < a.at ORDER BY b.at DESC LIMIT 1) FROM events a WHERE a.event_id BETWEEN 500000 AND 500050;
-- range: exists
SELECT count(*) FROM events a WHERE a.event_id < 2000 AND EXISTS (SELECT 1 FROM events b WHERE b.at > a.at + interval '300 days');
-- range: key and range
SELECT count(*) FROM events a JOIN events b ON a.app_id = b.app_id AND b.at > a.at AND b.at < a.at + interval '1 minute' WHERE a.event_id < 200;
-- range: hot user's sessions
SELECT count(*) FROM events a WHERE a.event_id < 40000 AND NOT EXISTS (SELECT 1 FROM events b WHERE b.user_id = a.user_id AND b.at < a.at AND b.at >= a.at - interval '30 minutes');
-- offset: deep
SELECT event_id, path FROM events ORDER BY event_id LIMIT 10 OFFSET 500000;
-- offset: deep, no index
SELECT event_id, path FROM events ORDER BY millis DESC, event_id LIMIT 10 OFFSET 200000;
-- offset: text
SELECT email FROM users ORDER BY email LIMIT 10 OFFSET 300000;
-- keyset
SELECT event_id, path FROM events WHERE ("at", event_id) > (timestamp '2024-06-01', 5) ORDER BY "at", event_id LIMIT 10;
-- min and max
SELECT min("at"), max("at") FROM events;
-- groups: 400k
SELECT user_id, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- groups: 4M dense
SELECT count(*), max(n) FROM (SELECT event_id, sum(millis) n FROM events GROUP BY 1) t;
-- groups: 1M dense
SELECT event_id / 4, sum(millis) n FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- groups: two keys
SELECT user_id, app_id, count(*), avg(millis) FROM events GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
-- groups: text
SELECT path, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- groups: count distinct
SELECT count(DISTINCT device_id) FROM events;
-- groups: distinct by kind
SELECT kind, count(DISTINCT user_id) FROM events GROUP BY 1;
-- groups: two distincts
SELECT count(DISTINCT user_id), count(DISTINCT path) FROM events;
-- groups: used twice
WITH t AS (SELECT device_id, sum(millis) n FROM events GROUP BY 1) SELECT device_id FROM t WHERE n = (SELECT max(n) FROM t);
-- few: id
SELECT kind FROM events WHERE event_id = 1234567;
-- few: number
SELECT count(*) FROM events WHERE value = 1234.25;
-- few: number range
SELECT count(*) FROM events WHERE device_id BETWEEN 0 AND 90000000000000;
-- few: time range
SELECT count(*) FROM events WHERE "at" BETWEEN '2024-03-01' AND '2024-03-01 00:10';
-- few: keyword
SELECT count(*) FROM events WHERE path = '/p/17/item999';
-- few: keyword range
SELECT count(*) FROM users WHERE email >= 'user77777' AND email < 'user77778';
-- few: prefix
SELECT count(*) FROM events WHERE path LIKE '/p/17/item99%';
-- few: day
SELECT count(*) FROM events WHERE "at"::date = '2024-03-01';
-- few: numeric literal
SELECT count(*) FROM events WHERE event_id < 100.5;
