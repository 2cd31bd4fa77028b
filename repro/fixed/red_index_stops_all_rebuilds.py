"""A drain moves the replicas that can be moved, a new node gets a share, and an absent node's replicas are rebuilt on a spare one (O5, O6). One bad index
holds up no other. n1 returns with an empty disk, so some scratch indices without replicas are red. The operator replaces the machine: adds n3 and
drains n1. The planner sends two lost groups to n3. They have no leader, so they never arrive, and keep both of n3's places for arrivals.
The sound index t is never drained, and when n2 dies it stays on two disks beside a spare node. With `control` n1 keeps its disk."""

import shutil
import sys
import time

from lib import Cluster, say
from lib.verdict import end, must

GROUPS = 3


def holders() -> list[str]:
    rows = c.call(0, "GET", "/_cat/shards?format=json")[1]
    return sorted(row["node"] for row in rows if row["index"] == "t" and row["state"] == "STARTED")


def arrives(seconds: int) -> bool:
    deadline = time.time() + seconds
    while holders().count("n3") < GROUPS and time.time() < deadline:
        time.sleep(1)
    say("t is on", holders())
    return holders().count("n3") == GROUPS


with Cluster(3, "400m", flags=("--rebuild-after", "10s")) as c:
    for name in "scratch1", "scratch2", "scratch3", "scratch4":
        c.create(name, 3, {"k": "long"}, replicas=0)
    c.create("t", GROUPS, {"k": "long"})
    c.green()
    c.load("t", 100, lambda i: {"k": i})
    c.stop(1)
    if "control" not in sys.argv:
        shutil.rmtree(c.nodes[1]["data"])
    c.start(1)
    while len(holders()) < 3 * GROUPS:
        time.sleep(0.5)
    c.cmd("add-node")
    must("the drain", c.call(0, "PUT", "/_nodes/n1/_drain"))
    if arrives(40):
        end("ok", 0)
    c.stop(2)
    rebuilt = arrives(50)
    say("\n" + c.call(0, "GET", "/_cat/nodes?v")[1])
end(
    f"BUG: the drain left replicas of a sound index behind{'' if rebuilt else ', and those of a dead node were not rebuilt'}, beside a spare node",
    1,
)
