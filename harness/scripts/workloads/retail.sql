-- pricing summary
SELECT l_flag, l_mode, sum(l_quantity), sum(l_price), sum(l_price * (1 - l_discount)), avg(l_quantity), avg(l_discount), count(*)
FROM line WHERE l_shipped <= date '1998-12-01' - interval '90 days' GROUP BY 1, 2;
-- cheapest supplier
SELECT s_name, p_key FROM part, supplier, stock, nation
WHERE p_key = k_part AND s_key = k_supplier AND p_size = 15 AND p_type LIKE '%7' AND s_nation = n_key AND n_region = 'region3'
AND k_cost = (SELECT min(k_cost) FROM stock, supplier, nation
              WHERE p_key = k_part AND s_key = k_supplier AND s_nation = n_key AND n_region = 'region3');
-- unshipped sales
SELECT l_sale, sum(l_price * (1 - l_discount)), o_date FROM customer, sale, line
WHERE c_segment = 'segment1' AND c_key = o_customer AND l_sale = o_key AND o_date < '1995-03-15' AND l_shipped > '1995-03-15'
GROUP BY 1, 3 ORDER BY 2 DESC, 1 LIMIT 10;
-- local volume
SELECT n_name, sum(l_price * (1 - l_discount)) FROM customer, sale, line, supplier, nation
WHERE c_key = o_customer AND l_sale = o_key AND l_supplier = s_key AND c_nation = s_nation AND s_nation = n_key
AND n_region = 'region2' AND o_date >= '1994-01-01' AND o_date < '1995-01-01' GROUP BY 1;
-- ranges
SELECT sum(l_price * l_discount) FROM line
WHERE l_shipped >= '1994-01-01' AND l_shipped < '1995-01-01' AND l_discount BETWEEN 0.05 AND 0.07 AND l_quantity < 24;
-- trade between two
SELECT a.n_name, b.n_name, extract(year FROM l_shipped), sum(l_price) FROM supplier, line, sale, customer, nation a, nation b
WHERE s_key = l_supplier AND o_key = l_sale AND c_key = o_customer AND s_nation = a.n_key AND c_nation = b.n_key
AND ((a.n_name = 'nation6' AND b.n_name = 'nation7') OR (a.n_name = 'nation7' AND b.n_name = 'nation6'))
AND l_shipped BETWEEN '1995-01-01' AND '1996-12-31' GROUP BY 1, 2, 3;
-- profit, composite key
SELECT n_name, extract(year FROM o_date), sum(l_price - k_cost * l_quantity) FROM part, supplier, line, stock, sale, nation
WHERE s_key = l_supplier AND k_supplier = l_supplier AND k_part = l_part AND p_key = l_part AND o_key = l_sale
AND s_nation = n_key AND p_name LIKE '%abc%' GROUP BY 1, 2;
-- best customers
SELECT c_key, c_name, n_name, sum(l_price) FROM customer, sale, line, nation
WHERE c_key = o_customer AND l_sale = o_key AND o_date >= '1993-10-01' AND o_date < '1994-01-01' AND l_flag = 'flag1'
AND c_nation = n_key GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1 LIMIT 20;
-- sales for each customer
SELECT sales, count(*) FROM (SELECT c_key, count(o_key) AS sales FROM customer LEFT JOIN sale ON c_key = o_customer GROUP BY 1) c GROUP BY 1;
-- below the average
SELECT sum(l_price) FROM line, part WHERE p_key = l_part AND p_brand = 'brand23' AND p_size = 7
AND l_quantity < (SELECT 0.2 * avg(l_quantity) FROM line WHERE l_part = p_key);
-- large sales
SELECT c_name, o_key, sum(l_quantity) FROM customer, sale, line
WHERE o_key IN (SELECT l_sale FROM line GROUP BY 1 HAVING sum(l_quantity) > 192) AND c_key = o_customer AND o_key = l_sale GROUP BY 1, 2;
-- three kinds of part
SELECT sum(l_price) FROM line, part
WHERE (p_key = l_part AND p_brand = 'brand12' AND l_quantity <= 11 AND p_size <= 5)
OR (p_key = l_part AND p_brand = 'brand23' AND l_quantity BETWEEN 10 AND 20 AND p_size <= 10)
OR (p_key = l_part AND p_brand = 'brand3' AND l_quantity BETWEEN 20 AND 30 AND p_size <= 15);
-- the only late supplier
SELECT s_name, count(*) FROM supplier, line a, sale, nation
WHERE s_key = a.l_supplier AND o_key = a.l_sale AND o_priority = 'priority1' AND a.l_flag = 'flag0' AND s_nation = n_key AND n_name = 'nation20'
AND EXISTS (SELECT 1 FROM line b WHERE b.l_sale = a.l_sale AND b.l_supplier <> a.l_supplier)
AND NOT EXISTS (SELECT 1 FROM line c WHERE c.l_sale = a.l_sale AND c.l_supplier <> a.l_supplier AND c.l_flag = 'flag0')
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;
-- rich and idle
SELECT c_nation, count(*) FROM customer WHERE c_balance > (SELECT avg(c_balance) FROM customer)
AND NOT EXISTS (SELECT 1 FROM sale WHERE o_customer = c_key) GROUP BY 1;
-- one customer's lines
SELECT o_key, p_name, s_name, l_quantity FROM line JOIN part ON p_key = l_part JOIN supplier ON s_key = l_supplier
JOIN sale ON o_key = l_sale JOIN customer ON c_key = o_customer WHERE c_name = 'customer4242';
-- local volume, badly ordered
SELECT c_nation, sum(l_price) FROM customer, supplier, sale, line
WHERE c_nation = s_nation AND c_key = o_customer AND l_sale = o_key AND l_supplier = s_key AND o_date >= '1994-01-01' AND o_date < '1995-01-01' GROUP BY 1;
-- two big indices
SELECT o_priority, l_mode, count(*), sum(l_price) FROM sale JOIN line ON l_sale = o_key GROUP BY 1, 2;
-- sales with a late line
SELECT o_priority, count(*) FROM sale WHERE o_date < '1994-01-01'
AND EXISTS (SELECT 1 FROM line WHERE l_sale = o_key AND l_shipped > o_date + interval '110 days') GROUP BY 1;
