"""The items after IN that read no column of their own query get one type together. An uncorrelated subquery is one of them in PostgreSQL 15, which gives the rows shown.

A refusal with 0A000 passes too. With the argument `control` each subquery's value is written in its place.
"""
import sys
from lib import *

CASES = [
    ("big IN (9007199254740993, {})", "2.5::float8", [["0"]]),
    ("at::date IN ('2024-01-02 12:00', {})", "timestamp '2020-01-01'", []),
    ("n IN ('0.0', {})", "2.5", [["0"]]),
]

wrong = []
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"n": "integer", "at": "date", "big": "long"}, replicas=0)
    c.load("t", 1, lambda i: {"n": i, "at": "2024-01-02T06:00:00Z", "big": 2 ** 53})
    for test, value, rows in CASES:
        test = test.format(value if "control" in sys.argv else f"(SELECT {value})")
        got = Pg(c, 0).query(f"SELECT n FROM t WHERE {test}")
        if got != rows and not str(got).startswith("ERROR 0A000"): wrong.append(f"{test} gave {got}")
if wrong: print("BUG: " + "; ".join(wrong)); sys.exit(1)
print("ok")
