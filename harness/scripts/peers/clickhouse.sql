-- Integer keys, numbered by country and rating so that a filter's keys lie together, and a sorted copy for each way of reading.
-- Copies stand in for projections, which FINAL cannot use. Hot columns are not compressed, and granules are small.
-- On static data, sums by key stand in for aggregating projections. A section "live_NAME" replaces NAME beside writes.
-- connect:
SET max_threads = {cores}, use_uncompressed_cache = 1, merge_tree_max_rows_to_use_cache = 1000000000, merge_tree_max_bytes_to_use_cache = 100000000000,
  max_insert_threads = {cores}, async_insert = 0, min_insert_block_size_rows = 8000000, min_insert_block_size_bytes = 600000000,
  local_filesystem_read_method = 'pread', join_algorithm = 'direct,hash', optimize_move_to_prewhere = 0, query_plan_convert_outer_join_to_inner_join = 0,
  query_plan_join_swap_table = 0, query_plan_optimize_join_order_limit = 0, enable_join_runtime_filters = 0, use_query_condition_cache = 0;
-- crowded:
SET max_threads = 1;
-- load:
CREATE TABLE keys (domain String, k UInt32) ENGINE = Join(ANY, LEFT, domain);
INSERT INTO keys SELECT domain, row_number() OVER (ORDER BY place) FROM (SELECT ifNull(domain, concat('#', id)) AS domain, (count() = 1, min((country, rating, id))) AS place FROM file('{data}/suppliers-*.parquet') GROUP BY 1);
INSERT INTO keys SELECT domain, (SELECT count() FROM keys) + row_number() OVER () FROM (SELECT DISTINCT assumeNotNull(domain) AS domain FROM file('{data}/orders-*.parquet') WHERE domain LIKE '%.org');
CREATE TABLE suppliers (id UInt32 CODEC(NONE), k UInt32 CODEC(NONE), domain String, name String, country LowCardinality(String), rating Float64, category LowCardinality(String), employees Int32, verified Bool, version UInt32, deleted UInt8)
  ENGINE = ReplacingMergeTree(version, deleted) ORDER BY id SETTINGS index_granularity = 256, min_compress_block_size = 4096, min_bytes_for_wide_part = 1000000;
CREATE TABLE s_country AS suppliers ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (country, rating, id) SETTINGS index_granularity = 2048, min_bytes_for_wide_part = 1000000;
CREATE TABLE s_category AS suppliers ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (category, verified, id) SETTINGS index_granularity = 2048, min_bytes_for_wide_part = 1000000;
CREATE TABLE s_key (k UInt32 CODEC(NONE), id UInt32 CODEC(NONE), name String CODEC(NONE), country LowCardinality(String), rating Float64 CODEC(NONE), version UInt32, deleted UInt8)
  ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (k, id) SETTINGS index_granularity = 128, min_compress_block_size = 1024, min_bytes_for_wide_part = 1000000;
CREATE TABLE s_word (word String, k UInt32, id UInt32, version UInt32, deleted UInt8) ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (word, k, id) SETTINGS index_granularity = 1024;
CREATE MATERIALIZED VIEW to_country TO s_country AS SELECT * FROM suppliers;
CREATE MATERIALIZED VIEW to_category TO s_category AS SELECT * FROM suppliers;
CREATE MATERIALIZED VIEW to_key TO s_key AS SELECT k, id, name, country, rating, version, deleted FROM suppliers;
CREATE MATERIALIZED VIEW to_word TO s_word AS SELECT arrayJoin(arrayDistinct(splitByChar(' ', name))) AS word, k, id, version, deleted FROM suppliers;
INSERT INTO suppliers SELECT id, joinGet(keys, 'k', ifNull(domain, concat('#', id))), * EXCEPT id, 0, 0 FROM file('{data}/suppliers-*.parquet') SETTINGS optimize_on_insert = 0;
CREATE TABLE s_hash (k UInt32, id UInt32, name String, country String, rating Nullable(Float64)) ENGINE = Join(ALL, LEFT, k);
INSERT INTO s_hash SELECT k, id, name, country, rating FROM suppliers;
CREATE TABLE orders (id UInt32 CODEC(NONE), k UInt32 CODEC(NONE), buyer_id UInt32 CODEC(NONE), status Enum8('open', 'shipped', 'delivered', 'cancelled', 'disputed') CODEC(NONE),
  amount_cents UInt32 CODEC(NONE), created_at Int64 CODEC(NONE), description String, version UInt32, deleted UInt8)
  ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (created_at, id) SETTINGS index_granularity = 4096, min_bytes_for_wide_part = 1000000;
