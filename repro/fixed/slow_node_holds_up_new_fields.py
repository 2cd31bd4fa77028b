"""P6: with one node slowed by any amount, writes through the other nodes resume within 5 s.

One follower's links are 1.7 s slower each way. Six documents, each with a new field, are written through a sound node, a second apart.
With `control` their field is known. Needs gcc."""

import sys
import time

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end, must

DELAY, PATIENCE = 1.7, 5
links = Links(3)
outcomes: list[tuple[int, float]] = []


def write(name: str) -> None:
    sent = time.time()
    status, _ = c.call(sound, "PUT", f"/t/_doc/{name}", {"k" if "control" in sys.argv else name: 1})
    outcomes.append((status, round(time.time() - sent, 1)))


with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    mappings = {"dynamic": True, "properties": {"k": {"type": "long"}}}
    settings = {"number_of_shards": 1, "number_of_replicas": 2}
    must("the index", c.call(0, "PUT", "/t", {"settings": settings, "mappings": mappings}))
    c.green()
    c.load("t", 10, lambda _: {"k": 0, "first": 0})
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    links.delay = {pair: DELAY for other in (leader, sound) for pair in ((slow, other), (other, slow))}
    time.sleep(10)
    writers = []
    for number in range(6):
        writers.append(spawn(write, f"new{number}"))
        time.sleep(1)
    for writer in writers:
        writer.join()

say("statuses and seconds:", outcomes)
late = [outcome for outcome in outcomes if outcome[0] != 201 or outcome[1] > PATIENCE]
if late:
    end(f"BUG: beside one slow node, {len(late)} of 6 writes of a new field through a sound node were late: {late}", 1)
end("ok", 0)
