-- Integer keys, numbered by country and rating, enums, and a sorted copy for each way of reading, so that zone maps skip most rows.
-- Domains that two suppliers share have negative keys and a join of their own, or they would stretch the range of keys.
-- On static data, some queries read sums by key. A section "live_NAME" replaces NAME beside writes.
-- connect:
SET autoinstall_known_extensions = false;
-- crowded:
SET threads = 1;
-- load:
SET threads = {cores};
CREATE TYPE status AS ENUM ('open', 'shipped', 'delivered', 'cancelled', 'disputed');
CREATE TYPE category AS ENUM (SELECT DISTINCT category FROM '{data}/suppliers-*.parquet');
CREATE TABLE keys AS SELECT domain, (row_number() OVER (ORDER BY place) * if(shared, -1, 1))::int AS k
  FROM (SELECT coalesce(domain, '#' || id) AS domain, min(country || rating) AS place, count(*) > 1 AS shared FROM '{data}/suppliers-*.parquet' GROUP BY 1);
INSERT INTO keys SELECT domain, (SELECT count(*) FROM keys) + row_number() OVER () FROM (SELECT DISTINCT domain FROM '{data}/orders-*.parquet' WHERE domain LIKE '%.org');
CREATE TABLE suppliers AS SELECT id::int AS id, k, s.domain, name, country, rating, category::category AS category, employees, verified
  FROM '{data}/suppliers-*.parquet' s JOIN keys ON keys.domain = coalesce(s.domain, '#' || id) ORDER BY country, rating, k;
CREATE TABLE s_category AS SELECT id, k, domain, category FROM suppliers WHERE verified ORDER BY category, k;
CREATE TABLE s_word AS SELECT unnest(list_distinct(string_split(name, ' '))) AS word, k, id FROM suppliers ORDER BY word, k;
CREATE TABLE orders AS SELECT id::int AS id, k, buyer_id::int AS buyer_id, status::status AS status, amount_cents::int AS amount_cents, created_at, description
  FROM '{data}/orders-*.parquet' o LEFT JOIN keys USING (domain) ORDER BY created_at;
CREATE TABLE o_key AS FROM orders ORDER BY k, created_at;
CREATE TABLE o_buyer AS SELECT id, k, buyer_id, status, created_at FROM orders ORDER BY buyer_id, created_at;
CREATE TABLE o_open AS SELECT id, k, amount_cents FROM o_key WHERE status = 'open';
CREATE TABLE o_sum AS SELECT k, (count(*) FILTER (status <> 'cancelled'))::int AS n, (sum(amount_cents) FILTER (status <> 'cancelled'))::int8 AS cents, max(created_at) AS last,
  count(*)::int AS all_n, sum(amount_cents)::int8 AS all_cents FROM o_key GROUP BY 1 ORDER BY 1;
CREATE TABLE o_open_sum AS SELECT k, sum(amount_cents)::int8 AS cents FROM o_open GROUP BY 1 ORDER BY 1;
CREATE TABLE buyers AS SELECT buyer_id::int AS buyer_id, region, tier FROM '{data}/buyers-*.parquet';
CREATE TABLE m_orders AS SELECT k, created_at, amount_cents FROM o_key;
CREATE TABLE m_suppliers AS SELECT k, country, rating, category FROM suppliers;
CHECKPOINT;
-- latest:
SELECT o.id, amount_cents, created_at, name FROM orders o JOIN suppliers s USING (k) WHERE country = $1 AND rating >= $2 AND created_at >= {recently} ORDER BY created_at DESC, o.id, s.id LIMIT 100;
SELECT o.id, amount_cents, created_at, name FROM o_key o JOIN suppliers s USING (k) WHERE country = $1 AND rating >= $2 ORDER BY created_at DESC, o.id, s.id LIMIT 100;
-- spend:
SELECT category, count(*), sum(amount_cents) FROM (SELECT category, amount_cents FROM o_key o JOIN suppliers s ON o.k = s.k WHERE country = $1 AND rating >= $2 AND created_at >= $3 AND s.k < 0
  UNION ALL SELECT category, amount_cents FROM o_key o JOIN suppliers s ON o.k = s.k WHERE country = $1 AND rating >= $2 AND created_at >= $3 AND s.k > 0) GROUP BY 1;
-- top:
SELECT domain, sum(cents) FROM o_open_sum JOIN s_category USING (k) WHERE category = $1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- live_top:
SELECT domain, sum(amount_cents) FROM o_open JOIN s_category USING (k) WHERE category = $1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
-- buyer:
WITH o AS MATERIALIZED (SELECT id, status, k FROM o_buyer WHERE buyer_id = $1 AND created_at >= $2)
SELECT o.id, status, name, rating FROM o LEFT JOIN (SELECT k, name, rating FROM suppliers WHERE k IN (SELECT k FROM o)) USING (k);
-- search:
SELECT sum(n), sum(cents) FROM o_sum JOIN s_word USING (k) WHERE word = $1;
-- live_search:
SELECT count(*), sum(amount_cents) FROM o_key JOIN s_word USING (k) WHERE word = $1 AND status <> 'cancelled';
-- threeway:
SELECT region, count(*), sum(amount_cents) FROM (SELECT buyer_id, amount_cents FROM o_key o JOIN suppliers s ON o.k = s.k WHERE country = $1 AND rating >= $2 AND created_at >= $4 AND s.k < 0
  UNION ALL SELECT buyer_id, amount_cents FROM o_key o JOIN suppliers s ON o.k = s.k WHERE country = $1 AND rating >= $2 AND created_at >= $4 AND s.k > 0) JOIN buyers USING (buyer_id) WHERE tier = $3 GROUP BY 1;
