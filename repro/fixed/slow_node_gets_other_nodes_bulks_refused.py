"""P6: with one node slowed by any amount, writes through the other nodes resume within 5 s.

One follower's links get 0.55 s slower each way, while a feed sends it bulks of under 1 MB and somebody asks for `_count` twice a second.
The leader sends each of those bulks back again and again until its deadline, and keeps its bytes all that time. They fill the leader's
memory for writes, so the same bulks get 429 through a sound node.

With `hot` nobody counts, and the slow node's bulks have one document in common. With `control` the node is as slow, and there is neither. Needs gcc."""

import itertools
import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end

DELAY, SLOW_BULKS_PER_SECOND, SOUND_BULKS_PER_SECOND, SECONDS = 0.55, 7, 2, 40
hot, counts = "hot" in sys.argv, not {"hot", "control"} & set(sys.argv)
links = Links(3)
serial = itertools.count()
outcomes: dict[int, list[tuple[float, str]]] = {n: [] for n in range(3)}
running = True


def bulk(node: int) -> None:
    number = next(serial)
    docs = [(f"{number % 100}-{i}", {"k": i, "pad": "x" * 9900}) for i in range(100)]
    status, reply = c.bulk(node, "t", docs + [("shared", {"k": number})] * (hot and node == slow))
    failed = [item["index"] for item in reply["items"] if "error" in item["index"]] if status == 200 else [reply]
    outcomes[node].append(
        (time.time(), str(failed[0].get("error", failed[0]) if status else reply)[:160] if failed else "")
    )


def every(gap: float, work: Callable[..., Any], *args: Any) -> None:
    due = time.time()
    while running:
        spawn(work, *args)
        due += gap
        time.sleep(max(0, due - time.time()))


with Cluster(3, "2g", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", 100, lambda _: {"k": 0})
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    spawn(every, 1 / SLOW_BULKS_PER_SECOND, bulk, slow)
    spawn(every, 1 / SOUND_BULKS_PER_SECOND, bulk, sound)
    if counts:
        spawn(every, 0.5, c.call, sound, "GET", "/t/_count")
    time.sleep(10)
    for _ in range(60):
        time.sleep(1)
        began = time.time()
        if not any(why for node in outcomes for at, why in outcomes[node] if at > began - 8):
            break
    else:
        end("could not stage: the healthy cluster does not bear this load", 2)
    say(f"n{leader} leads, and the links of n{slow} turn slow")
    links.delay = {pair: DELAY for other in (leader, sound) for pair in ((slow, other), (other, slow))}
    time.sleep(SECONDS)
    running = False
    seen = {node: [(at - began, why) for at, why in outcomes[node] if at > began] for node in (slow, sound)}

for node, name in ((slow, "slow"), (sound, "sound")):
    say(
        f"through the {name} node, {sum(not why for _, why in seen[node])} of {len(seen[node])} answered bulks were saved"
    )
refused = [(at, why) for at, why in seen[sound] if why and at > 5]
saved = [0] + [at for at, why in seen[sound] if not why] + [SECONDS]
gap = max(later - earlier for earlier, later in zip(saved, saved[1:], strict=False))
if gap > 5 or len(refused) > len(seen[sound]) // 10:
    say(*refused[:1])
    end(
        f"BUG: beside one slow node, {len(refused)} of {len(seen[sound])} bulks through a sound node were refused, and none was saved for {gap:.0f} s",
        1,
    )
end("ok", 0)
