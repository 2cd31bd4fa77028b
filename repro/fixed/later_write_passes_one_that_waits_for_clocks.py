"""An acknowledged write is never lost, and a pause may cost only time (W1, B6). Of two nodes, the one without an index's only replica is paused.
Clients of the other time out, hang up, and write a newer value through the same node. The older write still waits for a peer's clock, while the newer
one no longer has to, so the leader logs them in the wrong order. With `control` no node is paused."""

import sys
import time

from lib import Cluster, say, spawn
from lib.verdict import end

ROUNDS, CLIENTS, TIMEOUT = 4, 20, 0.5

acknowledged: list[str] = []


def client(c: Cluster, node: int, path: str) -> None:
    c.call(node, "PUT", path, {"k": 1}, timeout=TIMEOUT)
    if c.call(node, "PUT", path, {"k": 2})[0] in (200, 201):
        acknowledged.append(path)


with Cluster(2, "500m") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.load("t", 100, lambda i: {"k": i}, batch=5)
    holder = int(c.call(0, "GET", "/_cat/shards?format=json")[1][0]["node"][1:])
    for turn in range(ROUNDS):
        time.sleep(4)
        if "control" not in sys.argv:
            c.signal(1 - holder, "STOP")
        threads = []
        for i in range(CLIENTS):
            threads.append(spawn(client, c, holder, f"/t/_doc/{turn}-{i}"))
            time.sleep(0.06)
        for thread in threads:
            thread.join()
        c.signal(1 - holder, "CONT")
    time.sleep(3)
    documents = [c.call(holder, "GET", path)[1] for path in acknowledged]
undone = [document for document in documents if document["_source"]["k"] != 2]
if undone:
    say(undone[0])
    end(f"BUG: {len(undone)} of {len(documents)} acknowledged writes were undone by the write before them", 1)
if not documents:
    end("could not stage: no write was acknowledged", 2)
end("ok", 0)
