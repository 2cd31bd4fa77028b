"""P6: with one node killed, no query to another node fails.

A template gives each day's index the alias `logs`. One of three nodes dies, and then the first write of a new day arrives. Since the fix of
bug 194 that index stays closed until the dead node's lease has lapsed, but it is in the alias at once. For those ten seconds every `_count`
of the alias gets 503, searches of it wait, and health is red.

With `control` no node dies.
"""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

TEMPLATE = {
    "index_patterns": ["logs-*"],
    "template": {"settings": {"number_of_shards": 2}, "aliases": {"logs": {}}},
}

with Cluster(3, "512m") as c:
    c.green()
    must("template", c.call(0, "PUT", "/_index_template/logs", TEMPLATE))
    must("first day", c.bulk(0, "logs-1", [(1, {"n": 1})]))
    c.green()
    if "control" not in sys.argv:
        c.stop(2)
    while c.call(0, "GET", "/logs/_count")[0] != 200:
        time.sleep(0.1)
    writer = spawn(c.bulk, 1, "logs-2", [(2, {"n": 2})])
    failed: list[float] = []
    while writer.is_alive():
        reply = c.call(0, "GET", "/logs/_count")
        if reply[0] != 200:
            if not failed:
                say(brief(reply))
            failed.append(time.monotonic())
        time.sleep(0.1)

span = failed[-1] - failed[0] if failed else 0
say(f"{len(failed)} counts failed, over {span:.1f} s")
if span > 5:
    end(f"BUG: with one node dead, every count of the alias failed for {span:.1f} s", 1)
end("ok", 0)
