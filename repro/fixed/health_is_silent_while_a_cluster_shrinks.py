"""Health's `problems` says why, and what is needed (O4). By the manual it says so if no node can take a replica.

A drain of one of three nodes waits for ever, and `problems` is empty. Once the cluster has shrunk to one node, a restart
leaves it red for good, and `problems` does not say that it waits for its former seeds.

With `control` the replicas are lowered first, and the last node is not restarted.
"""

import sys
import time

from lib import say
from lib.by_hand import Nodes
from lib.verdict import end, must

CONTROL = "control" in sys.argv


def keep_one_copy() -> None:
    must("no replicas", c.call(0, "PUT", "/t/_settings?force=true", {"number_of_replicas": 0}))


def drains(name: str) -> bool:
    must("the drain", c.call(0, "PUT", f"/_nodes/{name}/_drain"))
    for _ in range(30):
        time.sleep(1)
        if any(
            row["name"] == name and int(row["copies"]) == 0 for row in c.call(0, "GET", "/_cat/nodes?format=json")[1]
        ):
            return True
    return False


def problems() -> list[str]:
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=15s")[1]
    say(health["status"], health["problems"])
    return list(health["problems"])


unexplained = []
with Nodes(range(3)) as c:
    for node in range(3):
        c.launch(f"n{node}")
    c.found()
    c.create("t", 1, {"n": "long"})
    if CONTROL:
        keep_one_copy()
    if not drains("n2") and not problems():
        unexplained.append("a drain that cannot end")
    keep_one_copy()
    for node in 2, 1:
        if not drains(f"n{node}"):
            end("could not stage: a drain", 2)
        c.stop(node, "TERM")
        time.sleep(5)
        must("forget-node", c.call(0, "DELETE", f"/_nodes/n{node}"))
    if not CONTROL:
        c.stop(0, "TERM")
        c.listening(c.launch("n0", slot=0))
    left = problems()
    if left and "seed" not in str(left):
        unexplained.append("a last node that waits for its seeds")

if unexplained:
    end(f"BUG: health does not explain {' or '.join(unexplained)}", 1)
end("ok", 0)
