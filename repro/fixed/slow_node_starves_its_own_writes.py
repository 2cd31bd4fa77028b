"""W28: a document that many clients write starves none of them.

One follower's links are 0.55 s slower each way. Three clients write one document through it, once each and 0.1 s apart, and nobody else does
anything. The leader sends two of those writes back for 20 s, each because of the other, and both get 503.

With `count` there is one write of a new document, while a client of another node asks for `_count` twice a second. With `control` the three
clients write three documents. Needs gcc."""

import sys
import time

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end, must

DELAY = 0.55
PATIENCE = 12
"""Eleven round trips. A lone write takes one."""
links = Links(3)
outcomes: list[tuple[int, float]] = []
ids = ["new"] if "count" in sys.argv else ["1", "2", "3"] if "control" in sys.argv else ["1", "1", "1"]


def write(doc: str) -> None:
    sent = time.time()
    status, _ = c.call(slow, "PUT", f"/t/_doc/{doc}", {"k": 1})
    outcomes.append((status, round(time.time() - sent, 1)))


def count() -> None:
    while not outcomes:
        c.call(leader, "GET", "/t/_count")
        time.sleep(0.5)


with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", 10, lambda _: {"k": 0})
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    links.delay = {pair: DELAY for other in range(3) if other != slow for pair in ((slow, other), (other, slow))}
    time.sleep(3)
    must("a lone write through the slow node", c.call(slow, "PUT", "/t/_doc/0", {"k": 1}))
    if "count" in sys.argv:
        spawn(count)
        time.sleep(1)
    writers = []
    for doc in ids:
        writers.append(spawn(write, doc))
        time.sleep(0.1)
    for writer in writers:
        writer.join()

say("statuses and seconds:", outcomes)
starved = [outcome for outcome in outcomes if outcome[0] not in (200, 201) or outcome[1] > PATIENCE]
if starved:
    end(
        f"BUG: {len(starved)} of {len(ids)} writes through a node with a round trip of {2 * DELAY} s starved: {starved}",
        1,
    )
end("ok", 0)
