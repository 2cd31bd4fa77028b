"""P6, P8: one slow node gets a sound node's bulks refused, if they have one document in common with its writes.

One follower's links are 0.75 s slower each way, and one small document is written through it five times a second. A sound node is sent 20 bulks
of 100 KB a second, each of which has that document too. With `control` the slow node writes another document. Needs gcc."""

import random
import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end

DELAY, SECONDS = 0.75, 15
OF_THE_SLOW = "own" if "control" in sys.argv else "shared"
links = Links(3)
outcomes: list[tuple[float, int]] = []
running = True


def bulk() -> None:
    docs = [(str(random.randrange(20_000)), {"k": i, "pad": "x" * 900}) for i in range(100)]
    sent = time.time()
    status, reply = c.bulk(sound, "t", [*docs, ("shared", {"k": 2})])
    outcomes.append((sent, max(item["index"]["status"] for item in reply["items"]) if status == 200 else status or 599))


def every(gap: float, work: Callable[..., Any], *args: Any) -> None:
    due = time.time()
    while running:
        spawn(work, *args)
        due += gap
        time.sleep(max(0, due - time.time()))


with Cluster(3, "1500m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", 2000, lambda _: {"k": 0})
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    spawn(every, 0.2, c.call, slow, "PUT", f"/t/_doc/{OF_THE_SLOW}", {"k": 1})
    spawn(every, 0.05, bulk)
    time.sleep(8)
    for _ in range(60):
        began = time.time()
        if all(status < 300 for at, status in outcomes if at > began - 7):
            break
        time.sleep(1)
    else:
        end("could not stage: the healthy cluster does not bear this load", 2)
    links.delay = {pair: DELAY for other in (leader, sound) for pair in ((slow, other), (other, slow))}
    time.sleep(5 + SECONDS)
    running = False
    time.sleep(3)

statuses = [status for at, status in outcomes if at > began + 5]
refused = [status for status in statuses if status >= 300]
say(f"{len(refused)} of {len(statuses)} bulks through the sound node failed, with {sorted(set(refused))}")
if len(refused) > len(statuses) // 10:
    end(f"BUG: beside one slow node, {len(refused)} of {len(statuses)} bulks through a sound node were refused", 1)
end("ok", 0)
