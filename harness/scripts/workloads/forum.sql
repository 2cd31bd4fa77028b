-- one post
SELECT p.title, p.body, m.handle FROM posts p JOIN members m ON m._id = p.author WHERE p._id = 'p31337';
-- a feed
SELECT p.title, p.body, m.handle FROM follows f JOIN posts p ON p.author = f.followed JOIN members m ON m._id = p.author
WHERE f.follower = 'm4242' ORDER BY p.posted DESC LIMIT 20;
-- friends of friends
SELECT m.handle, count(*) FROM members m JOIN follows b ON b.followed = m._id JOIN follows a ON a.followed = b.follower
WHERE a.follower = 'm4242' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- related tags
SELECT b.tag, count(*) FROM labels a JOIN labels b USING (post) WHERE a.tag = 'tag40' AND b.tag <> a.tag GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- best of a common tag
SELECT p._id, p.title, p.body FROM posts p JOIN labels l ON l.post = p._id WHERE l.tag = 'tag1' ORDER BY p.score DESC, p._id LIMIT 10;
-- a city's tags
SELECT l.tag, count(*) FROM labels l JOIN posts p ON p._id = l.post JOIN members m ON m._id = p.author
WHERE m.city = 'city700' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- reach, many to many
SELECT count(*) FROM posts p JOIN follows f ON f.followed = p.author WHERE p.posted < '2023-02-01';
-- mutual follows
SELECT count(*) FROM follows a JOIN follows b ON a.follower = b.followed AND a.followed = b.follower;
-- search in wide text
SELECT count(*) FROM posts WHERE body ILIKE '%ABCDE%';
-- never posted
SELECT count(*) FROM members m LEFT JOIN posts p ON p.author = m._id WHERE p._id IS NULL AND m.karma > 5000;
-- top three of each
SELECT m.handle, p.title FROM members m, LATERAL (SELECT title FROM posts WHERE author = m._id ORDER BY posted DESC LIMIT 3) p WHERE m.city = 'city700';
-- two counts, by WITH
WITH written AS (SELECT author, count(*) AS n FROM posts GROUP BY 1), fans AS (SELECT followed, count(*) AS n FROM follows GROUP BY 1)
SELECT handle, written.n, fans.n FROM members m LEFT JOIN written ON author = m._id LEFT JOIN fans ON followed = m._id WHERE city = 'city700';
-- a union, counted
SELECT who, count(*) FROM (SELECT author AS who FROM posts UNION ALL SELECT followed FROM follows) u GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- either end
SELECT count(*) FROM members m JOIN follows f ON f.follower = m._id OR f.followed = m._id WHERE m.city = 'city700';
-- by prefix
SELECT _id FROM members WHERE handle LIKE 'member 1234%';
