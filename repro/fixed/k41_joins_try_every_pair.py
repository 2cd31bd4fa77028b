"""Ordinary joins that try every pair of rows, and so run into the timeout (Q9).

`control` writes each in a way that has keys.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

ROWS = 100_000
CASES = [
    (
        f"SELECT count(*) FROM (SELECT n FROM t ORDER BY n LIMIT {ROWS}) a JOIN t b ON a.n = b.n OR a.n = b.m",
        "SELECT count(*) FROM t a JOIN t b ON a.n = b.n OR a.n = b.m",
    ),
    (
        "SELECT count(b.n) FROM t a LEFT JOIN t b ON b.n = ANY (ARRAY[a.n] || a.m)",
        "SELECT count(b.n) FROM t a JOIN t b ON b.n = ANY (ARRAY[a.n] || a.m)",
    ),
]
slow = 0

with Cluster(1) as c:
    c.create("t", 2, {"n": "long", "m": "long"}, replicas=0)
    c.load("t", ROWS, lambda i: {"n": i, "m": -1 - i})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = '5s'; SET cutline.freshness = latest")
    for statement, control in CASES:
        answer = pg.query(control if "control" in sys.argv else statement)
        say(statement, "gave", answer)
        slow += answer != [[str(ROWS)]]

end(f"BUG: {slow} of {len(CASES)} joins did not end" if slow else "ok", 1 if slow else 0)
