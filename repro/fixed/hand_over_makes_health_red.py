"""O4, O6: health is red only for a shard that has lost its leader, and not while replicas move with every node up.

Each of four nodes is drained in turn, while clients ask for the health. A survey that fell into a hand-over met neither the old leader
nor the new one.

With `control` no node is drained.
"""

import sys
import threading
import time
from typing import Any

from lib import Cluster, say, spawn
from lib.verdict import end, must

with Cluster(4, "512m") as c:
    for index in range(6):
        c.create(f"i{index}", 1, {"k": "long"})
    c.green()
    stop = threading.Event()
    answers: list[Any] = []

    def ask(node: int) -> None:
        while not stop.wait(0.02):
            answers.append(c.call(node, "GET", "/_cluster/health")[1])

    askers = [spawn(ask, node) for node in range(2)]
    for node in range(0 if "control" in sys.argv else 4):
        must("drain", c.call(0, "POST", f"/_nodes/n{node}/_drain"))
        time.sleep(8)
        must("undrain", c.call(0, "DELETE", f"/_nodes/n{node}/_drain"))
    time.sleep(8)
    stop.set()
    for asker in askers:
        asker.join()

red = [answer["problems"] for answer in answers if answer["status"] == "red"]
say(f"{len(red)} of {len(answers)} answers were red")
if red:
    end(f"BUG: with every node up, health was red: {red[0][0]}", 1)
end("ok", 0)
