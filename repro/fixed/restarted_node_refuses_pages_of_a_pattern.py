"""Q21, O2: a cut that is asked for by its id can be read on any node, for 30 s after an answer last named it.

Since the fix of bug 108 a node checks a pattern or an alias against the former names that it has seen itself. One that has restarted knows
none from before, so it answers 409, "an index, an alias or a field of the search has changed", though nothing has. That lasts as long
as the cut does. The same node reads the same cut by the index's own name.

With `control` no node restarts.
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must


def keep_paging(c: Any, cut: str) -> None:
    while c.call(0, "GET", f"/logs-*/_count?cut={cut}")[0] != 0:
        time.sleep(1)


with Cluster(3, "512m") as c:
    c.create("logs-1", 2, {"n": "long"})
    c.green()
    c.load("logs-1", 10, lambda i: {"n": i})
    cut = c.call(0, "GET", "/logs-*/_search?freshness=latest")[1]["cut"]["id"]
    spawn(keep_paging, c, cut)
    if "control" not in sys.argv:
        c.stop(2, "TERM")
        c.start(2)
    c.green(2)
    time.sleep(3)
    must("the pattern on another node", c.call(0, "GET", f"/logs-*/_count?cut={cut}"))
    must("the index on that node", c.call(2, "GET", f"/logs-1/_count?cut={cut}"))
    reply = c.call(2, "GET", f"/logs-*/_count?cut={cut}")
    say("the pattern on that node", brief(reply))

if reply[0] != 200:
    end(f"BUG: a restarted node answers {reply[0]} for a cut that is in use", 1)
end("ok", 0)
