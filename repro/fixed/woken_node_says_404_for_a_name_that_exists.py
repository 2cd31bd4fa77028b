"""M7, M9, W7: once an alias is acknowledged no new request goes by the old meaning, `GET` is real-time on any node, and a write to a
missing index that a template matches creates it. A pause may cost time, but never a right answer.

One node is paused. Meanwhile the index `orders` is replaced by an alias of that name, as after a reindex, and a feed's old index is deleted.
All of that is acknowledged. Requests that are sent to the node afterwards get 404 as it wakes: HEAD and GET of a document that exists,
its DELETE, which leaves it there, and the feed's write, which a sink then drops. A 5xx would be fine, since clients send those again.

With the argument `control` no node is paused.
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say, spawn


def must(reply: Any) -> None:
    if reply[0] // 100 != 2:
        print("could not stage it:", brief(reply))
        sys.exit(2)


wrong: list[Any] = []
with Cluster(3, "512m") as c:
    must(
        c.call(
            0,
            "PUT",
            "/_index_template/logs",
            {"index_patterns": ["logs-*"], "template": {"mappings": {"dynamic": True}}},
        )
    )
    for name in ("orders", "orders-v2"):
        c.create(name, 1, {"n": "long"})
        c.load(name, 3, lambda i: {"n": i})
    must(c.call(0, "POST", "/logs-1/_doc", {"n": 1}))
    c.green()
    leader = next(
        int(row["name"][1:]) for row in c.call(0, "GET", "/_cat/nodes?format=json")[1] if row["cut_assembler"] == "true"
    )
    n = (leader + 1) % 3
    if "control" not in sys.argv:
        c.signal(n, "STOP")
    must(c.call(leader, "DELETE", "/orders"))
    must(c.call(leader, "PUT", "/orders-v2/_alias/orders"))
    must(c.call(leader, "DELETE", "/logs-1"))

    def ask(method: str, path: str, body: Any) -> None:
        reply = c.call(n, method, path, body)
        say(method, path, brief(reply, 110))
        if reply[0] == 404:
            wrong.append(f"{method} {path}")

    asking = [
        spawn(ask, *request)
        for request in (
            ("HEAD", "/orders/_doc/0", None),
            ("GET", "/orders/_doc/1", None),
            ("DELETE", "/orders/_doc/2", None),
            ("PUT", "/orders/_doc/3", {"n": 3}),
            ("POST", "/logs-1/_doc", {"n": 2}),
        )
    ]
    time.sleep(0.3)
    c.signal(n, "CONT")
    for thread in asking:
        thread.join()
print("BUG: 404 for " + ", ".join(sorted(wrong)) if wrong else "ok")
sys.exit(bool(wrong))