CREATE TABLE o_key (k UInt32 CODEC(NONE), created_at Int64 CODEC(NONE), id UInt32 CODEC(NONE), buyer_id UInt32 CODEC(NONE), status Enum8('open', 'shipped', 'delivered', 'cancelled', 'disputed') CODEC(NONE),
  amount_cents UInt32 CODEC(NONE), description String, version UInt32, deleted UInt8)
  ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (k, created_at, id) SETTINGS index_granularity = 256, min_compress_block_size = 4096, min_bytes_for_wide_part = 1000000;
CREATE TABLE o_buyer (buyer_id UInt32, created_at Int64, id UInt32, k UInt32, status Enum8('open', 'shipped', 'delivered', 'cancelled', 'disputed'), version UInt32, deleted UInt8)
  ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (buyer_id, created_at, id) SETTINGS index_granularity = 1024, min_compress_block_size = 4096, min_bytes_for_wide_part = 1000000;
CREATE TABLE o_open (k UInt32 CODEC(NONE), id UInt32 CODEC(NONE), amount_cents UInt32 CODEC(NONE), version UInt32, deleted UInt8) ENGINE = ReplacingMergeTree(version, deleted) ORDER BY (k, id);
CREATE MATERIALIZED VIEW to_o_key TO o_key AS SELECT k, created_at, id, buyer_id, status, amount_cents, description, version, deleted FROM orders;
CREATE MATERIALIZED VIEW to_o_buyer TO o_buyer AS SELECT buyer_id, created_at, id, k, status, version, deleted FROM orders;
CREATE MATERIALIZED VIEW to_o_open TO o_open AS SELECT k, id, amount_cents, version, o.deleted OR status != 'open' AS deleted FROM orders o WHERE status = 'open' OR version > 0;
INSERT INTO orders SELECT id, joinGet(keys, 'k', ifNull(domain, '')), * EXCEPT (id, domain), 0, 0 FROM file('{data}/orders-*.parquet') SETTINGS optimize_on_insert = 0, max_insert_threads = 4, min_insert_block_size_rows = 4200000;
CREATE TABLE buyers (id UInt64, buyer_id UInt32, region LowCardinality(String), tier LowCardinality(String)) ENGINE = MergeTree ORDER BY tier;
INSERT INTO buyers SELECT * FROM file('{data}/buyers-*.parquet');
OPTIMIZE TABLE suppliers FINAL;
OPTIMIZE TABLE s_country FINAL;
OPTIMIZE TABLE s_category FINAL;
OPTIMIZE TABLE s_key FINAL;
OPTIMIZE TABLE s_word FINAL;
OPTIMIZE TABLE orders FINAL;
OPTIMIZE TABLE o_key FINAL;
OPTIMIZE TABLE o_buyer FINAL;
OPTIMIZE TABLE o_open FINAL;
CREATE TABLE o_sum (k UInt32 CODEC(NONE), n UInt32 CODEC(NONE), cents UInt64 CODEC(NONE), last Int64 CODEC(NONE), all_n UInt32 CODEC(NONE), all_cents UInt64 CODEC(NONE)) ENGINE = MergeTree ORDER BY k SETTINGS index_granularity = 1024
  AS SELECT k, countIf(status != 'cancelled'), sumIf(amount_cents, status != 'cancelled'), max(created_at), count(), sum(amount_cents) FROM o_key GROUP BY k;
CREATE TABLE o_open_sum (k UInt32 CODEC(NONE), cents UInt64 CODEC(NONE)) ENGINE = MergeTree ORDER BY k AS SELECT k, sum(amount_cents) FROM o_open GROUP BY k;
CREATE TABLE m_orders (k UInt32 CODEC(NONE), created_at Int64 CODEC(NONE), amount_cents UInt32 CODEC(NONE)) ENGINE = MergeTree ORDER BY (k, created_at) SETTINGS index_granularity = 1024
  AS SELECT k, created_at, amount_cents FROM o_key;
