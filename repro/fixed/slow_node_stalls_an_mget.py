"""P6, W21: beside one slow node, an `_mget` through a sound node takes a round trip of the slow one for every 16 documents.

One follower's links are 0.75 s slower each way, and a feed sends it five bulks of 50 a second, among 1,000 documents. A client of a sound
node asks for 320 of those in one `_mget`. With `control` the feed writes other documents. Needs gcc."""

import random
import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end

DELAY, DOCUMENTS, WANTED, PATIENCE = 0.75, 1000, 320, 5
FIRST = DOCUMENTS if "control" in sys.argv else 0
links = Links(3)
running = True


def feed() -> None:
    c.bulk(slow, "t", [(FIRST + i, {"k": 1}) for i in random.sample(range(DOCUMENTS), 50)])


def every(gap: float, work: Callable[..., Any], *args: Any) -> None:
    due = time.time()
    while running:
        spawn(work, *args)
        due += gap
        time.sleep(max(0, due - time.time()))


with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", DOCUMENTS, lambda _: {"k": 0})
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    links.delay = {pair: DELAY for other in (leader, sound) for pair in ((slow, other), (other, slow))}
    spawn(every, 0.2, feed)
    time.sleep(7)
    sent = time.time()
    status, reply = c.call(sound, "POST", "/t/_mget", {"ids": [str(i) for i in range(WANTED)]})
    seconds = time.time() - sent
    running = False

found = sum(bool(doc.get("found")) for doc in reply["docs"]) if status == 200 else 0
say(f"{status} with {found} documents after {seconds:.1f} s")
if found < WANTED or seconds > PATIENCE:
    end(f"BUG: beside one slow node, an _mget through a sound node gave {found} documents after {seconds:.0f} s", 1)
end("ok", 0)
