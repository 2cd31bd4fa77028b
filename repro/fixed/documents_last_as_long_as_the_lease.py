"""A node that is cut off serves its shard for the 60 s of its lease, and no longer.

With `slow` it is 2 s from all the others, too far for its ordinary polls, and must never stop.
Needs gcc.
"""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.links import Links
from lib.verdict import end

links = Links(3)
with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.green()
    c.call(0, "PUT", "/t/_doc/1", {"k": 0})
    away = int(c.call(0, "GET", "/_cat/shards?format=json")[1][0]["node"][1:])
    others = [n for n in range(3) if n != away]

    def expect(status: int) -> None:
        """Of a write, a GET and a count that are sent to that node now."""
        after = time.monotonic() - began
        replies: dict[str, tuple[int, object]] = {}

        def ask(method: str, path: str, body: dict[str, int] | None = None) -> None:
            replies[f"{method} {path}"] = c.call(away, method, path, body)

        for thread in (
            spawn(ask, "PUT", "/t/_doc/1", {"k": 1}),
            spawn(ask, "GET", "/t/_doc/1"),
            spawn(ask, "GET", "/t/_count"),
        ):
            thread.join()
        for request, reply in replies.items():
            if reply[0] != status:
                end(f"BUG: {request}, sent after {after:.0f} s, got {brief(reply)}", 1)

    slow = "slow" in sys.argv
    began = time.monotonic()
    if slow:
        links.delay = {(away, n): 2 for n in others}
    else:
        links.split([away], others)
    while time.monotonic() - began < (100 if slow else 58):
        expect(200)
        time.sleep(0.5)
    say("all was served so far")
    if not slow:
        time.sleep(max(0, began + 60.5 - time.monotonic()))
        expect(503)
    links.heal()
    c.green()
    expect(200)
print("ok")