CREATE TABLE m_suppliers ENGINE = MergeTree ORDER BY (country, rating) SETTINGS index_granularity = 2048 AS SELECT k, country, rating, category FROM suppliers;
OPTIMIZE TABLE m_orders FINAL;
-- latest:
SELECT o.id, o.amount_cents, o.created_at, s.name
FROM (SELECT id, k, amount_cents, created_at FROM orders WHERE k IN (SELECT k FROM s_country WHERE country = $1 AND rating >= $2) ORDER BY created_at DESC, id LIMIT 100) o
LEFT JOIN s_hash s ON o.k = s.k WHERE s.country = $1 AND s.rating >= $2 ORDER BY o.created_at DESC, o.id, s.id LIMIT 100 SETTINGS use_index_for_in_with_subqueries = 0, max_threads = 1;
-- spend:
SELECT s.category, count(), sum(amount_cents) FROM o_key o JOIN (SELECT k, category FROM s_country WHERE country = $1 AND rating >= $2) s ON o.k = s.k
WHERE created_at >= $3 AND indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM s_country WHERE country = $1 AND rating >= $2)) GROUP BY 1;
-- top:
SELECT s.domain, sum(cents) FROM o_open_sum o JOIN (SELECT k, domain FROM s_category WHERE category = $1 AND verified) s ON o.k = s.k
WHERE o.k IN (SELECT k FROM s_category WHERE category = $1 AND verified) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20 SETTINGS use_index_for_in_with_subqueries = 0;
-- live_top:
SELECT s.domain, sum(amount_cents) FROM o_open o JOIN (SELECT k, domain FROM s_category WHERE category = $1 AND verified) s ON o.k = s.k
WHERE o.k IN (SELECT k FROM s_category WHERE category = $1 AND verified) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20 SETTINGS use_index_for_in_with_subqueries = 0;
-- buyer:
SELECT o.id, o.status, s.name, s.rating FROM o_buyer o LEFT JOIN s_hash s ON o.k = s.k WHERE buyer_id = $1 AND created_at >= $2;
-- search:
SELECT sum(n), if(sum(n) = 0, NULL, sum(cents)) FROM o_sum o JOIN (SELECT k FROM s_word WHERE word = $1) s ON o.k = s.k WHERE o.k IN (SELECT k FROM s_word WHERE word = $1);
-- live_search:
SELECT count(), sumOrNull(amount_cents) FROM o_key o JOIN (SELECT k FROM s_word WHERE word = $1) s ON o.k = s.k
WHERE status != 'cancelled' AND indexHint(o.k IN (SELECT k FROM s_word WHERE word = $1));
-- threeway:
SELECT b.region, count(), sum(amount_cents) FROM o_key o JOIN (SELECT k, id FROM s_country WHERE country = $1 AND rating >= $2) s ON o.k = s.k JOIN (SELECT buyer_id, region FROM buyers WHERE tier = $3) b ON o.buyer_id = b.buyer_id
WHERE created_at >= $4 AND indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM s_country WHERE country = $1 AND rating >= $2)) GROUP BY 1;
-- idle:
SELECT count() FROM s_country WHERE country = $1
AND k NOT IN (SELECT k FROM o_sum o WHERE last >= $2 AND indexHint(intDiv(o.k, 1024) IN (SELECT DISTINCT intDiv(k, 1024) FROM s_country WHERE country = $1)));
-- live_idle:
SELECT count() FROM s_country WHERE country = $1 AND k NOT IN (SELECT k FROM o_key o WHERE created_at >= $2 AND indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM s_country WHERE country = $1)));
-- export:
SELECT o.id, amount_cents, status, name, rating FROM o_key o JOIN (SELECT k, name, rating FROM s_country WHERE country = 'DE' AND rating >= 4) s ON o.k = s.k
WHERE indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM s_country WHERE country = 'DE' AND rating >= 4));
-- live_crowded:
-- Beside writes, FINAL keeps each table's answer exact. The tables are not read at one instant. A Join table cannot take changes.
SET max_threads = 1, final = 1;
-- live_latest:
SELECT o.id, o.amount_cents, o.created_at, s.name FROM orders o JOIN (SELECT k, id, name FROM s_country WHERE country = $1 AND rating >= $2) s ON o.k = s.k
WHERE created_at >= {recently} ORDER BY o.created_at DESC, o.id, s.id LIMIT 100;
SELECT o.id, o.amount_cents, o.created_at, s.name FROM o_key o JOIN (SELECT k, id, name FROM s_country WHERE country = $1 AND rating >= $2) s ON o.k = s.k
WHERE indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM s_country WHERE country = $1 AND rating >= $2)) ORDER BY o.created_at DESC, o.id, s.id LIMIT 100;
-- live_buyer:
SELECT o.id, o.status, s.name, s.rating FROM o_buyer o
LEFT JOIN (SELECT k, name, toNullable(rating) AS rating FROM s_key WHERE k IN (SELECT k FROM o_buyer WHERE buyer_id = $1 AND created_at >= $2)) s ON o.k = s.k WHERE buyer_id = $1 AND created_at >= $2;
-- write:
-- A changed supplier moves in the sorted copies, so its old row gets a tombstone.
INSERT INTO keys SELECT domain, (SELECT count() FROM keys) + row_number() OVER ()
  FROM (SELECT DISTINCT if(domain = '', concat('#', id), domain) AS domain FROM file('{home}/suppliers.csv', CSV, 'id UInt32, domain String, name String, country String, rating Float64, category String, employees Int32, verified Bool, version UInt32, deleted UInt8')) WHERE joinGet(keys, 'k', domain) = 0;
