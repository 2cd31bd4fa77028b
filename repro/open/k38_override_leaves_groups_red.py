"""Once accept-data-loss has answered 200, its index is green again by itself, and has the survivor's writes (O3). Two of three nodes lose the replicas of an index
of many groups, so each round gives the force many chances to meet a roll call or a move. In odd rounds the survivor restarts too, and in every third
the command is sent to two nodes at once. With `control` no replica is lost."""

import glob
import os
import shutil
import sys
import time
from typing import Any

from lib import T0, brief, say, spawn
from lib.by_hand import Nodes
from lib.verdict import end, must

GROUPS, DOCUMENTS = 12, 120
with Nodes(seeds=(0, 1, 2)) as c:
    for n in range(3):
        c.launch(f"n{n}")
    c.found()
    must("the index", c.call(0, "PUT", "/t", {"settings": {"number_of_shards": GROUPS, "number_of_groups": GROUPS}}))
    rounds = 0
    replies: list[tuple[int, Any]] = []

    def ask(node: int) -> None:
        replies.append(c.call(node, "POST", "/t/_accept_data_loss", timeout=120))

    while time.time() - T0 < 200:
        c.green()
        c.load("t", DOCUMENTS * (rounds + 1), lambda i: {"k": i})
        time.sleep(1)
        survivor = rounds % 3
        stopped = [n for n in range(3) if n != survivor or rounds % 2]
        for n in stopped:
            c.signal(n, "KILL")
        while any(map(c.alive, stopped)):
            time.sleep(0.1)
        time.sleep(0.5)
        for n in stopped:
            if n != survivor and "control" not in sys.argv:
                for shards in glob.glob(c.nodes[n]["data"] + "/groups/*/shards"):
                    shutil.rmtree(os.path.dirname(shards))
            c.launch(f"n{n}", slot=n)
        c.listening(*stopped)
        while c.call(0, "GET", "/_cluster/health")[1]["number_of_nodes"] < 3:
            time.sleep(0.2)
        replies.clear()
        for _ in range(3):
            for command in [spawn(ask, n) for n in range(2 if rounds % 3 == 2 else 1)]:
                command.join()
            if any(status == 200 for status, _ in replies):
                break
        else:
            end(f"could not stage: {replies}", 2)
        rounds += 1
        health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=80s")[1]
        say("round", rounds, [brief(reply) for reply in replies], health["status"])
        if health["status"] != "green":
            end(f"BUG: {health['status']} 80 s after the command: {health['problems'][:4]}", 1)
        if (count := c.call(0, "GET", "/t/_count")[1].get("count")) != DOCUMENTS * rounds:
            end(f"BUG: {count} of {DOCUMENTS * rounds} documents that the survivor had", 1)
end("ok", 0)
