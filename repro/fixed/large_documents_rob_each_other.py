"""W28, W25: large documents through a slow node take their kept room from each other, until they get 503.

One follower's links are 1.2 s slower each way, and somebody asks for `_count` twice a second. Five different documents of 9 MB are written
through that node, once each, and nobody else writes. With `control` they have 0.9 MB. Needs gcc."""

import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end, must

DELAY = 1.2
DOCUMENT = {"pad": "x" * (900_000 if "control" in sys.argv else 9_000_000)}
links = Links(3)
outcomes: list[tuple[int, float]] = []
running = True


def write(doc: int) -> None:
    sent = time.time()
    status, _ = c.call(slow, "PUT", f"/t/_doc/{doc}", DOCUMENT)
    outcomes.append((status, round(time.time() - sent, 1)))


def every(gap: float, work: Callable[..., Any], *args: Any) -> None:
    due = time.time()
    while running:
        spawn(work, *args)
        due += gap
        time.sleep(max(0, due - time.time()))


with Cluster(3, "1500m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", 10, lambda _: {"k": 0})
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    must("a first write, which finds the leader", c.call(slow, "PUT", "/t/_doc/0", {"k": 1}))
    links.delay = {pair: DELAY for other in (leader, sound) for pair in ((slow, other), (other, slow))}
    spawn(every, 0.5, c.call, sound, "GET", "/t/_count")
    time.sleep(3)
    writers = []
    for doc in range(100, 105):
        writers.append(spawn(write, doc))
        time.sleep(0.3)
    for writer in writers:
        writer.join()
    running = False

say("statuses and seconds:", outcomes)
failed = [outcome for outcome in outcomes if outcome[0] != 201]
if failed:
    end(f"BUG: {len(failed)} of 5 documents through a node with a round trip of {2 * DELAY} s failed: {failed}", 1)
end("ok", 0)
