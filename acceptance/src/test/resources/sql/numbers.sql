-- Operators on columns. RandomExpressionsTest covers the edge values.
SELECT id, qty / 3, qty % 3, -qty, qty - 1, qty * 1.5, qty + price, part / 2, price / 4, price * price FROM sales
SELECT 1 + 2 * 3, 2 ^ 3 ^ 2, -2 ^ 2, 7 / 2 * 2.0, - -1, 1 - -1, 2 * 1.5::integer, 1 / 3.0, 10 % 4 * 2
SELECT abs(qty), sign(price), ceil(price), floor(price), round(price), round(price::numeric, 1), trunc(price), mod(qty, 4) FROM sales
SELECT sqrt(id), power(id, 2), exp(id), ln(id + 1), log(id + 1), sqrt(id * 1.0), pi() FROM sales
SELECT greatest(qty, price, 3), least(qty, part), nullif(qty, 10), coalesce(price, qty, 0) FROM sales
error SELECT qty + 1 FROM sales
error SELECT part * 2 FROM sales
error SELECT 1 / qty FROM sales
error SELECT 1 / price FROM sales
error SELECT id FROM sales WHERE id % qty = 0
error SELECT part::int FROM sales
error SELECT round(price, 1) FROM sales

-- A branch raises no error on the rows that don't take it
SELECT CASE WHEN qty = 0 THEN NULL ELSE 100 / qty END, 100 / nullif(qty, 0), coalesce(id, 1 / qty) FROM sales
SELECT CASE qty WHEN 10 THEN 'ten' WHEN NULL THEN 'null' WHEN 0 THEN 'zero' END FROM sales
SELECT id FROM sales WHERE qty <> 0 AND 100 / qty > 10
SELECT id FROM sales WHERE qty = 0 OR 100 / qty > 10

-- A column against a constant of another type
SELECT id, qty > 2.5, qty <= 2.5, qty = 3.0, qty = 3.5, qty <> 3.5, -3.5 >= qty, qty < 3000000000 FROM sales
SELECT id FROM sales WHERE qty >= 2.5 AND qty < 1e30
SELECT id FROM sales WHERE part = 9223372036854775807::float8
SELECT id FROM sales WHERE part > 9223372036854775807
SELECT id FROM sales WHERE part >= 9223372036854775806.5
SELECT id FROM sales WHERE qty IN (3, 7.0, 4294967297, NULL)
SELECT id FROM sales WHERE qty NOT IN (3, 7)
SELECT id FROM sales WHERE qty NOT IN (3, NULL)
SELECT id FROM sales WHERE qty IN (id, part, 10)
SELECT id FROM makers WHERE rating = 0
SELECT id FROM makers WHERE rating < 0 OR rating IN (4.5, '-0')
SELECT id FROM makers WHERE rating < 'NaN'
SELECT id, qty BETWEEN 1 AND 7, qty NOT BETWEEN part AND 7, qty BETWEEN SYMMETRIC 7 AND 1 FROM sales
SELECT id FROM sales WHERE qty > ?{double 2.5} AND price < ?{numeric 99.99} AND part IN (?{int 1}, ?{any 2})
unsupported SELECT '0x10'::float8
error SELECT '0xg'::float8
SELECT 1e23::float8::text, 2e23::float8::text, 8.41e21::float8::text, 1e22::float8::text, 5e-324::float8::text, 1e-323::float8::text, 1.7976931348623157e308::float8::text

-- Whole batches of doubles, and constant thresholds
error SELECT price * 1e305 FROM sales WHERE price IS NOT NULL
error SELECT price * 5e-324::float8 FROM sales WHERE price IS NOT NULL
SELECT price * 0, 1 - price, price - price, (price * -0.0::float8)::text FROM sales WHERE price IS NOT NULL
SELECT width_bucket(qty, ARRAY[0, 3, 3, 10]), width_bucket(price, ARRAY[-0.0, 2.5, 'NaN']::float8[]) FROM sales

-- No comparison with a real rounds its other side.
SELECT n, n IN (100000000::real, 5::real), n NOT IN (100000000::real, 5), n::bigint IN (100000001, 5::real, NULL) FROM generate_series(100000000, 100000004) g (n)
SELECT 19.99 IN (19.99::real, 5::real), 19.99::real IN (19.99, 5), '19.99' IN (19.99::real, 5), 19.99::float8 IN (19.99::real, 5), 1e50 IN (1::real, 2)
SELECT n, n IN (SELECT 100000000::real), n IN (VALUES (100000000::real), (5)), n = ANY (ARRAY[100000000::real, 5]), (n, 1) IN ((100000000::real, 1), (5, 1)) FROM generate_series(100000000, 100000004) g (n)
SELECT n, CASE n WHEN 100000000::real THEN 1 END, n IS DISTINCT FROM 100000000::real, n BETWEEN 5::real AND 100000000::real, nullif(n, 100000000::real) FROM generate_series(100000000, 100000004) g (n)
SELECT count(*) FROM generate_series(100000000, 100000004) g (n) JOIN (VALUES (100000000::real)) r (n) USING (n)
