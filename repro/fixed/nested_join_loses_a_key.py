"""An inner join of three tables on equalities tries nearly every pair of rows, if a nested table's documents are written last.

Promised (docs/reference/sql.md, "What is fast"; Q9): inner joins are ordered by cost, and equalities make fast joins.
In `lines JOIN contracts ON currency JOIN orders ON _id AND supplier`, the orders are moved into the scan of their lines, below the join to
the contracts. Their equality with the contracts stays above that join, as a filter. So it joins by the currency alone: 5 billion pairs for
100,000 rows.

It passes if the statement takes under 5 s, or under 20 times as long as with the orders written first. `control` writes them first.
"""

import sys
import time
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end, must

ROWS = 100_000
FIRST = """SELECT count(*) FROM orders o JOIN "orders.lines" l ON o._id = l._id
           JOIN contracts c ON c.currency = l.currency AND c.supplier = o.supplier"""
LAST = """SELECT count(*) FROM "orders.lines" l JOIN contracts c ON c.currency = l.currency
          JOIN orders o ON o._id = l._id AND c.supplier = o.supplier"""


def timed(pg: Any, query: Any) -> Any:
    began = time.time()
    return pg.query(query), time.time() - began


with Cluster(1) as c:
    c.create("contracts", 2, {"supplier": "long", "currency": "keyword"}, replicas=0)
    c.create("orders", 2, {"supplier": "long"}, replicas=0)
    must(
        "map the lines",
        c.call(
            0,
            "PUT",
            "/orders/_mapping",
            {"properties": {"lines": {"type": "nested", "properties": {"currency": {"type": "keyword"}}}}},
        ),
    )
    c.load("contracts", ROWS, lambda i: {"supplier": i, "currency": ["EUR", "USD"][i % 2]})
    c.load("orders", ROWS, lambda i: {"supplier": i, "lines": [{"currency": ["EUR", "USD"][i % 2]}]})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = '20s'; SET cutline.max_queue_wait = 0; SET cutline.freshness = latest")
    pg.query(FIRST)
    expected, usual = timed(pg, FIRST)
    if expected != [[str(ROWS)]]:
        end(f"could not stage: {expected}", 2)
    answer, took = timed(pg, FIRST if "control" in sys.argv else LAST)

say(f"{expected} in {usual:.2f} s with the orders first, and then {answer} in {took:.2f} s")
if answer != expected or took > max(5, 20 * usual):
    end(f"BUG: a join on equalities took {took:.0f} s or more, and {usual:.2f} s in another order", 1)
end("ok", 0)
