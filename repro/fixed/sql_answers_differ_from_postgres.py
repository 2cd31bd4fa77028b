"""Results follow PostgreSQL 15, or docs/reference/sql.md where that says otherwise, and whatever is missing gets 0A000. These statements give another answer
without a word, or an error that blames a correct statement. One line a case; 0A000 counts as behaving."""
from lib import *

BERLIN = "SET TIME ZONE 'Europe/Berlin'; "
CASES = [
    # What PostgreSQL 15 answers. The field is a timestamptz, at 12:00 UTC.
    ("a field through ::date and + interval, in Berlin", BERLIN + "SELECT count(*) FROM t WHERE at::date + interval '1 day' <= timestamptz '2024-07-01 23:00Z'", [["5"]]),
    ("a field through ::date::timestamp, in Berlin", BERLIN + "SELECT count(*) FROM t WHERE at::date::timestamp = timestamptz '2024-07-01 00:00Z'", [["0"]]),
    ("GROUP BY a cast, compared with a negative number", "SELECT id::bigint FROM t GROUP BY 1 HAVING id::bigint > -1 ORDER BY 1 LIMIT 1", [["1"]]),
    ("GROUP BY a cast, in a simple CASE", "SELECT CASE id::numeric WHEN 1 THEN 'one' END FROM t GROUP BY id::numeric ORDER BY 1 LIMIT 1", [["one"]]),
    ("GROUP BY a USING column of two integer types", "SELECT id FROM t LEFT JOIN (SELECT 1::bigint AS id) x USING (id) GROUP BY id HAVING 4 < id", [["5"]]),
    ("ORDER BY positions within IN (TABLE ...)", "WITH w AS (SELECT c, id FROM t) SELECT id FROM t WHERE (c, id) IN (TABLE w ORDER BY 1, 2 DESC LIMIT 1) "
     "OR (c, id) IN (TABLE w ORDER BY 1, 2 LIMIT 1) ORDER BY 1", [["2"], ["4"]]),
    ("OFFSET after a LIMIT in parentheses", "(SELECT id FROM t ORDER BY id LIMIT 2) OFFSET 1", [["2"], ["3"]]),
    ("LIMIT after parentheses, in a correlated subquery", "SELECT ((SELECT u.id FROM t u WHERE u.c = t.c ORDER BY u.id DESC OFFSET 0) LIMIT 1) FROM t WHERE id = 1", [["5"]]),
    ("a count with a leading zero in a regular expression", "SELECT '2024' ~ '^[0-9]{04}$'", [["t"]]),
    ("a date is no interval", "SELECT '2024-10-27' - interval '1 day'", "ERROR 22007"),
    ("SET LOCAL in a query of several statements", "SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT timestamptz '2024-01-01 00:00Z'", [["2024-01-01 09:00:00+09"]]),
]
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"id": "integer", "c": "integer", "at": "date"}, replicas=0)
    c.load("t", 5, lambda i: {"id": i + 1, "c": (i + 1) % 2, "at": "2024-07-01T12:00:00Z"})
    if c.sql(0, "SELECT count(*) FROM t", freshness="latest")[1].get("rows") != [[5]]: print("could not load"); raise SystemExit(2)
    results = []
    for name, query, expected in CASES:
        got = Pg(c, 0).query(query)
        results.append((name, expected, got, got == expected or (isinstance(got, str) and got.startswith(("ERROR 0A000", str(expected))))))
    got = c.sql(0, "SELECT date($1)", params=["2024-03-31T01:00:00Z"], time_zone="America/Havana")[1]
    got = got.get("rows") or got["error"]["sqlstate"]
    results.append(("date() of an untyped parameter with an offset, in Havana", [["2024-03-30"]], got, got in ([["2024-03-30"]], "0A000")))
    # A local time is no instant, so a Z after it names another moment than the one meant.
    got = c.sql(0, "SELECT timestamptz '2024-07-01 12:00Z'::timestamp", time_zone="Asia/Tokyo")[1]["rows"][0][0]
    results.append(("a local timestamp in JSON", "2024-07-01T21:00:00", got, not got.endswith("21:00:00Z")))
for name, expected, got, good in results: print("ok   " if good else "WRONG", f"{name}: expected {expected}, got {str(got)[:110]}")
wrong = sum(not good for *_, good in results)
print(f"BUG: {wrong} of {len(results)} statements differ" if wrong else "ok")
raise SystemExit(1 if wrong else 0)
