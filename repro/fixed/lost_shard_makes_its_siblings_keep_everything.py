"""A write waits for no other shard, and no node exits (P8, O3, O15). One of three nodes dies, with the only replica of one of an index's three shards.
A few documents of another of its shards are then rewritten flat out. Nobody holds a cut. With `control` the index has two shards, and the node
that dies has neither. HEAP sets the nodes' heap."""

import os
import sys
import time

from lib import Cluster, say, spawn
from lib.verdict import end

UPDATES, SECONDS = int(os.environ.get("UPDATES", 20_000_000)), 560

with Cluster(3, os.environ.get("HEAP", "256m"), "-Dcutline.cores=2") as c:
    settings = {"number_of_shards": 2 if "control" in sys.argv else 3, "number_of_replicas": 0}
    settings["number_of_groups"] = settings["number_of_shards"]
    c.call(0, "PUT", "/t", {"settings": settings, "mappings": {"properties": {"v": {"type": "long"}}}})
    c.green()
    items = [item["index"] for item in c.bulk(0, "t", [(i, {"v": 1}) for i in range(12000)])[1]["items"]]
    ids = [item["_id"] for item in items if item.get("_shard") == 0][:3500]
    shards = c.call(0, "GET", "/_cat/shards?format=json")[1]
    holders = {int(shard["shard"]): int(shard["node"][1:]) for shard in shards}
    busy, victim = holders[0], next(n for n in range(3) if n not in (holders[0], holders[1]))
    if not ids or holders.get(2, victim) != victim:
        end(f"could not stage: the shards are on {holders}", 2)
    time.sleep(2)
    c.stop(victim)
    body = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"v":2}}\n' for i in ids)
    saved: list[int] = []
    began = time.time()

    def goes_on() -> bool:
        return c.alive(busy) and sum(saved) < UPDATES and time.time() < began + SECONDS

    def rewrite() -> None:
        while goes_on():
            status, reply = c.call(busy, "POST", "/t/_bulk", body)
            saved.append(len(ids) if status == 200 and not reply["errors"] else 0)
            # At this pace the last minute's rows, which are always kept, fit well.
            time.sleep(max(0, began + sum(saved) / 70_000 - time.time()))

    for _ in range(3):
        spawn(rewrite)
    while goes_on():
        time.sleep(10)
        say(sum(saved), "updates")
    if not c.alive(busy):
        end(f"BUG: n{busy} ended {time.time() - began:.0f} s after n{victim}, at {sum(saved)} updates", 1)
    if sum(saved) < UPDATES:
        end(f"could not stage: only {sum(saved)} updates were saved", 2)
end("ok", 0)
