"""In a subquery behind a CASE or an AND, a condition with a sum no longer kept rows from a cast. PostgreSQL 15 gives the counts shown.

With the argument `control` the conditions have no sum.
"""
import sys
from lib import *

SOUND, LATER = ("o.id > 3", "o.id > t.far") if "control" in sys.argv else ("o.id - 3 > 0", "o.id > t.id + 3")
EXPECTED = {
    f"t.id > 0 AND EXISTS (SELECT 1 FROM t o WHERE o.x::int = t.id AND {SOUND})": "4",
    f"CASE WHEN t.id > 0 THEN (SELECT count(*) FROM t m WHERE m.id > ALL"
    f" (SELECT o.id FROM t o WHERE m.id > t.id AND {LATER} AND o.x::int = t.id)) > 0 END": "7",
}

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"id": "integer", "far": "integer", "x": "keyword"}, replicas=0)
    c.load("t", 8, lambda i: {"id": i, "far": i + 3, "x": str(i) if i > 3 else "bad"})
    answers = {test: Pg(c, 0).query(f"SELECT sum(({test})::int) FROM t") for test in EXPECTED}
wrong = [f"{test} gave {got}" for test, got in answers.items() if got != [[EXPECTED[test]]]]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
