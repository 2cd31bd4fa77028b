"""Bug 108 again: pages at one cut lose a deleted index with 200, on a node that missed the index's whole life (Q22, Q21, Q27, B5).

While a node is paused, `logs-2` is made, a first page of `logs-*` is read, and `logs-2` is deleted. The node wakes and catches up. The next page gets 409
from the other nodes, and from this one half the hits. With `control` no node is paused.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.links import assembler
from lib.verdict import end, must

wrong = []
with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    leader = assembler(c)
    paused = (leader + 1) % 3
    c.create("logs-1", 1, {"k": "long"})
    c.load("logs-1", 10, lambda i: {"k": i})
    c.green()
    if "control" not in sys.argv:
        c.signal(paused, "STOP")
    time.sleep(4)
    c.create("logs-2", 1, {"k": "long"}, n=leader)
    must("documents", c.bulk(leader, "logs-2", [(i, {"k": i}) for i in range(10)]))
    status, first = c.call(leader, "POST", "/logs-*/_search?freshness=latest", {"size": 5})
    must("the first page", (status, first))
    must("deletion", c.call(leader, "DELETE", "/logs-2"))
    c.signal(paused, "CONT")
    c.green(paused)
    for n in range(3):
        status, page = c.call(n, "POST", f"/logs-*/_search?cut={first['cut']['id']}", {"from": 5, "size": 5})
        say(f"n{n}", brief((status, page)))
        if status == 200 and page["hits"]["total"] != first["hits"]["total"]:
            wrong.append(f"n{n} has {page['hits']['total']['value']} hits at a cut that had 20")
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
