"""`_count` and `GET` of an alias miss an acknowledged document, on a node that was paused for a few seconds (W9, W7, M1, B5).

A template gives each `feed-*` the alias `feeds`. Two writers race to the new `feed-2`. The first makes it, and waits until every node knows the alias.
The second finds it there, and is acknowledged at once. The woken node still holds its lease, and takes `feeds` for `feed-1` alone.
With `control` there is one writer.
"""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.links import assembler
from lib.verdict import end, must

wrong: list[str] = []


def write(n: int, path: str) -> None:
    reply = c.call(n, "PUT", path, {"k": 1})
    say(path, brief(reply))
    if reply[0] != 201:
        end(f"could not stage: {path}", 2)


def count() -> None:
    status, reply = c.call(paused, "GET", "/feeds/_count")
    say("count", status, reply)
    if status == 200 and reply["count"] < 2:
        wrong.append(f"_count gives {reply['count']} after 2 documents were acknowledged")


def get() -> None:
    status, reply = c.call(paused, "GET", "/feeds/_doc/2")
    say("GET", brief((status, reply)))
    if status == 404:
        wrong.append("GET gives 404")


with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    template = {"mappings": {"properties": {"k": {"type": "long"}}}, "aliases": {"feeds": {}}}
    must("template", c.call(0, "PUT", "/_index_template/feed", {"index_patterns": ["feed-*"], "template": template}))
    leader = assembler(c)
    paused = (leader + 1) % 3
    write(paused, "/feed-1/_doc/1")
    must("count", c.call(paused, "GET", "/feeds/_count"))
    c.green()
    c.signal(paused, "STOP")
    if "control" not in sys.argv:
        spawn(c.call, leader, "PUT", "/feed-2/_doc/3", {"k": 1})
        time.sleep(0.2)
    write(leader, "/feed-2/_doc/2")
    reading = [spawn(count), spawn(get)]
    time.sleep(0.1)
    c.signal(paused, "CONT")
    for thread in reading:
        thread.join()
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
