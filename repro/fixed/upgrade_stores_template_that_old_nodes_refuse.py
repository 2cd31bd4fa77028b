"""docs/operating/operations.md, U1, U2 and M9: until `finish-upgrade` the nodes store only what the earlier build reads, and a feature that needs more
is refused. A write to a missing index that a template matches creates it.

At wire level 6 an upgraded node accepts a template with `"date_detection": false`, as Logstash's for ECS has. The earlier build cannot read
it. So on each node that is not yet upgraded, or has gone back, the write that should create the next index gets 400, for which Logstash drops
its events. Before the template was replaced, such writes worked.

EARLIER is a built checkout of 10d010e9, which is otherwise built from history. With the argument `control` the template lacks that option."""

import os
import sys
from typing import Any

import lib
from lib import PRODUCT, Cluster, brief, say
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]
EARLIER = os.environ.get("EARLIER") or __import__("rolling_upgrade").built_from_history("10d010e9")


def restart(c: Cluster, n: Any, build: Any) -> None:
    c.stop(n, "TERM")
    lib.PRODUCT = build
    c.start(n)
    c.green()


def template(**options: Any) -> Any:
    return {"index_patterns": ["logs-*"], "template": {"mappings": {"dynamic": True, **options}}}


lib.PRODUCT = EARLIER
with Cluster(3, "512m") as c:
    must("template", c.call(0, "PUT", "/_index_template/logs", template()))
    restart(c, 2, PRODUCT)
    say("wire level", c.call(2, "GET", "/_cluster/health")[1].get("wire_level"))
    say(
        "the upgraded node is sent a new template:",
        brief(c.call(2, "PUT", "/_index_template/logs", template(date_detection=CONTROL))),
    )
    replies = {"a node that is not yet upgraded": c.call(0, "PUT", "/logs-1/_doc/1", {"message": "a"})}
    restart(c, 2, EARLIER)
    replies["the node that has gone back"] = c.call(2, "PUT", "/logs-2/_doc/1", {"message": "a"})
for where, reply in replies.items():
    say("a first write on", where, "gets", brief(reply, 150))
refused = [where for where, reply in replies.items() if reply[0] != 201]
end("BUG: the stored template fails writes on " + ", and on ".join(refused) if refused else "ok", 1 if refused else 0)
