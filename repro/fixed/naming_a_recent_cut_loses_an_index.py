"""N1, N7, Q22, Q27: with `"cut": ID` a named cut is that very cut, and a pattern at it means the indices of that time.

A search of `logs-*` gives 30 hits and a cut. One of its indices is then deleted, as retention does. `?cut=ID` now rightly gets 409.
But `PUT /_cuts/kept {"indices": ["logs-*"], "cut": ID}` is acknowledged, and notes the names of the present as those of the cut. So the
same search at `?cut=kept` gives 200, the same id of a cut, and 20 hits, for good. The second case takes an alias off an index instead.

An error from either request passes. With `control` the cut is named before the change.
"""

import sys
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end, must

CONTROL = "control" in sys.argv
wrong: list[str] = []


def check(c: Any, name: str, pattern: str, to_delete: str) -> None:
    first = c.call(0, "GET", f"/{pattern}/_search?size=0&freshness=latest")
    must(f"search {pattern}", first)
    cut, due = first[1]["cut"]["id"], first[1]["hits"]["total"]["value"]
    if not CONTROL:
        must(f"delete {to_delete}", c.call(0, "DELETE", to_delete))
    say("name the cut", brief(c.call(0, "PUT", f"/_cuts/{name}", {"indices": [pattern], "cut": cut})))
    if CONTROL:
        say(f"delete {to_delete}", brief(c.call(0, "DELETE", to_delete)))
    for asked in (cut, name):
        status, answer = c.call(0, "GET", f"/{pattern}/_search?size=0&cut={asked}")
        say(f"at {asked}", brief((status, answer), 300))
        if status == 200 and (got := answer["hits"]["total"]["value"]) != due:
            wrong.append(f"{pattern} had {due} hits at cut {cut}, and has {got} at cut {answer['cut']['id']} ({asked})")


with Cluster(1, "512m") as c:
    for index in ("logs-1", "logs-2", "logs-3", "north", "south"):
        c.create(index, 1, {"n": "long"}, replicas=0)
        c.load(index, 10, lambda i: {"n": i})
    for index in ("north", "south"):
        must("add an alias", c.call(0, "PUT", f"/{index}/_alias/live-{index}"))
    check(c, "kept", "logs-*", "/logs-1")
    check(c, "regions", "live-*", "/north/_alias/live-north")

if wrong:
    end("BUG: " + "; ".join(wrong), 1)
end("ok", 0)
