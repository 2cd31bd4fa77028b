"""A subquery over two tables, with a sum in each of its keys, compared every pair of rows if it was in a CASE, an AND or a FILTER.

With the argument `control` it has no guard.
"""
import sys
from lib import *

COUNT = "(SELECT count(*) FROM t u, t v WHERE v.id = u.id + 1 AND u.id = t.id - 1)"
SUMS = [f"sum({COUNT})"] if "control" in sys.argv else [
    f"sum({COUNT}) FILTER (WHERE t.id > 0)", f"sum((t.id > 0 AND {COUNT} > 0)::int)", f"sum(CASE WHEN t.id > 0 THEN {COUNT} END)"]

with Cluster(1, "1g", "-Dcutline.cores=2") as c:
    c.create("t", 3, {"id": "integer"}, replicas=0)
    c.load("t", 30000, lambda i: {"id": i})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = 10000")
    answers = {each: pg.query(f"SELECT {each} FROM t") for each in SUMS}
wrong = [f"{each} gave {got}" for each, got in answers.items() if got != [["29999"]]]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
