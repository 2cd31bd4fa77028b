"""Q9: a correlated subquery with a LIMIT runs until the timeout, if its recursion's condition always holds.

PostgreSQL 15 answers at once. With `control` the recursion ends by itself.
"""

import sys

from lib import Cluster, Pg
from lib.verdict import end

STEP = "n < 100" if "control" in sys.argv else "n >= 0"
NUMBERS = f"WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE {STEP})"

with Cluster(1, "1g") as c:
    c.create("orders", 2, {"id": "long"}, replicas=0)
    c.load("orders", 30, lambda i: {"id": i})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = '8s'; SET cutline.max_queue_wait = 0")
    got = pg.query(f"{NUMBERS} SELECT sum((SELECT n FROM r WHERE n > t.id LIMIT 1)) FROM orders t")
if got != [["465"]]:
    end(f"BUG: {got}, where PostgreSQL gives 465", 1)
end("ok", 0)
