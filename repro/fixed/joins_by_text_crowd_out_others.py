"""Joins by text keys fill the memory pool with builds of columns, so that they and a light query beside them are refused.

The node has too little heap for all the keys, like one of real size. The joins are at a named cut, or by a computed key.
The control has four times the heap. With `many`, eight computed joins then run at once."""

import sys
import threading
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

SUPPLIERS, ORDERS = 1_500_000, 6_000_000
JOIN = "SELECT count(*) FROM orders o JOIN suppliers s ON {} WHERE country = 3"

with Cluster(1, "2g" if "control" in sys.argv else "512m") as c:
    c.create("suppliers", 4, {"domain": "keyword", "country": "long"}, 0)
    c.create("orders", 3, {"domain": "keyword"}, 0)
    c.load("suppliers", SUPPLIERS, lambda i: {"domain": f"supplier-{i * 7919}.example.com", "country": i % 20})
    c.load("orders", ORDERS, lambda i: {"domain": f"supplier-{i * 2654435761 % SUPPLIERS * 7919}.example.com"})
    time.sleep(45)  # Merges wait for the end of a load.
    must("name a cut", c.call(0, "PUT", "/_cuts/then", {"indices": ["orders", "suppliers"]}))
    failures: list[str] = []

    def ask(query: str, count: int, cut: str) -> None:
        reply = c.sql(0, query, 150, statement_timeout="120s", **({"cut": cut} if cut else {}))
        if reply[0] != 200 or reply[1]["rows"] != [[count]]:
            failures.append(f"{query}: {brief(reply)}")

    plain, computed = "o.domain = s.domain", "lower(o.domain) = lower(s.domain)"
    for condition, cut in ((plain, ""), (computed, ""), (plain, "then"), (computed, "then")):
        began = time.time()
        join = threading.Thread(target=ask, args=(JOIN.format(condition), ORDERS // 20, cut))
        join.start()
        while join.is_alive():
            ask("SELECT count(*) FROM suppliers WHERE country = 5", SUPPLIERS // 20, "")
            time.sleep(0.1)
        say(condition, cut, f"took {time.time() - began:.1f} s; {len(failures)} failures so far")
    if "many" in sys.argv:
        joins = [threading.Thread(target=ask, args=(JOIN.format(computed), ORDERS // 20, "then")) for _ in range(8)]
        for join in joins:
            join.start()
        for join in joins:
            join.join()
end(f"BUG: {len(failures)} queries failed, such as {failures[0]}", 1) if failures else end("ok", 0)
