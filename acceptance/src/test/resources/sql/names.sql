-- The names of result columns
SELECT id, s.qty, qty AS "Q", qty q, qty + 1, (qty), qty::text, 1::int, 'a'::text, lower(code), coalesce(qty, 0) FROM sales s WHERE id < 3
SELECT CASE WHEN paid THEN 1 END, CASE WHEN paid THEN 1 ELSE qty END, nullif(1, 2), extract(day FROM at), trim(code), date '2024-01-01', interval '1 day' FROM sales
SELECT (SELECT max(id) FROM parts), EXISTS (SELECT 1), true, 1 IN (1), count(*)
SELECT p.*, m.* FROM parts p JOIN makers m USING (id)
SELECT "size.mm", p."Grade", LABEL FROM Parts P
SELECT /* a /* nested */ comment */ id FROM parts -- and one to the end
SELECT FROM parts
error SELECT grade FROM parts
error SELECT id FROM missing
error SELECT parts.id FROM parts p
error SELECT id FROM parts, sales
error SELECT 1 FROM parts, parts
error SELECT * FROM parts JOIN sales USING (label)
error SELECT qty AS n FROM sales WHERE n > 1
error SELECT * FROM makers m, parts p JOIN sales s ON s.code = m.code
error SELECT *
error SELECT id FROM sales WHERE
error SELECT 1 < 2 < 3
unsupported INSERT INTO nothings SELECT * FROM nothings RETURNING id

-- Rare syntax is read or refused, and not called a mistake
SELECT OPERATOR(pg_catalog.-) id, pg_catalog.position(code, 'm'), pg_catalog.extract('millenniums', since) FROM makers *
unsupported SELECT ~ 1
unsupported SELECT 'a' IS NFC NORMALIZED
unsupported SELECT normalize('a', NFC)
unsupported SELECT COLLATION FOR ('a'::text)
unsupported SELECT concat(VARIADIC ARRAY['a'])
unsupported SELECT make_date(year := 2024, month := 1, day := 1)
unsupported SELECT ROW() IS NULL
unsupported SELECT 1 = ANY (ARRAY[[1], [2]])
SELECT 1 = ANY (ARRAY[]::int[])
SELECT '{1}'::int ARRAY
SELECT 1::information_schema.cardinal_number AS n
unsupported SELECT NATIONAL CHARACTER 'a'
unsupported SELECT interval '1' second(2)
unsupported SELECT id FROM ONLY (makers)
unsupported SELECT * FROM ROWS FROM (generate_series(1, 2))
unsupported SELECT U&"a" FROM (SELECT 1 AS u, 2 AS a) x

-- An outer table's column wins over an inner field that is spelt like it
SELECT mm, (SELECT count(*) FROM parts p WHERE p."size.mm" = size.mm) FROM (VALUES (8), (3), (1)) size (mm)
SELECT mm FROM (VALUES (8), (3), (1)) size (mm) WHERE NOT EXISTS (SELECT FROM parts WHERE part = size.mm)
SELECT mm, n FROM (VALUES (8), (3)) size (mm), LATERAL (SELECT count(*) AS n FROM parts WHERE "size.mm" = size.mm) q
SELECT mm, (SELECT (SELECT max(size.mm + p.id) FROM parts p) FROM makers LIMIT 1) FROM (VALUES (80), (3)) size (mm)

-- In PostgreSQL this is the later query, and not the index
unsupported WITH RECURSIVE a AS (SELECT count(*) FROM parts), parts AS (SELECT 1) SELECT * FROM a
