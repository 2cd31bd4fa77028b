"""B5, W12: a slow node costs time, yet one that has not met a group's leader never finds it, and fails every write with 503.

One follower's links are 1.2 s slower each way. One small document is written through it, and nobody else does anything. With `control` that
node has written to the index once before it turned slow. Needs gcc."""

import sys
import time

from lib import Cluster, brief, say
from lib.links import Links, assembler
from lib.verdict import end, must

DELAY = 1.2
links = Links(3)

with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    if "control" in sys.argv:
        must("an earlier write", c.bulk(slow, "t", [(0, {"k": 1})]))
    links.delay = {pair: DELAY for other in (leader, sound) for pair in ((slow, other), (other, slow))}
    time.sleep(3)
    reply = c.call(slow, "PUT", "/t/_doc/1", {"k": 1})

say(brief(reply))
if reply[0] != 201:
    end(f"BUG: a lone write through a node with a round trip of {2 * DELAY} s got {reply[0]}", 1)
end("ok", 0)
