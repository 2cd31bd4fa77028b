-- The shape of TPC-H at about scale 0.5: dense integer keys, a composite key, and few big shards.
CREATE TABLE nation AS SELECT i AS n_key, 'nation' || i AS n_name, 'region' || i % 5 AS n_region FROM generate_series(0, 24) i;
CREATE TABLE supplier AS SELECT i AS s_key, 'supplier' || i AS s_name, floor(25 * random())::int AS s_nation FROM generate_series(0, 4999) i;
CREATE TABLE customer AS
SELECT i AS c_key, 'customer' || i AS c_name, floor(25 * random())::int AS c_nation, 'segment' || i % 5 AS c_segment,
       floor(random() * 40000) / 4 AS c_balance
FROM generate_series(0, 74999) i;
CREATE TABLE part AS
SELECT i AS p_key, md5(i::text) AS p_name, 'brand' || floor(25 * random()) AS p_brand, 'type' || floor(150 * random()) AS p_type,
       1 + floor(50 * random())::int AS p_size
FROM generate_series(0, 99999) i;
CREATE TABLE stock AS
SELECT i / 4 AS k_part, (i / 4 + i % 4 * 1250) % 5000 AS k_supplier, floor(random() * 4000) / 4 AS k_cost FROM generate_series(0, 399999) i;
CREATE TABLE sale AS
SELECT i::bigint AS o_key, floor(50000 * random())::int AS o_customer, 'priority' || floor(5 * random()) AS o_priority,
       timestamp '1992-01-01' + i * 7919::bigint % 2400 * interval '1 day' AS o_date, floor(random() * 2000000) / 4 AS o_total
FROM generate_series(0, 749999) i;
CREATE TABLE line AS
SELECT (i / 4)::bigint AS l_sale, p AS l_part, (p + floor(4 * random())::int * 1250) % 5000 AS l_supplier,
       1 + floor(50 * random())::int AS l_quantity, floor(random() * 400000) / 4 AS l_price, floor(8 * random()) / 64 AS l_discount,
       'flag' || floor(3 * random()) AS l_flag, 'mode' || floor(7 * random()) AS l_mode,
       timestamp '1992-01-01' + (i / 4 * 7919::bigint % 2400 + floor(120 * random())) * interval '1 day' AS l_shipped
FROM (SELECT i, floor(100000 * random())::int AS p FROM generate_series(0, 2999999) i) drawn;
COMMENT ON TABLE nation IS '1'; COMMENT ON TABLE supplier IS '1'; COMMENT ON TABLE customer IS '1'; COMMENT ON TABLE part IS '1';
COMMENT ON TABLE stock IS '2'; COMMENT ON TABLE sale IS '3'; COMMENT ON TABLE line IS '3';
CREATE UNIQUE INDEX ON supplier (s_key); CREATE UNIQUE INDEX ON customer (c_key); CREATE UNIQUE INDEX ON part (p_key);
CREATE UNIQUE INDEX ON stock (k_part, k_supplier); CREATE UNIQUE INDEX ON sale (o_key); CREATE INDEX ON sale (o_customer);
CREATE INDEX ON sale (o_date); CREATE INDEX ON line (l_sale); CREATE INDEX ON line (l_part, l_supplier); CREATE INDEX ON line (l_shipped);
