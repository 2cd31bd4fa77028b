"""The SQL catalog of a node that was paused for a few seconds lacks an index that another has acknowledged (M1, Q39, B5).

With `control` the index is made with an alias, so that its creation waits for the node's lease.
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say, spawn
from lib.links import assembler
from lib.verdict import end, must

QUERIES = (
    "SELECT count(*) FROM information_schema.tables WHERE table_name = 'orders'",
    "SELECT count(to_regclass('orders'))",
)
wrong: list[str] = []


def ask(query: str) -> None:
    status, reply = c.sql(paused, query)
    say(query, brief((status, reply), 90))
    if status == 200 and reply["rows"] != [[1]]:
        wrong.append(f"{query} gives {reply['rows']}")


with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    leader = assembler(c)
    paused = (leader + 1) % 3
    aliases: dict[str, Any] = {"live": {}} if "control" in sys.argv else {}
    for _ in range(4):
        for query in QUERIES:
            must("a warm node", c.sql(paused, query))
        c.green()
        c.signal(paused, "STOP")
        must("the index", c.call(leader, "PUT", "/orders", {"aliases": aliases}))
        asking = [spawn(ask, query) for query in QUERIES]
        time.sleep(0.2)
        c.signal(paused, "CONT")
        for thread in asking:
            thread.join()
        if wrong:
            break
        must("deletion", c.call(leader, "DELETE", "/orders"))
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