-- idle:
SELECT count(*) FROM suppliers s WHERE country = $1 AND NOT EXISTS (SELECT 1 FROM o_sum o WHERE o.k = s.k AND last >= $2);
-- live_idle:
SELECT count(*) FROM suppliers s WHERE country = $1 AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.k = s.k AND created_at >= $2);
-- export:
FROM (SELECT o.id, amount_cents, status, name, rating FROM o_key o JOIN suppliers s ON o.k = s.k WHERE country = 'DE' AND rating >= 4 AND s.k < 0
  UNION ALL SELECT o.id, amount_cents, status, name, rating FROM o_key o JOIN suppliers s ON o.k = s.k WHERE country = 'DE' AND rating >= 4 AND s.k > 0);
-- live_spend:
-- One supplier that moves to another country stretches the range of keys, so the copy by time is then the better.
SELECT category, count(*), sum(amount_cents) FROM orders JOIN suppliers USING (k) WHERE country = $1 AND rating >= $2 AND created_at >= $3 GROUP BY 1;
-- live_threeway:
SELECT region, count(*), sum(amount_cents) FROM orders JOIN suppliers USING (k) JOIN buyers USING (buyer_id) WHERE country = $1 AND rating >= $2 AND tier = $3 AND created_at >= $4 GROUP BY 1;
-- write:
BEGIN;
CREATE OR REPLACE TEMP TABLE ds AS FROM read_csv('{home}/suppliers.csv', auto_detect = false,
  columns = {id: 'int', domain: 'text', name: 'text', country: 'text', rating: 'double', category: 'text', employees: 'int', verified: 'bool', version: 'int', deleted: 'bool'});
CREATE OR REPLACE TEMP TABLE d AS FROM read_csv('{home}/orders.csv', auto_detect = false,
  columns = {id: 'int', domain: 'text', buyer_id: 'int', status: 'text', amount_cents: 'int', created_at: 'int8', description: 'text', version: 'int', deleted: 'bool'});
CREATE OR REPLACE TEMP TABLE dk AS FROM keys WHERE domain IN (SELECT coalesce(domain, '#' || id) FROM ds UNION SELECT domain FROM d);
CREATE OR REPLACE TEMP TABLE fresh AS SELECT domain, (SELECT max(k) FROM keys) + row_number() OVER () AS k FROM (SELECT coalesce(domain, '#' || id) AS domain FROM ds UNION SELECT domain FROM d WHERE domain IS NOT NULL EXCEPT SELECT domain FROM dk);
INSERT INTO keys FROM fresh;
INSERT INTO dk FROM fresh;
CREATE OR REPLACE TEMP TABLE ns AS SELECT id, k, ds.domain, name, country, rating, category, employees, verified FROM ds JOIN dk ON dk.domain = coalesce(ds.domain, '#' || id) WHERE NOT deleted;
CREATE OR REPLACE TEMP TABLE n AS SELECT id, k, buyer_id, status, amount_cents, created_at, description FROM d LEFT JOIN dk USING (domain) WHERE NOT deleted;
DELETE FROM suppliers WHERE id IN (SELECT id FROM ds);
DELETE FROM s_category WHERE id IN (SELECT id FROM ds);
DELETE FROM s_word WHERE id IN (SELECT id FROM ds);
DELETE FROM orders WHERE id IN (SELECT id FROM d);
DELETE FROM o_key WHERE id IN (SELECT id FROM d);
DELETE FROM o_buyer WHERE id IN (SELECT id FROM d);
DELETE FROM o_open WHERE id IN (SELECT id FROM d);
INSERT INTO suppliers FROM ns;
INSERT INTO s_category SELECT id, k, domain, category FROM ns WHERE verified;
INSERT INTO s_word SELECT unnest(list_distinct(string_split(name, ' '))), k, id FROM ns;
INSERT INTO orders FROM n;
INSERT INTO o_key FROM n;
INSERT INTO o_buyer SELECT id, k, buyer_id, status, created_at FROM n;
INSERT INTO o_open SELECT id, k, amount_cents FROM n WHERE status = 'open';
COMMIT;
-- joined:
-- The wide mix. Of the ways to join and of a shape's statements, a run takes the fastest for each shape and kind of filter.
(SELECT o.*, category, name, rating FROM orders o JOIN suppliers s USING (k) WHERE {some} AND {when});
(SELECT o.*, category, name, rating FROM o_key o JOIN suppliers s ON o.k = s.k WHERE {some} AND {when} AND s.k < 0
  UNION ALL SELECT o.*, category, name, rating FROM o_key o JOIN suppliers s ON o.k = s.k WHERE {some} AND {when} AND s.k > 0);
