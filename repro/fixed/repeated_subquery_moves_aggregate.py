"""An outer query's aggregate is taken for the inner one's if its subquery is written twice. PostgreSQL 15 gives the rows shown.

With the argument `control` the second subquery is spelt differently.
"""
import sys
from lib import *

AGAIN = "(SELECT t.k + 0)" if "control" in sys.argv else "(SELECT t.k)"
EXPECTED = {
    f"SELECT (SELECT sum((SELECT t.k)) / count({AGAIN})) FROM t GROUP BY k ORDER BY k": [["1"], ["2"]],
    f"SELECT (SELECT (SELECT t.k) + sum({AGAIN})) FROM t GROUP BY k ORDER BY k": [["4"], ["8"]],
    f"SELECT (SELECT max((SELECT t.k)) + min({AGAIN})) FROM t": [["3"]],
}

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"k": "integer"}, replicas=0)
    c.load("t", 6, lambda i: {"k": 1 + i % 2})
    answers = {sql: Pg(c, 0).query(sql) for sql in EXPECTED}
wrong = [f"{sql} gave {got}" for sql, got in answers.items() if got != EXPECTED[sql]]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
