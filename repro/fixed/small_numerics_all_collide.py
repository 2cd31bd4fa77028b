"""A join, GROUP BY or DISTINCT on ordinary numerics takes quadratic time.

docs/reference/sql.md: "Equalities ... make fast joins", and a table's hash is meant to have no collisions that a client can find.
But every value of exactly two bytes has the same hash, under every seed. That is each numeric whose digits lie between 128 and
32,767, such as the prices from 1.28 to 327.67, and each text of two letters. So a join of 60,000 payments with 30,000 prices
runs into a timeout of 20 s, where the same join of larger amounts takes a fraction of a second.

With `control`, each amount is a million higher.
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say

BASE = 100_000_000 if "control" in sys.argv else 0
PRICES, PAYMENTS = 30_000, 60_000
QUERIES = [
    ("join of two scales", "SELECT count(*) FROM payments a JOIN prices p ON a.amount = p.price", PAYMENTS),
    ("join on a product", "SELECT count(*) FROM payments a JOIN prices p ON a.cents * a.quantity = p.price", PAYMENTS),
    ("group by a rounded amount", "SELECT count(*) FROM (SELECT round(amount, 2) FROM payments GROUP BY 1) t", PRICES),
]

with Cluster(1) as c:

    def money(factor: Any) -> Any:
        return {"type": "scaled_float", "scaling_factor": factor}

    for name, fields in (
        ("prices", {"price": money(100)}),
        ("payments", {"amount": money(1000), "cents": money(100), "quantity": {"type": "integer"}}),
    ):
        reply = c.call(
            0,
            "PUT",
            "/" + name,
            {"settings": {"number_of_shards": 2, "number_of_replicas": 0}, "mappings": {"properties": fields}},
        )
        if reply[0] != 200:
            print("could not stage:", brief(reply))
            sys.exit(2)
    c.green()
    c.load("prices", PRICES, lambda i: {"price": (BASE + i) / 100})
    c.load(
        "payments",
        PAYMENTS,
        lambda i: {"amount": (BASE + i % PRICES) / 100, "cents": (BASE + i % PRICES) / 100, "quantity": 1},
    )
    slow = []
    for name, query, expected in QUERIES:
        began = time.time()
        reply = c.sql(0, query, statement_timeout="20s", freshness="latest")
        took = time.time() - began
        say(f"{name}: {took:.2f} s, {brief(reply, 120)}")
        if took > 5 or reply[0] != 200 or reply[1]["rows"] != [[expected]]:
            slow.append(f"{name} ({took:.0f} s)")
print("BUG: these took over 5 s on 90,000 rows: " + ", ".join(slow) if slow else "ok")
sys.exit(1 if slow else 0)
