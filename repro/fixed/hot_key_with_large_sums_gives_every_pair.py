"""A join on a key that is hot on both sides takes every pair once a group's sum passes 2^63, such as a sum or mean of times in milliseconds.

Promised (docs/operating/resources.md, "Join indices"; promises B7 and B8): a join index only speeds joins up. Here a tenth of the suppliers
and a fifth of the orders have the domain `unknown`. The join that sums `at_ms` must take less than five times as long as the one that asks
for its maximum, which sends its keys. `control` stores seconds in place of milliseconds, so that no sum is that large.
"""

import random
import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end

SUPPLIERS, ORDERS = 150_000, 600_000
NOW = 1_800_000_000 * (1 if "control" in sys.argv else 1000)
JOIN = """SELECT s.category, count(*), {}(o.at_ms) FROM orders o JOIN suppliers s ON o.domain = s.domain
          WHERE s.rating >= 3 GROUP BY 1 ORDER BY 1"""
dice = random.Random(1)


def supplier(number: int) -> dict[str, object]:
    domain = "unknown" if number % 10 == 0 else f"d{number}"
    return {"domain": domain, "rating": dice.randint(1, 5), "category": f"c{dice.randrange(20)}"}


def order(number: int) -> dict[str, object]:
    domain = "unknown" if number % 5 == 0 else f"d{dice.randrange(SUPPLIERS)}"
    return {"domain": domain, "at_ms": NOW + number}


def timed(aggregate: str) -> float:
    before, began = c.metric(0, "cutline_joins_by_numbers_total"), time.time()
    reply = c.sql(0, JOIN.format(aggregate), max_queue_wait="0", statement_timeout="30s")
    took = time.time() - began
    by_index = c.metric(0, "cutline_joins_by_numbers_total") - before
    say(f"{aggregate}: {took:.2f} s, by the join index: {by_index > 0}, {brief(reply, 70)}")
    return took


with Cluster(1, "1g", "-Dcutline.cores=2") as c:
    c.create("suppliers", 1, {"domain": "keyword", "rating": "integer", "category": "keyword"}, replicas=0)
    c.create("orders", 2, {"domain": "keyword", "at_ms": "long"}, replicas=0)
    c.load("suppliers", SUPPLIERS, supplier, batch=20_000)
    c.load("orders", ORDERS, order, batch=20_000)
    by_keys = min(timed("max") for _ in range(3))
    times: list[float] = []
    until = time.time() + 30
    while len(times) < 2 or time.time() < until:
        times.append(timed("avg"))
        time.sleep(1)

if min(times[-2:]) > 5 * by_keys:
    end(f"BUG: the join takes {min(times[-2:]):.1f} s or more, and by its keys {by_keys:.2f} s", 1)
end("ok", 0)
