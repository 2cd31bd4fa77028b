"""O5, O6: an index that waits for an operator keeps the replicas of sound indices from being rebuilt or moved.

Node n2 loses its disk, so `frail`, which has no replicas, is red. The operator adds n3 and drains n2. The leaderless groups of `frail` are
told to move to n3, and hold both of its places for arriving replicas for good. So `sound` never leaves n2. When n1 then dies, its replicas
are not rebuilt, though n3 is up and has room. With the argument `control` n2 keeps its disk.
"""

import shutil
import sys
import time
from typing import Any

from lib import Cluster, say


def until(test: Any, seconds: float) -> Any:
    end = time.time() + seconds
    while not test() and time.time() < end:
        time.sleep(1)
    return test()


with Cluster(3, "512m", "-Dcutline.cores=2") as c:

    def holders() -> Any:
        status, rows = c.call(0, "GET", "/_cat/shards?format=json")
        return (
            sorted(row["node"] for row in rows if row["index"] == "sound" and row["state"] == "STARTED")
            if status == 200
            else ["unknown"]
        )

    for index, settings in (
        ("frail", {"number_of_shards": 18, "number_of_groups": 18, "number_of_replicas": 0}),
        ("sound", {"number_of_shards": 1}),
    ):
        if c.call(0, "PUT", f"/{index}", {"settings": settings})[0] != 200:
            print("could not create", index)
            sys.exit(2)
        c.load(index, 200, lambda i: {})
    c.green()
    c.stop(2)
    if "control" not in sys.argv:
        shutil.rmtree(c.nodes[2]["data"])
    c.start(2)
    if not until(lambda: holders() == ["n0", "n1", "n2"], 60):
        print("n2 was not filled again")
        sys.exit(2)
    c.cmd("add-node")
    time.sleep(10)
    c.call(0, "PUT", "/_nodes/n2/_drain")
    time.sleep(15)
    say("after the drain `sound` is on", holders())
    c.stop(1)
    rebuilt = until(lambda: "n3" in holders(), 120)
    say("`sound` is on", holders(), c.call(0, "GET", "/_cat/nodes")[1])
    say([row for row in c.call(0, "GET", "/_cat/shards")[1].splitlines() if "n3" in row])
print(
    "ok"
    if rebuilt
    else "BUG: two minutes after n1 died, its replica of a sound index has not been rebuilt on the spare node"
)
sys.exit(not rebuilt)
