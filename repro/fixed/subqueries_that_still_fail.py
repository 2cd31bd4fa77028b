"""What the first fix of bug 14 left. PostgreSQL 15 gives the rows shown, and Cutline gave an error for each."""
from lib import *

CASES = [
    ("a correlated WITH query with a LIMIT, used twice under a guard",
     "SELECT id, (WITH r AS (SELECT v / t.n AS q FROM u WHERE id >= t.id - 1 ORDER BY id LIMIT 2) SELECT count(*) FROM u"
     " WHERE CASE WHEN t.n <> 0 AND u.id > 1 THEN EXISTS (SELECT FROM r x, r y WHERE x.q = y.q) END) FROM t ORDER BY 1", [[1, 0], [2, 1], [3, 1]]),
    ("a guard that comes after 50 other subqueries of a WHERE",
     "SELECT id FROM t WHERE " + "".join(f"id + {i} > (SELECT min(v) - 9 FROM u) AND " for i in range(52))
     + "n IN (SELECT 1) AND id >= (SELECT min(u.v / t.n) FROM u)", [[2]]),
    ("90 of NOT IN, where about 300 subqueries are allowed",
     "SELECT count(*) FROM t WHERE " + " AND ".join(f"id NOT IN (SELECT v + {100 + i} FROM u)" for i in range(90)), [[3]]),
]
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"id": "integer", "n": "integer"}, replicas=0)
    c.create("u", 2, {"id": "integer", "v": "integer"}, replicas=0)
    c.load("t", 3, lambda i: {"id": i + 1, "n": i})
    c.load("u", 2, lambda i: {"id": i + 1, "v": 2 * i + 2})
    if c.sql(0, "SELECT count(*) FROM t, u", freshness="latest")[1].get("rows") != [[6]]: print("could not load"); raise SystemExit(2)
    failed = 0
    for name, query, expected in CASES:
        reply = c.sql(0, query)
        right = reply[0] == 200 and reply[1]["rows"] == expected
        failed += not right
        print("ok   " if right else "WRONG", f"{name}: expected {expected}, got {brief(reply)}")
print(f"BUG: {failed} of {len(CASES)} statements fail" if failed else "ok")
raise SystemExit(1 if failed else 0)
