"""Q9: "the next free number after each row" runs until its timeout. PostgreSQL 15 answers at once.

The fix of bug 205 stops an open recursion in a correlated subquery only if plain filters alone stand above it.
With `control` the recursion stops at 100.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

BOUND = " WHERE n < 100" if "control" in sys.argv else ""
NUMBERS = f"WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r{BOUND})"
CASES = [
    ("SELECT n FROM r WHERE n > t.id LIMIT 1", "465"),
    ("SELECT n FROM r WHERE n > t.id AND n NOT IN (SELECT id FROM orders) LIMIT 1", "900"),
    ("SELECT n FROM r WHERE n > t.id AND NOT EXISTS (SELECT FROM orders o WHERE o.id = n) LIMIT 1", "900"),
    ("SELECT lead(n) OVER () FROM r WHERE n > t.id LIMIT 1", "495"),
]
stuck = 0
with Cluster(1, "1g") as c:
    c.create("orders", 2, {"id": "long"}, replicas=0)
    c.load("orders", 30, lambda i: {"id": i})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = '8s'; SET cutline.max_queue_wait = 0")
    for subquery, due in CASES:
        got = pg.query(f"{NUMBERS} SELECT sum(({subquery})) FROM orders t")
        say(subquery, "gives", got, "where", due, "is due")
        stuck += got != [[due]]
if stuck:
    end(f"BUG: {stuck} of {len(CASES)} subqueries over an open recursion gave no answer", 1)
end("ok", 0)
