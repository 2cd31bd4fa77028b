"""Bug 112 again, for a write that brings a new field (M7, M9, B5).

One node is paused. Meanwhile the dynamic index `orders` is replaced by an alias of that name, and a feed's old index is deleted. All of that is
acknowledged. Writes that are sent to the node afterwards get 404 as it wakes, which a sink drops. A 5xx would be fine.
With `control` the writes have no new field.
"""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.links import assembler
from lib.verdict import end, must

DYNAMIC = {"mappings": {"dynamic": True, "properties": {"n": {"type": "long"}}}}
DOCUMENT = '{"n": 1}' if "control" in sys.argv else '{"n": 1, "added": 2}'
wrong: list[str] = []


def write(path: str, body: str) -> None:
    status, reply = c.call(paused, "POST", path, body)
    say(path, brief((status, reply)))
    if (reply["items"][0]["index"]["status"] if "items" in reply else status) == 404:
        wrong.append(path)


with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    must("template", c.call(0, "PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "template": DYNAMIC}))
    for name in ("orders", "orders-v2", "logs-1"):
        must(name, c.call(0, "PUT", f"/{name}", DYNAMIC))
    c.green()
    leader = assembler(c)
    paused = (leader + 1) % 3
    must("a warm node", c.bulk(paused, "orders", [(1, {"n": 1})]))
    c.signal(paused, "STOP")
    must("deletion", c.call(leader, "DELETE", "/orders"))
    must("alias", c.call(leader, "PUT", "/orders-v2/_alias/orders"))
    must("deletion", c.call(leader, "DELETE", "/logs-1"))
    writing = [
        spawn(write, "/orders/_doc", DOCUMENT),
        spawn(write, "/logs-1/_doc", DOCUMENT),
        spawn(write, "/orders/_bulk", f'{{"index":{{}}}}\n{DOCUMENT}\n'),
    ]
    time.sleep(0.3)
    c.signal(paused, "CONT")
    for thread in writing:
        thread.join()
end(*(("BUG: 404 for " + ", ".join(sorted(wrong)), 1) if wrong else ("ok", 0)))
