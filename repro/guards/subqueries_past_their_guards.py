"""What is left of bug 14. PostgreSQL 15 gives the rows shown, and Cutline an error."""
from lib import *

RISK = "(SELECT count(*) FROM t w WHERE w.id < t.big * t.big)"
EXPECTED = {
    "a WITH query with a LIMIT, used under 30 guards over rows that have a LIMIT too": (
        "SELECT sum((WITH r AS (SELECT id / t.id AS q FROM t w ORDER BY 1 LIMIT 2) SELECT "
        + " + ".join(f"CASE WHEN t.id = {i + 1} THEN (SELECT max(q) FROM r) ELSE 0 END" for i in range(30))
        + " FROM (SELECT id FROM t ORDER BY id LIMIT 1) z)) FROM t", [["1"]]),
    "an overflow behind a subquery in a CASE": (
        f"SELECT CASE WHEN (SELECT t.big < 100) THEN {RISK} ELSE 0 END FROM t ORDER BY id", [["0"], ["2"]]),
    "an overflow behind a subquery in an AND": (f"SELECT (SELECT t.big < 100) AND {RISK} > 0 FROM t ORDER BY id", [["f"], ["t"]]),
    "an overflow behind a subquery in an OR": (f"SELECT (SELECT t.big > 100) OR {RISK} > 0 FROM t", [["t"], ["t"]]),
    "an overflow behind a subquery in a coalesce": (
        f"SELECT coalesce((SELECT 1 WHERE t.big > 100), {RISK}) FROM t ORDER BY id", [["1"], ["2"]]),
    "an overflow behind a subquery in a FILTER": (f"SELECT sum({RISK}) FILTER (WHERE (SELECT t.big < 100)) FROM t", [["2"]]),
    "an overflow in the operand of ANY": (
        "SELECT CASE WHEN (SELECT t.big < 100) THEN big * big < ANY (SELECT id FROM t) ELSE true END FROM t ORDER BY id", [["t"], ["f"]]),
    "an overflow behind a condition on a query further out": (
        "SELECT (SELECT count(*) FROM t u WHERE CASE WHEN t.id = 1 THEN u.id < ANY (SELECT DISTINCT w.id + t.big * t.big FROM t w) END)"
        " FROM t ORDER BY id", [["0"], ["2"]]),
    # With other plans PostgreSQL fails these three too. The journal has the statements.
    "an inner key of a plain EXISTS": (
        "SELECT id FROM t WHERE id > 0 AND EXISTS (SELECT FROM (TABLE t LIMIT 9) w WHERE w.id >= t.id AND w.s::int = t.id)", [["1"]]),
    "an inner key over a FROM that reads an outer value": (
        "SELECT (SELECT count(*) FROM (SELECT * FROM t x WHERE x.big <= t.big + 2000000000000) w WHERE w.id >= t.id AND w.s::int = t.id)"
        " FROM t WHERE id > 0", [["1"]]),
    "an overflow behind a subquery in a WHERE": (
        f"SELECT id FROM t WHERE (SELECT t.big < 100) AND {RISK} > 0", [["1"]]),
}

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"id": "integer", "s": "keyword", "big": "long"}, replicas=0)
    c.load("t", 2, lambda i: {"id": i, "s": ["none", "1"][i], "big": [2 ** 40, 4][i]})
    if c.sql(0, "SELECT count(*) FROM t", freshness="latest")[1].get("rows") != [[2]]: print("could not load"); raise SystemExit(2)
    answers = {name: Pg(c, 0).query(sql) for name, (sql, _) in EXPECTED.items()}
wrong = [f"{name} gave {got}" for name, got in answers.items() if got != EXPECTED[name][1]]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