-- trend:
SELECT epoch_ms(date_trunc('{unit}', epoch_ms(day * 86400000))::timestamp), sum(n), sum(cents)
FROM (SELECT created_at // 86400000 AS day, count(*) AS n, sum(amount_cents) AS cents FROM {joined} GROUP BY 1) GROUP BY 1 ORDER BY 1;
-- matrix:
SELECT category, status, sum(n), sum(cents) FROM (SELECT category, status, count(*) AS n, sum(amount_cents) AS cents FROM {joined} GROUP BY 1, 2)
GROUP BY ROLLUP (category, status) ORDER BY 1, 2;
-- overview:
SELECT country, count(*), sum(amount_cents) FROM orders LEFT JOIN suppliers USING (k) WHERE {when} GROUP BY 1 ORDER BY 1;
SELECT country, sum(n), sum(cents) FROM (SELECT k, count(*) AS n, sum(amount_cents) AS cents FROM orders WHERE {when} GROUP BY 1) LEFT JOIN suppliers USING (k) GROUP BY 1 ORDER BY 1;
-- leaders:
SELECT name, rating, sum(all_n), sum(all_cents) AS total FROM o_sum JOIN suppliers USING (k) WHERE {some} GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 5;
-- live_leaders:
SELECT name, rating, count(*), sum(amount_cents) AS total FROM {joined} GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 5;
SELECT name, rating, sum(n), sum(cents) AS total
FROM (SELECT k, count(*) AS n, sum(amount_cents) AS cents FROM o_key WHERE k IN (SELECT k FROM suppliers WHERE {some}) GROUP BY 1) JOIN suppliers USING (k)
WHERE {some} GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 5;
-- reach:
SELECT category, count(DISTINCT buyer_id), count(DISTINCT k) FROM {joined} GROUP BY 1 ORDER BY 1;
-- spread:
SELECT status, min(amount_cents), max(amount_cents), floor(avg(amount_cents) + 0.5)::bigint, median(amount_cents) FROM {joined} GROUP BY 1 ORDER BY 1;
-- pivot:
SELECT category, sum(if(month = 1, cents, 0)), sum(if(month = 2, cents, 0)), sum(if(month = 3, cents, 0)), sum(if(month = 4, cents, 0)), sum(if(month = 5, cents, 0)), sum(if(month = 6, cents, 0)), sum(if(month = 7, cents, 0)), sum(if(month = 8, cents, 0)), sum(if(month = 9, cents, 0)), sum(if(month = 10, cents, 0)), sum(if(month = 11, cents, 0)), sum(if(month = 12, cents, 0)),
  floor(10000.0 * sum(cents) / sum(sum(cents)) OVER ())::bigint
FROM (SELECT category, month(epoch_ms(created_at)) AS month, sum(amount_cents) AS cents FROM {joined} GROUP BY 1, 2) GROUP BY 1 ORDER BY 1;
-- largest:
SELECT id, amount_cents, name FROM {joined} ORDER BY 2 {direction}, 1 LIMIT 100;
-- regions:
SELECT region, tier, count(*), sum(amount_cents) FROM orders JOIN buyers USING (buyer_id) WHERE {when} GROUP BY 1, 2 ORDER BY 1, 2;
-- strays:
SELECT status, count(*), sum(amount_cents) FROM orders ANTI JOIN (SELECT k FROM suppliers WHERE {some}) USING (k) WHERE {when} AND k IS NOT NULL GROUP BY 1 ORDER BY 1;
SELECT status, sum(n), sum(cents) FROM (SELECT status, count(*) AS n, sum(amount_cents) AS cents FROM orders WHERE {when} AND k IS NOT NULL GROUP BY 1
  UNION ALL SELECT status, -count(*), -sum(amount_cents) FROM orders SEMI JOIN (SELECT k FROM suppliers WHERE {some}) USING (k) WHERE {when} GROUP BY 1)
GROUP BY 1 HAVING sum(n) > 0 ORDER BY 1;
-- words:
SELECT category, count(*), sum(amount_cents) FROM {joined} WHERE contains(description, $4) AND list_contains(string_split(description, ' '), $4) GROUP BY 1;
-- month_end:
-- From copies that were made at the cut.
SELECT category, count(*), sum(amount_cents) FROM (SELECT category, amount_cents FROM m_orders o JOIN m_suppliers s ON o.k = s.k WHERE {some} AND {when} AND s.k < 0
  UNION ALL SELECT category, amount_cents FROM m_orders o JOIN m_suppliers s ON o.k = s.k WHERE {some} AND {when} AND s.k > 0) GROUP BY 1;