INSERT INTO keys SELECT domain, (SELECT count() FROM keys) + row_number() OVER ()
  FROM (SELECT DISTINCT domain FROM file('{home}/orders.csv', CSV, 'id UInt32, domain String, buyer_id UInt32, status String, amount_cents UInt32, created_at Int64, description String, version UInt32, deleted UInt8'))
  WHERE domain != '' AND joinGet(keys, 'k', domain) = 0;
INSERT INTO suppliers
  SELECT * REPLACE (2 * {batch} - 1 AS version, 1 AS deleted)
  FROM suppliers FINAL WHERE id IN (SELECT id FROM file('{home}/suppliers.csv', CSV, 'id UInt32, domain String, name String, country String, rating Float64, category String, employees Int32, verified Bool, version UInt32, deleted UInt8'))
  UNION ALL SELECT id, joinGet(keys, 'k', if(domain = '', concat('#', id), domain)), * EXCEPT (id, version, deleted), 2 * version, deleted FROM file('{home}/suppliers.csv', CSV, 'id UInt32, domain String, name String, country String, rating Float64, category String, employees Int32, verified Bool, version UInt32, deleted UInt8')
  SETTINGS optimize_on_insert = 0, max_threads = 1, max_insert_threads = 1, final = 0;
INSERT INTO orders SELECT id, joinGet(keys, 'k', domain), * EXCEPT (id, domain) FROM file('{home}/orders.csv', CSV, 'id UInt32, domain String, buyer_id UInt32, status String, amount_cents UInt32, created_at Int64, description String, version UInt32, deleted UInt8')
  SETTINGS optimize_on_insert = 0, max_threads = 1, max_insert_threads = 1, final = 0;
