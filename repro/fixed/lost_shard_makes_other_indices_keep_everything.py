"""An index that has lost a shard holds up no other, and no node exits (P6, P8, O15). One of three nodes dies, with the only
replica of a small index. A few documents of another index, which has three replicas, are then rewritten flat out. Nobody
holds a cut. With `control` the same node dies, but the small index has replicas. HEAP sets the nodes' heap."""

import os
import sys
import time

from lib import Cluster, say, spawn
from lib.verdict import end

DOCUMENTS, UPDATES, SECONDS = 5000, int(os.environ.get("UPDATES", 20_000_000)), 560

with Cluster(3, os.environ.get("HEAP", "256m"), "-Dcutline.cores=2") as c:
    c.create("t", 2, {"v": "long"})
    c.create("small", 1, {"v": "long"}, replicas=2 if "control" in sys.argv else 0)
    c.green()
    c.load("t", DOCUMENTS, lambda _: {"v": 1})
    shards = c.call(0, "GET", "/_cat/shards?format=json")[1]
    victim = next(int(shard["node"][1:]) for shard in shards if shard["index"] == "small")
    others = [n for n in range(3) if n != victim]
    time.sleep(2)
    c.stop(victim)
    body = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"v":2}}\n' for i in range(DOCUMENTS))
    saved: list[int] = []
    began = time.time()

    def goes_on() -> bool:
        return all(map(c.alive, others)) and sum(saved) < UPDATES and time.time() < began + SECONDS

    def rewrite(n: int) -> None:
        while goes_on():
            status, reply = c.call(n, "POST", "/t/_bulk", body)
            saved.append(DOCUMENTS if status == 200 and not reply["errors"] else 0)

    for n in others * 2:
        spawn(rewrite, n)
    while goes_on():
        time.sleep(10)
        say(sum(saved), "updates")
    for n in others:
        if not c.alive(n):
            end(f"BUG: n{n} ended {time.time() - began:.0f} s after n{victim}, at {sum(saved)} updates", 1)
    if sum(saved) < UPDATES:
        end(f"could not stage: only {sum(saved)} updates were saved", 2)
end("ok", 0)
