"""After `accept-metadata-loss` and `accept-data-loss`, the name stays on the older index of a reshape (R8).

Three voters hold no data, and three other nodes do. The index has no replicas. One voter is down while a reshape
switches. Then the other two are lost, while the data nodes are down too. The operator runs accept-metadata-loss, has
the data nodes rejoin, and runs accept-data-loss. No disk with data is lost, and the new index took writes last, so it
must get the name. With `control` the index has two replicas.
"""

import subprocess
import sys
import time

from lib import PRODUCT, brief, say
from lib.by_hand import Nodes
from lib.verdict import end, must

VOTER, DATA = ("--no-data", "--no-queries"), (3, 4, 5)


def admin(node: int, *words: str) -> None:
    command = [f"{PRODUCT}/bin/cutline", "admin", *words, "--http", c.nodes[node]["http"]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(*words, (done.stdout + done.stderr).strip()[:200])
    if done.returncode:
        end(f"could not stage: {words[0]} failed", 2)


def write(first: int, last: int) -> None:
    status, reply = c.bulk(3, "t", [(n, {"n": n}) for n in range(first, last)])
    if status != 200 or reply["errors"]:
        end("could not stage: a write failed", 2)


def start_data_nodes() -> None:
    for node in DATA:
        if node >= len(c.nodes) or not c.alive(node):
            c.launch(f"d{node}", slot=node)
    c.listening(*DATA)


def count(patience: int) -> int | None:
    began = time.time()
    while time.time() - began < patience:
        status, reply = c.sql(3, "SELECT count(*) FROM t", freshness="latest")
        if status == 200:
            return int(reply["rows"][0][0])
        time.sleep(1)
    return None


with Nodes([0, 1, 2], "300m") as c:
    for n in range(3):
        c.launch(f"v{n}", flags=VOTER)
    start_data_nodes()
    c.found()
    c.create("t", 2, {"n": "long"}, n=3, replicas=2 if "control" in sys.argv else 0)
    write(0, 500)
    body = {"settings": {"number_of_shards": 3}, "switch": "manual"}
    must("reshape", c.call(3, "POST", "/t/_reshape?wait_for_completion", body))
    time.sleep(1)
    c.stop(2)
    must("switch", c.call(3, "POST", "/t/_reshape/_switch?wait_for_completion"))
    time.sleep(4)
    write(500, 700)
    for node in (0, 1, *DATA):
        c.stop(node)
    c.listening(c.launch("v2", slot=2, flags=VOTER))
    admin(2, "accept-metadata-loss")
    start_data_nodes()
    time.sleep(8)
    for node in DATA:
        admin(node, "rejoin")
    time.sleep(2)
    start_data_nodes()
    time.sleep(10)
    found = count(30)
    say("documents:", found, brief(c.call(3, "GET", "/t/_reshape"), 130))
    if found is None:
        say(c.call(3, "GET", "/_cluster/health")[1]["problems"])
        admin(3, "accept-data-loss", "t")
        found = count(20)
        say("documents:", found, brief(c.call(3, "GET", "/t/_reshape"), 170))

if found != 700:
    end(f"BUG: the index has {found} of 700 documents, though the new index is intact and has them all", 1)
end("ok", 0)
