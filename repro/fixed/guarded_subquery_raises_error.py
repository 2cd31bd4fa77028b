"""docs/reference/sql.md: CASE, coalesce, AND and OR evaluate from left to right, and a subquery in them raises a division by zero or a bad cast only if a
row reaches it. In these statements no row does, and PostgreSQL 15 gives the rows shown, but Cutline fails."""
from lib import *

CASES = [
    ("CASE in the ON of a LEFT JOIN",
     "SELECT t.id, u.id FROM t LEFT JOIN u ON u.v = CASE WHEN t.n <> 0 THEN (SELECT max(w.v / t.n) FROM u w) END ORDER BY 1, 2", [[1, None], [2, 2], [3, 1]]),
    ("CASE within a subquery, on a column of the outer query",
     "SELECT id, (SELECT CASE WHEN t.n <> 0 THEN (SELECT max(w.v / t.n) FROM u w) END) FROM t ORDER BY 1", [[1, None], [2, 4], [3, 2]]),
    ("AND after an IN (subquery)",
     "SELECT id FROM t WHERE n IN (SELECT 1) AND id >= (SELECT min(u.v / t.n) FROM u) ORDER BY 1", [[2]]),
    ("AND within a correlated subquery",
     "SELECT id, (SELECT count(*) FROM u WHERE t.s ~ '^[0-9]+$' AND u.v = t.s::int) FROM t ORDER BY 1", [[1, 0], [2, 1], [3, 0]]),
    ("CASE before a cast of bigint to integer",
     "SELECT id, CASE WHEN big < 100 THEN (SELECT count(*) FROM u WHERE u.v = t.big::int) END FROM t ORDER BY 1", [[1, None], [2, 1], [3, 0]]),
    ("an aggregate's FILTER",
     "SELECT sum((SELECT max(u.v / t.n) FROM u)) FILTER (WHERE n <> 0) FROM t", [[6]]),
]
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"id": "integer", "n": "integer", "s": "keyword", "big": "long"}, replicas=0)
    c.create("u", 2, {"id": "integer", "v": "integer"}, replicas=0)
    c.load("t", 3, lambda i: {"id": i + 1, "n": i, "s": ["none", "2", "7"][i], "big": [2 ** 40, 4, 5][i]})
    c.load("u", 2, lambda i: {"id": i + 1, "v": 2 * i + 2})
    if c.sql(0, "SELECT count(*) FROM t, u", freshness="latest")[1].get("rows") != [[6]]: print("could not load"); raise SystemExit(2)
    failed = 0
    for name, query, expected in CASES:
        status, reply = c.sql(0, query)
        got = reply["rows"] if status == 200 else reply["error"]["reason"]
        failed += got != expected
        print("ok   " if got == expected else "WRONG", f"{name}: expected {expected}, got {got}")
print(f"BUG: {failed} of {len(CASES)} guarded subqueries fail" if failed else "ok")
raise SystemExit(1 if failed else 0)
