-- Written by hand in the forms that Grafana's macros expand to: $__timeFilter, $__timeFrom, $__timeGroupAlias, $__time,
-- $__unixEpochFilter and $__unixEpochGroup; then a template variable's query and its use, and the version check.
SELECT floor(extract(epoch from at)/300)*300 AS "time", country AS metric, avg(price) FROM sales WHERE at BETWEEN '2023-12-01T00:00:00.123Z' AND '2024-12-31T00:00:00Z' GROUP BY 1, 2 ORDER BY 1, 2
SELECT floor(extract(epoch from s.at)/0.5)*0.5 AS "time", sum(s.qty) FROM sales s JOIN makers m USING (code) WHERE s.at >= '2024-01-01T00:00:00Z' GROUP BY 1 ORDER BY 1
SELECT at AS "time", extract(epoch from at) AS "seconds", price FROM sales WHERE qty >= 0 AND qty <= 1700000000 ORDER BY 1, 3
SELECT floor((qty)/60)*60 AS "time", count(*) FROM sales GROUP BY 1 ORDER BY 1
SELECT DISTINCT country AS __text, country AS __value FROM makers
SELECT COUNT(qty), country FROM sales WHERE (country IN ('DE','FR') AND code ~ '^(m0|m1)$') GROUP BY country LIMIT 50
SELECT current_setting('server_version_num')::int/10000 > 9 AS recent
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'
-- Written by hand in the forms of Metabase's query builder: raw rows, time buckets, relative dates, bins, joins, shares.
/* Metabase */ SELECT "public"."sales"."id" AS "id", "public"."sales"."at" AS "at" FROM "public"."sales" LIMIT 2000
SELECT TRUE AS "_" FROM "public"."sales" WHERE 1 <> 1 LIMIT 0
SELECT DATE_TRUNC('month', "public"."sales"."at") AS "at", COUNT(*) AS "count" FROM "public"."sales" GROUP BY DATE_TRUNC('month', "public"."sales"."at") ORDER BY DATE_TRUNC('month', "public"."sales"."at") ASC
SELECT (DATE_TRUNC('week', ("public"."sales"."at" + INTERVAL '1 day')) + INTERVAL '-1 day') AS "at", SUM("public"."sales"."qty") AS "sum" FROM "public"."sales" GROUP BY (DATE_TRUNC('week', ("public"."sales"."at" + INTERVAL '1 day')) + INTERVAL '-1 day') ORDER BY (DATE_TRUNC('week', ("public"."sales"."at" + INTERVAL '1 day')) + INTERVAL '-1 day') ASC
SELECT CAST("public"."sales"."at" AS date) AS "at", count(distinct "public"."sales"."code") AS "count" FROM "public"."sales" WHERE ("public"."sales"."at" >= CAST((NOW() + INTERVAL '-9000 day') AS date)) AND ("public"."sales"."at" < CAST(NOW() AS date)) GROUP BY CAST("public"."sales"."at" AS date) ORDER BY CAST("public"."sales"."at" AS date) ASC
SELECT CAST(extract(hour from "public"."sales"."at") AS integer) AS "at", COALESCE(NULLIF(((CAST(extract(isodow from "public"."sales"."at") AS integer) + 1) % 7), 0), 7) AS "day", COUNT(*) AS "count" FROM "public"."sales" GROUP BY 1, 2
SELECT ((FLOOR((("public"."sales"."price" - -2.0) / 12.5)) * 12.5) + -2.0) AS "price", COUNT(*) AS "count" FROM "public"."sales" GROUP BY ((FLOOR((("public"."sales"."price" - -2.0) / 12.5)) * 12.5) + -2.0)
SELECT "makers__via__code"."name" AS "makers__via__code__name", AVG("public"."sales"."price") AS "avg" FROM "public"."sales" LEFT JOIN "public"."makers" AS "makers__via__code" ON "public"."sales"."code" = "makers__via__code"."code" WHERE LOWER("makers__via__code"."name") LIKE ?{text %c%} GROUP BY "makers__via__code"."name" ORDER BY "avg" DESC, "makers__via__code"."name" ASC
SELECT CAST(SUM(CASE WHEN "source"."paid" = TRUE THEN 1 ELSE 0.0 END) AS float) / NULLIF(COUNT(*), 0) AS "share" FROM (SELECT "public"."sales"."paid" AS "paid", SUBSTRING("public"."sales"."code", 1, 1234) AS "substring1" FROM "public"."sales" WHERE "public"."sales"."at" >= timestamp with time zone '2024-01-01 00:00:00.000Z') AS "source"
-- Its standard deviation, median and cumulative sum.
SELECT STDDEV_POP("public"."sales"."price") AS "stddev" FROM "public"."sales"
SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "public"."sales"."price") AS "median" FROM "public"."sales"
SELECT "id", SUM(SUM("qty")) OVER (ORDER BY "id" ASC ROWS UNBOUNDED PRECEDING) AS "sum" FROM "public"."sales" GROUP BY "id"
