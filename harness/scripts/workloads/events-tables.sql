-- Product analytics: scattered 64-bit keys, many small shards, and one user who makes a tenth of all events.
CREATE TABLE countries AS SELECT 'c' || i AS code, 'region' || i % 6 AS region FROM generate_series(0, 59) i;
CREATE TABLE apps AS SELECT i AS app_id, 'app' || i AS name, 'genre' || i % 25 AS genre FROM generate_series(0, 1999) i;
CREATE TABLE users AS
SELECT hashint8extended(i, 1) AS user_id, 'user' || i || '@mail' || i % 50 || '.example' AS email,
       'c' || floor(60 * random() ^ 2) AS country, (ARRAY['free', 'plus', 'team', 'corp'])[1 + floor(4 * random() ^ 8)] AS plan,
       CASE WHEN random() < 0.9 THEN 18 + floor(60 * random())::int END AS age,
       timestamp '2022-01-01' + floor(random() * 1000) * interval '1 day' AS joined
FROM generate_series(0, 399999) i;
CREATE TABLE devices AS
SELECT hashint8extended(i, 2) AS device_id, hashint8extended(i % 400000, 1) AS user_id, 'os' || floor(5 * random() ^ 2) AS os,
       'model' || floor(900 * random() ^ 3) AS model, random() < 0.002 AS rooted
FROM generate_series(0, 599999) i;
CREATE TABLE events AS
SELECT i::bigint AS event_id, hashint8extended(d % 400000, 1) AS user_id, hashint8extended(d, 2) AS device_id,
       floor(2000 * random() ^ 3)::int AS app_id,
       (ARRAY['view', 'click', 'search', 'share', 'purchase', 'crash'])[1 + floor(5.2 * random() ^ 3)] AS kind,
       timestamp '2024-01-01' + i * interval '8 seconds' AS at, floor(5000 * random() ^ 4)::int AS millis,
       CASE WHEN random() < 0.2 THEN floor(random() * 40000) / 4 END AS value,
       '/p/' || floor(200 * random()) || '/item' || floor(1000 * random() ^ 2) AS path
FROM (SELECT i, CASE WHEN random() < 0.1 THEN 7 ELSE floor(600000 * random() ^ 2)::int END AS d
      FROM generate_series(0, 3999999) i) drawn;
COMMENT ON TABLE countries IS '1'; COMMENT ON TABLE apps IS '2'; COMMENT ON TABLE users IS '12';
COMMENT ON TABLE devices IS '12'; COMMENT ON TABLE events IS '96';
CREATE UNIQUE INDEX ON users (user_id); CREATE INDEX ON users (email); CREATE INDEX ON users (country);
CREATE UNIQUE INDEX ON devices (device_id); CREATE INDEX ON devices (user_id); CREATE INDEX ON devices (model);
CREATE UNIQUE INDEX ON events (event_id); CREATE INDEX ON events (user_id); CREATE INDEX ON events (device_id);
CREATE INDEX ON events (app_id); CREATE INDEX ON events (at);
