-- point look-up
SELECT * FROM events WHERE event_id = 1234567;
-- one user's events
SELECT e.at, e.kind FROM events e JOIN users u USING (user_id) WHERE u.email = 'user1234@mail34.example' ORDER BY e.at DESC LIMIT 20;
-- the hot user
SELECT e.kind, count(*), avg(e.millis) FROM events e JOIN users u USING (user_id) WHERE u.email = 'user7@mail7.example' GROUP BY 1;
-- an hour, four indices
SELECT e.event_id, u.email, d.model, a.name FROM users u JOIN events e USING (user_id) JOIN devices d USING (device_id)
JOIN apps a USING (app_id) WHERE e.at >= '2024-06-01' AND e.at < '2024-06-01 01:00';
-- star, filter last
SELECT u.plan, a.genre, count(*) FROM events e JOIN users u USING (user_id) JOIN apps a USING (app_id)
JOIN devices d USING (device_id) WHERE d.rooted GROUP BY 1, 2;
-- snowflake
SELECT c.code, count(*), sum(e.value) FROM events e JOIN users u USING (user_id) JOIN countries c ON c.code = u.country
WHERE c.region = 'region5' AND u.plan = 'corp' GROUP BY 1;
-- chain, filter at the end
SELECT e.kind, count(*) FROM events e JOIN devices d USING (device_id) JOIN users u ON u.user_id = d.user_id
WHERE u.country = 'c50' AND u.age = 30 GROUP BY 1;
-- join, no filter
SELECT u.country, count(*), sum(e.millis) FROM events e JOIN users u USING (user_id) GROUP BY 1;
-- star, no filter
SELECT u.plan, d.os, count(*) FROM events e JOIN users u USING (user_id) JOIN devices d USING (device_id) GROUP BY 1, 2;
-- by day
SELECT date_trunc('day', "at"), count(*), avg(millis) FROM events GROUP BY 1;
-- by month, with CASE
SELECT extract(month FROM "at"), sum(CASE WHEN kind = 'purchase' THEN value ELSE 0 END), count(*) FILTER (WHERE millis > 1000) FROM events GROUP BY 1;
-- distinct users
SELECT kind, count(DISTINCT user_id) FROM events GROUP BY 1;
-- distinct beside count
SELECT kind, count(*), count(DISTINCT app_id), sum(millis) FROM events GROUP BY 1;
-- busiest users
SELECT user_id, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- slowest events
SELECT event_id, millis FROM events WHERE kind = 'click' ORDER BY millis DESC, event_id LIMIT 10;
-- LIKE
SELECT count(*) FROM events WHERE path LIKE '%/item99_';
-- OR across sides
SELECT count(*) FROM events e JOIN users u USING (user_id)
WHERE (u.country = 'c40' AND e.kind = 'crash') OR (u.country = 'c41' AND e.kind = 'purchase');
-- IN
SELECT count(*) FROM users WHERE user_id IN (SELECT user_id FROM events WHERE kind = 'crash' AND app_id = 3);
-- NOT IN
SELECT count(*) FROM users WHERE country = 'c55' AND user_id NOT IN (SELECT user_id FROM events WHERE kind = 'purchase');
-- EXISTS under OR
SELECT count(*) FROM users u WHERE country = 'c55' AND (plan = 'corp' OR EXISTS (SELECT 1 FROM devices d WHERE d.user_id = u.user_id AND rooted));
-- the newest day
SELECT kind, count(*) FROM events WHERE "at" > (SELECT max("at") FROM events) - interval '1 day' GROUP BY 1;
-- count for each of a page
SELECT email, (SELECT count(*) FROM events e WHERE e.user_id = u.user_id) FROM users u WHERE country = 'c3' ORDER BY email LIMIT 20;
-- left join, newest
SELECT e.event_id, u.email FROM events e LEFT JOIN users u USING (user_id) ORDER BY e.at DESC LIMIT 50;
-- left join, counted
SELECT a.name, count(e.event_id) FROM apps a LEFT JOIN events e USING (app_id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- funnel
SELECT count(DISTINCT a.user_id) FROM events a JOIN events b ON a.user_id = b.user_id AND b.at > a.at AND b.at < a.at + interval '1 day'
WHERE a.kind = 'share' AND a.app_id = 100 AND b.kind = 'purchase';
-- far above its kind's average
SELECT e.kind, count(*) FROM events e JOIN (SELECT kind, avg(millis)::float8 AS usual FROM events GROUP BY 1) k USING (kind)
WHERE e.app_id < 500 AND e.millis > 4 * k.usual GROUP BY 1;
-- computed key
SELECT e.event_id, a.name FROM events e JOIN apps a ON a.name = 'app' || e.app_id WHERE a.app_id = 1999;
-- orphans
SELECT e.event_id FROM events e LEFT JOIN apps a ON a.app_id = e.app_id + 1 WHERE a.app_id IS NULL;
-- periods, no key
SELECT p.name, count(*) FROM events e JOIN (VALUES ('spring sale', timestamp '2024-04-01', timestamp '2024-04-03'),
('summer sale', '2024-07-01', '2024-07-02')) p (name, opens, closes) ON e.at BETWEEN p.opens AND p.closes GROUP BY 1;
-- a day, by a cast
SELECT kind, count(*) FROM events WHERE "at"::date = '2024-03-05' GROUP BY 1;
-- the last event of each
SELECT DISTINCT ON (app_id) app_id, event_id FROM events WHERE kind = 'click' ORDER BY app_id, "at" DESC;
-- first and last
SELECT min("at"), max("at"), count(*) FROM events;
-- any ten
SELECT count(*) FROM (SELECT 1 FROM events e JOIN users u USING (user_id) LIMIT 10) ten;
