"""A sorted WITH query that is used twice loses its order when it outgrows memory, so a LIMIT or a window over it gives other rows.

Promised (docs/reference/sql.md, "The order of an input"; Q9, P1): the order of a sorted subquery or of a recursion decides a LIMIT, an aggregate or a
window that has no ORDER BY, and work that goes on on disk gives the same answer.
Such a WITH query is run once and kept as a table. When that table moves to disk, the batches that it holds are written last first, while the
plan still counts on their order. So the "top three" come from the middle, with no error. All settings are the defaults.

PostgreSQL 15's answer passes, and so does 53200. `control` keeps 1,000 rows, which stay in memory.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

ORDERS = 500_000
KEPT = 1_000 if "control" in sys.argv else 450_000
TOP = f"WITH top AS (SELECT amount, note FROM orders ORDER BY amount DESC LIMIT {KEPT}) "
CASES = [
    (
        TOP
        + "SELECT 'best' AS what, amount FROM (SELECT amount FROM top LIMIT 3) best UNION ALL SELECT 'noted', count(note) FROM top ORDER BY 1, 2",
        [["best", str(ORDERS - 2)], ["best", str(ORDERS - 1)], ["best", str(ORDERS)], ["noted", str(KEPT)]],
    ),
    (
        TOP
        + "SELECT amount, (SELECT count(note) FROM top) FROM (SELECT amount, row_number() OVER () AS place FROM top) ranked WHERE place = 1",
        [[str(ORDERS), str(KEPT)]],
    ),
]
wrong = 0

with Cluster(1) as c:
    c.create("orders", 2, {"amount": "long", "note": "keyword"}, replicas=0)
    c.load(
        "orders",
        ORDERS,
        lambda i: {"amount": i * 7 % ORDERS + 1, "note": f"Deliver order {i:06} between eight and twelve. " * 6},
    )
    pg = Pg(c, 0)
    pg.query("SET cutline.max_queue_wait = 0; SET cutline.freshness = latest")
    for query, expected in CASES:
        answer = pg.query(query)
        say(query, "gave", answer, "and PostgreSQL", expected)
        if isinstance(answer, str) and "53200" not in answer:
            end(f"could not stage: {answer}", 2)
        wrong += answer != expected and not isinstance(answer, str)

if wrong:
    end(f"BUG: {wrong} statements took their first rows from the middle of a sorted WITH query", 1)
end("ok", 0)