-- joined:
-- The wide mix. Of the ways to join and of a shape's statements, a run takes the fastest for each shape and kind of filter.
(SELECT o.id AS id, o.k AS k, buyer_id, status, amount_cents, created_at, description, category, name, rating FROM orders o JOIN (SELECT k, category, name, rating FROM s_country WHERE {some}) s ON o.k = s.k WHERE {when});
(SELECT o.id AS id, o.k AS k, buyer_id, status, amount_cents, created_at, description, category, name, rating FROM orders o JOIN (SELECT k, category, name, rating FROM s_country WHERE {some}) s ON o.k = s.k WHERE {when} AND o.k IN (SELECT k FROM s_country WHERE {some}));
(SELECT o.id AS id, o.k AS k, buyer_id, status, amount_cents, created_at, description, category, name, rating FROM o_key o JOIN (SELECT k, category, name, rating FROM s_country WHERE {some}) s ON o.k = s.k WHERE {when} AND indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM s_country WHERE {some})));
-- trend:
SELECT 1000 * toInt64(toDateTime(date_trunc('{unit}', toDateTime(day * 86400, 'UTC')), 'UTC')), sum(n), sum(cents)
FROM (SELECT intDiv(created_at, 86400000) AS day, count() AS n, sum(amount_cents) AS cents FROM {joined} GROUP BY 1) GROUP BY 1 ORDER BY 1;
-- matrix:
SELECT a, b, sum(n), sum(cents) FROM (SELECT toString(category) AS a, toString(status) AS b, count() AS n, sum(amount_cents) AS cents FROM {joined} GROUP BY category, status)
GROUP BY ROLLUP (a, b) ORDER BY 1, 2;
-- overview:
SELECT country, count(), sum(amount_cents) FROM orders o
LEFT JOIN (SELECT k, country FROM s_country WHERE k IN (SELECT k FROM orders WHERE {when})) s ON o.k = s.k WHERE {when} GROUP BY 1 ORDER BY 1;
SELECT country, sum(n), sum(cents) FROM s_country s RIGHT JOIN (SELECT k, count() AS n, sum(amount_cents) AS cents FROM orders WHERE {when} GROUP BY 1) o ON o.k = s.k GROUP BY 1 ORDER BY 1;
-- leaders:
SELECT name, rating, sum(all_n), sum(all_cents) AS total FROM o_sum o JOIN (SELECT k, category, name, rating FROM s_country WHERE {some}) s ON o.k = s.k WHERE indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM s_country WHERE {some}))
GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 5;
-- live_leaders:
SELECT name, rating, sum(n), sum(cents) AS total
FROM (SELECT k, count() AS n, sum(amount_cents) AS cents FROM o_key o WHERE k IN (SELECT k FROM s_country WHERE {some}) GROUP BY k) o JOIN (SELECT k, category, name, rating FROM s_country WHERE {some}) s ON o.k = s.k
GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 5;
SELECT name, rating, count(), sum(amount_cents) AS total FROM {joined} GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 5;
-- reach:
SELECT category, uniqExact(buyer_id), uniqExact(k) FROM {joined} GROUP BY 1 ORDER BY 1;
-- spread:
SELECT status, min(amount_cents), max(amount_cents), toInt64(floor(avg(amount_cents) + 0.5)), quantileExactInclusive(0.5)(amount_cents) FROM {joined} GROUP BY 1 ORDER BY 1;
-- pivot:
SELECT category, sumIf(cents, month = 1), sumIf(cents, month = 2), sumIf(cents, month = 3), sumIf(cents, month = 4), sumIf(cents, month = 5), sumIf(cents, month = 6), sumIf(cents, month = 7), sumIf(cents, month = 8), sumIf(cents, month = 9), sumIf(cents, month = 10), sumIf(cents, month = 11), sumIf(cents, month = 12),
  toInt64(floor(10000.0 * sum(cents) / sum(sum(cents)) OVER ()))
FROM (SELECT category, toMonth(toDate(intDiv(created_at, 86400000))) AS month, sum(amount_cents) AS cents FROM {joined} GROUP BY 1, 2) GROUP BY 1 ORDER BY 1;
-- largest:
SELECT id, amount_cents, name FROM {joined} ORDER BY 2 {direction}, 1 LIMIT 100;
-- regions:
SELECT region, tier, count(), sum(amount_cents) FROM orders o JOIN buyers b ON o.buyer_id = b.buyer_id WHERE {when} GROUP BY 1, 2 ORDER BY 1, 2;
-- strays:
SELECT status, count(), sum(amount_cents) FROM orders WHERE {when} AND k != 0 AND k NOT IN (SELECT k FROM s_country WHERE {some}) GROUP BY 1 ORDER BY 1;
-- words:
SELECT category, count(), sum(amount_cents) FROM {joined} WHERE hasToken(description, $4) GROUP BY 1;
-- month_end:
-- From copies that were made at the cut.
SELECT category, count(), sum(amount_cents) FROM m_orders o JOIN (SELECT k, category FROM m_suppliers WHERE {some}) s ON o.k = s.k
WHERE {when} AND indexHint(intDiv(o.k, 32) IN (SELECT DISTINCT intDiv(k, 32) FROM m_suppliers WHERE {some})) GROUP BY 1;
