-- The tables that the cases read. A varchar becomes a keyword field. An id is its row's position, and so its _id.
CREATE TABLE makers (id int, code varchar, name varchar, country varchar, rating float8, active boolean, since timestamp, about text);
INSERT INTO makers VALUES
  (0, 'm0', 'Acme', 'DE', 4.5, true, '2020-01-31 10:00:00', 'Steel bolts, and nuts'),
  (1, 'm1', 'acme', 'DE', 3, false, '2021-02-28 23:59:59.999', 'copper wire'),
  (2, 'm2', 'Zoë & Co', 'FR', NULL, true, '1969-12-31 23:59:59.5', 'STEEL wire'),
  (3, 'm3', '～', 'JP', 4.5, NULL, NULL, NULL),
  (4, NULL, '😀', NULL, 0, true, '2024-02-29', ''),
  (5, 'm1', '100%_sure', 'FR', '-0', false, '2024-12-30 12:00:00', 'nuts'),
  (6, '', '', 'US', -1.25, true, '2024-03-01', 'paper');
CREATE TABLE sales (id int, code varchar, part bigint, qty int, price float8, paid boolean, at timestamp, country varchar);
INSERT INTO sales VALUES
  (0, 'm0', 1, 10, 2.5, true, '2024-02-29', 'DE'),
  (1, 'm0', 1, 10, 2.5, true, '2024-02-29', 'DE'),
  (2, 'm0', 2, 3, 100, false, '2024-03-01 08:30:00', 'FR'),
  (3, 'm1', 2, NULL, 4.5, true, '2024-03-01', 'FR'),
  (4, 'm2', 3, -4, NULL, NULL, '2023-12-31 23:59:59.999', NULL),
  (5, NULL, NULL, 7, 0, false, NULL, 'DE'),
  (6, 'gone', 9223372036854775807, 2147483647, 3, true, '2024-01-15', 'US'),
  (7, 'm2', 9223372036854775807, 2147483647, 0.25, true, '2024-01-15 00:00:00.001', 'FR'),
  (8, '', 4294967297, 0, -1.25, false, '1969-12-31 23:59:59.5', 'US'),
  (9, 'M0', 4, 1, 1000000, NULL, '2024-12-30 12:00:00', NULL);
CREATE TABLE parts (id int, part int, label varchar, parent int, "size.mm" float8, "Grade" varchar);
INSERT INTO parts VALUES
  (0, 1, 'bolt', NULL, 8, 'A'), (1, 2, 'nut', 1, 8, 'B'), (2, 3, 'wire', 1, 0.5, NULL), (3, 5, 'washer', 2, NULL, 'A'),
  (4, NULL, 'm0', 9, 3, 'C');
CREATE TABLE nothings (id int, code varchar, qty int);
