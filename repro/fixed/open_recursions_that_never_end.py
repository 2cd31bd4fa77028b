"""Q9: statements over an open recursion that PostgreSQL 15 answers at once run until their timeout.

The fix of bug 161 ends "the first free number" only as NOT EXISTS or NOT IN right under a LIMIT. 0A000 passes too.
With `control` the recursion stops at 100.
"""

import sys
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end

BOUND = " WHERE n < 100" if "control" in sys.argv else ""
NUMBERS = f"WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r{BOUND}) "
CASES: list[tuple[str, Any]] = [
    ("SELECT n FROM r LEFT JOIN orders o ON o.id = n WHERE o.id IS NULL LIMIT 1", [["30"]]),
    ("SELECT EXISTS (SELECT n FROM r WHERE NOT EXISTS (SELECT FROM orders WHERE id = n))", [["t"]]),
    ("SELECT n, lag(n) OVER () FROM r LIMIT 3", [["0", None], ["1", "0"], ["2", "1"]]),
    ("SELECT n FROM r WHERE n IN (SELECT n * 2 FROM r LIMIT 5) LIMIT 3", [["0"], ["2"], ["4"]]),
]
stuck = 0
with Cluster(1, "1g") as c:
    c.create("orders", 2, {"id": "long"}, replicas=0)
    c.load("orders", 30, lambda i: {"id": i})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = '8s'; SET cutline.max_queue_wait = 0")
    for statement, due in CASES:
        got = pg.query(NUMBERS + statement)
        say(statement, "gives", got, "and PostgreSQL", due)
        stuck += isinstance(got, str) and "0A000" not in got
if stuck:
    end(f"BUG: {stuck} of {len(CASES)} statements over an open recursion gave no answer", 1)
end("ok", 0)
