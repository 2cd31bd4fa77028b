"""Outside searches, a pattern or a list of indices is taken for one name that does not exist (W20, W19, M3).

So `DELETE /logs-*?ignore_unavailable=true` is acknowledged and deletes nothing, and a client's `exists` is false for what exists.
Date math does the same in a search. A refusal with 400 would do for each. With `control` every request has a plain name.
"""

import sys

from lib import Cluster, brief, say
from lib.verdict import end, must

control = "control" in sys.argv
wrong: list[str] = []

with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    for index in ("logs-1", "logs-2", "logs-3"):
        must(index, c.call(0, "PUT", f"/{index}", {"aliases": {"feed": {}}}))
        must("write", c.bulk(0, index, [(1, {})]))
    for several, one in (
        ("/logs-*", "/logs-1"),
        ("/logs-1,logs-2", "/logs-2"),
        ("/_alias/fee*", "/_alias/feed"),
        ("/logs-*/_alias/feed", "/logs-1/_alias/feed"),
        ("/_all/_alias/feed", "/logs-2/_alias/feed"),
    ):
        path = one if control else several
        status = c.call(0, "HEAD", path)[0]
        say("HEAD", path, status)
        if status == 404:
            wrong.append(f"HEAD {path} gives 404")
    reply = c.call(0, "GET", f"/{'logs-1' if control else '%3Clogs-1%3E'}/_count?ignore_unavailable=true")
    say("count", brief(reply))
    if reply[0] == 200 and reply[1]["count"] != 1:
        wrong.append("a name in date math's brackets counts 0 of 1")
    for several, one in (("logs-1,logs-2", "logs-1"), ("logs-*", "logs-3")):
        name = one if control else several
        reply = c.call(0, "DELETE", f"/{name}?ignore_unavailable=true")
        left = c.call(0, "GET", f"/{one}/_doc/1")
        say("DELETE", name, brief(reply), "then GET", left[0])
        if reply[0] == 200 and left[0] == 200:
            wrong.append(f"DELETE /{name} is acknowledged, and {one} still answers")
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
