"""P6: with one node slowed by any amount, writes through the other nodes resume within 5 s.

One follower's links are 0.55 s slower each way, and somebody asks for `_count` twice a second. The slow node is sent one document of 9 MB. While its
leader sends that back, for 20 s, it holds that node's only turn for large documents. So one through a sound node, to another index, waits and gets 429.

With `control` the slow node is sent nothing. Needs gcc."""

import sys
import time

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end

DELAY = 0.55
LARGE = {"pad": "x" * 9_000_000}
links = Links(3)


def write(node: int, index: str) -> tuple[int, float]:
    sent = time.time()
    status, reply = c.call(node, "PUT", f"/{index}/_doc/large", LARGE)
    say(
        f"[{index}] through n{node}: {status} after {time.time() - sent:.1f} s",
        reply["error"]["reason"] if status >= 400 else "",
    )
    return status, time.time() - sent


def count() -> None:
    while True:
        c.call(sound, "GET", "/first/_count")
        time.sleep(0.5)


with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    names = ["first", "second", "third", "fourth", "fifth", "sixth", "seventh"]
    for name in names:
        c.create(name, 1, {"k": "long"})
    c.green()
    time.sleep(8)
    leaders = {
        s["index"]: int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p"
    }
    leader = leaders["first"]
    other = next((name for name in names[1:] if leaders[name] == leader), None) or end(
        "could not stage: no other index has that leader", 2
    )
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    links.delay = {pair: DELAY for node in (leader, sound) for pair in ((slow, node), (node, slow))}
    spawn(count)
    time.sleep(8)
    if write(sound, other)[0] != 201:
        end("could not stage: a large document is not taken even alone", 2)
    if "control" not in sys.argv:
        spawn(write, slow, "first")
    time.sleep(2)
    status, seconds = write(sound, other)

if status != 200 or seconds > 5:
    end(
        f"BUG: beside one slow node, a large document through a sound node, to another index, got {status} after {seconds:.0f} s",
        1,
    )
end("ok", 0)
