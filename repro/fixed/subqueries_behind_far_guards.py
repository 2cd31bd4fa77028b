"""Two forms of bug 14. PostgreSQL 15 gives the rows shown, and Cutline gave an error."""
from lib import *

EXPECTED = {
    "an inner key behind a condition on a query further out": (
        "SELECT (SELECT (SELECT count(*) FROM (TABLE t LIMIT 9) w WHERE w.id >= t.id AND w.s::int = u.id) FROM t u WHERE u.id = t.id)"
        " FROM t WHERE id > 0", [["1"]]),
    "a WITH query with a LIMIT, used under 30 guards": (
        "SELECT sum((WITH r AS (SELECT id / t.id AS q FROM t w ORDER BY 1 LIMIT 2) SELECT "
        + " + ".join(f"CASE WHEN t.id = {i + 1} THEN (SELECT max(q) FROM r) ELSE 0 END" for i in range(30)) + ")) FROM t", [["1"]]),
}

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"id": "integer", "s": "keyword"}, replicas=0)
    c.load("t", 2, lambda i: {"id": i, "s": ["none", "1"][i]})
    if c.sql(0, "SELECT count(*) FROM t", freshness="latest")[1].get("rows") != [[2]]: print("could not load"); raise SystemExit(2)
    answers = {name: Pg(c, 0).query(sql) for name, (sql, _) in EXPECTED.items()}
wrong = [f"{name} gave {got}" for name, got in answers.items() if got != EXPECTED[name][1]]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
