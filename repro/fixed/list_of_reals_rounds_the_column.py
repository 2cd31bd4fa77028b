"""`IN` with a `real` in its list rounds the column to a `real`, and so matches other rows than `=` and PostgreSQL do (Q9, P1).

With `control` the list has doubles.
"""

import sys

from lib import Cluster
from lib.verdict import end, must

KIND = "float8" if "control" in sys.argv else "real"
wrong: list[str] = []

with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.create("items", 1, {"n": "long"})
    c.load("items", 5, lambda number: {"n": 100_000_000 + number})
    for condition, expected in (
        (f"n = 100000000::{KIND} OR n = 5::{KIND}", 1),
        (f"n IN (100000000::{KIND}, 5::{KIND})", 1),
        (f"n NOT IN (100000000::{KIND}, 5::{KIND})", 4),
    ):
        reply = c.sql(0, f"SELECT count(*) FROM items WHERE {condition}", freshness="latest")
        must(condition, reply)
        if reply[1]["rows"] != [[expected]]:
            wrong.append(f"{condition} counts {reply[1]['rows'][0][0]} for {expected}")
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
