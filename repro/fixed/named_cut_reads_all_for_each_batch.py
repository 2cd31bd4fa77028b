"""A join at a named cut visits every order once for each batch of keys, however few match. The control names no cut."""

import sys
import time

from lib import Cluster, say
from lib.verdict import end, must

ORDERS = 2_500_000
with Cluster(1, "1g") as c:
    settings = {"number_of_shards": 1, "number_of_replicas": 0, "max_terms_count": 100}
    must(
        "create",
        c.call(0, "PUT", "/orders", {"settings": settings, "mappings": {"properties": {"k": {"type": "keyword"}}}}),
    )
    c.create("suppliers", 1, {"k": "keyword"}, 0)
    c.load("suppliers", 500, lambda i: {"k": f"s{i}"})
    c.load("orders", ORDERS, lambda i: {"k": f"s{i % 50_000}"})
    must("name a cut", c.call(0, "PUT", "/_cuts/then", {"indices": ["orders", "suppliers"]}))
    # With the id, it goes by its keys and not by the cut's join index.
    query = "SELECT max(orders._id) FROM orders JOIN suppliers USING (k)"
    visited = 0
    # Only a merge makes a large segment, and that comes some time after the load.
    until = time.time() + 150
    while visited <= ORDERS and time.time() < until:
        time.sleep(10)
        reply = c.sql(0, query) if "control" in sys.argv else c.sql(0, query, cut="then")
        must("join", reply)
        visited = reply[1]["stats"]["docs_visited"]["orders"]
    say("orders visited:", visited)
end(f"BUG: {visited} visits for 25,000 matches among {ORDERS} orders", 1) if visited > ORDERS else end("ok", 0)
