-- A forum: joins on _id, many-to-many links, and wide text.
CREATE TABLE members AS
SELECT 'm' || i AS _id, 'member ' || i AS handle, 'city' || floor(3000 * random() ^ 2) AS city, floor(10000 * random() ^ 6)::int AS karma
FROM generate_series(0, 199999) i;
CREATE TABLE posts AS
SELECT 'p' || i AS _id, 'm' || floor(200000 * random() ^ 3) AS author, 'On ' || md5(i::text) AS title,
       repeat(md5(random()::text) || ' ', 12) AS body, floor(1000 * random() ^ 8)::int AS score,
       timestamp '2023-01-01' + i * interval '1 minute' AS posted
FROM generate_series(0, 599999) i;
CREATE TABLE labels AS SELECT 'p' || i / 3 AS post, 'tag' || floor(5000 * random() ^ 4) AS tag FROM generate_series(0, 1799999) i;
CREATE TABLE follows AS
SELECT 'm' || floor(200000 * random()) AS follower, 'm' || floor(200000 * random() ^ 3) AS followed FROM generate_series(0, 1499999) i;
COMMENT ON TABLE members IS '5'; COMMENT ON TABLE posts IS '8'; COMMENT ON TABLE labels IS '16'; COMMENT ON TABLE follows IS '16';
CREATE UNIQUE INDEX ON members (_id); CREATE INDEX ON members (city); CREATE UNIQUE INDEX ON posts (_id); CREATE INDEX ON posts (author);
CREATE INDEX ON posts (posted); CREATE INDEX ON labels (post); CREATE INDEX ON labels (tag);
CREATE INDEX ON follows (follower); CREATE INDEX ON follows (followed);
