"""`count(j.*)` over a join with an alias counts only the rows that have its first index. PostgreSQL 15 gives the rows shown.

A refusal with 0A000 passes too. With the argument `control` it is `count(*)`, which PostgreSQL answers alike.
"""
import sys
from lib import *

counted = "*" if "control" in sys.argv else "j.*"
CASES = [
    (f"SELECT count({counted}) FROM (a RIGHT JOIN b ON a.id = b.id) j", [["5"]]),
    (f"SELECT count({counted}) FROM (a FULL JOIN b USING (id)) j", [["5"]]),
    (f"SELECT count({counted}) FROM ((SELECT id FROM b) s LEFT JOIN a USING (id)) j", [["5"]]),
]

wrong = []
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    for name, count in ("a", 2), ("b", 5):
        c.create(name, 2, {"id": "integer"}, replicas=0)
        c.load(name, count, lambda i: {"id": i})
    for query, rows in CASES:
        got = Pg(c, 0).query(query)
        if got != rows and not str(got).startswith("ERROR 0A000"): wrong.append(f"{query} gave {got}")
if wrong: print("BUG: " + "; ".join(wrong)); sys.exit(1)
print("ok")
