"""`adopt` takes back every acknowledged write, while nodes and the command die. Usage: [ROUNDS [SEED]], or `time DOCUMENTS`.

In each round an index is deleted under writes, with one node down, and adopted under its own name. A node is killed during that, and the request is
repeated. Every other round has no replicas, so that the files must cross the network, and their only source may be the node that dies.
"""

import random
import sys
import threading
import time

from lib import Cluster, brief, say, spawn
from lib.adopt import adopt, sources
from lib.verdict import end, must

NODES = 4

# Apart from the writer's, so that a seed repeats the faults.
faults = random.Random()


def write_until(c: Cluster, node: int, index: str, over: threading.Event, acknowledged: dict[str, int]) -> None:
    """Notes each document's last version."""
    while not over.is_set():
        status, reply = c.bulk(node, index, [(random.randrange(50_000), {"k": 1}) for _ in range(200)], timeout=25)
        for item in reply["items"] if status == 200 else []:
            if item["index"]["status"] < 300:
                acknowledged[item["index"]["_id"]] = item["index"]["_version"]


def delete_under_writes(c: Cluster, index: str, away: int | None, acknowledged: dict[str, int]) -> None:
    through = next(node for node in range(NODES) if node != away)
    over = threading.Event()
    writer = spawn(write_until, c, through, index, over, acknowledged)
    time.sleep(2)
    if away is not None:
        c.stop(away)
    time.sleep(3)
    must("the deletion", c.call(through, "DELETE", f"/{index}"))
    over.set()
    writer.join()
    if away is not None:
        c.start(away)
    c.green(through)


def adopt_beside_a_death(c: Cluster, index: str) -> None:
    path = f"/_adopt/{sources(c, 0, index)[-1]}?as={index}&wait_for_completion"
    victim, through = faults.randrange(NODES), faults.randrange(NODES)
    first = spawn(lambda: say("the first request", brief(c.call(through, "POST", path, timeout=120), 400)))
    time.sleep(faults.uniform(0.05, 2))
    say(f"killing n{victim}. The request went to n{through}")
    c.stop(victim)
    time.sleep(faults.uniform(0, 8))
    c.start(victim)
    first.join()
    for _ in range(10):
        reply = c.call(0, "POST", path, timeout=120)
        say("the same again", brief(reply, 400))
        if reply[0] == 200 or "already exists" in str(reply[1]):
            return
        time.sleep(2)
    end("BUG: the index cannot be adopted", 1)


def check(c: Cluster, rounds: int) -> None:
    acknowledged: dict[str, dict[str, int]] = {"thrice": {}, "once": {}}
    c.create("thrice", 8, {"k": "long"})
    c.create("once", 8, {"k": "long"}, replicas=0)
    for number in range(rounds):
        index = list(acknowledged)[number % 2]
        delete_under_writes(c, index, faults.randrange(NODES) if index == "thrice" else None, acknowledged[index])
        adopt_beside_a_death(c, index)
        c.green()
        ids = list(acknowledged[index])
        for start in range(0, len(ids), 5000):
            for document in c.call(0, "POST", f"/{index}/_mget", {"ids": ids[start : start + 5000]})[1]["docs"]:
                if document.get("_version", 0) < acknowledged[index][document["_id"]]:
                    end(f"BUG: version {acknowledged[index][document['_id']]} is lost: {document}", 1)
        say(f"round {number}: {index} has all {len(ids)} documents")


def time_it(c: Cluster, documents: int) -> None:
    c.create("t", 12, {"k": "long", "text": "keyword"})
    c.load("t", documents, lambda i: {"k": i, "text": random.randbytes(100).hex()}, batch=10_000)
    c.green()
    must("the deletion", c.call(0, "DELETE", "/t"))
    source = sources(c, 0, "t")[-1]
    for name in "abc":
        began = time.time()
        adopt(c, 0, source, "--as", name)
        took = time.time() - began
        if c.sql(0, f"SELECT sum(k) FROM {name}", freshness="latest")[1]["rows"][0][0] != sum(range(documents)):
            end("BUG: the sum differs", 1)
        say(f"{documents} documents took {took:.1f} s")
        c.green()


with Cluster(NODES, "1g") as cluster:
    if sys.argv[1:2] == ["time"]:
        time_it(cluster, int(sys.argv[2]))
    else:
        faults.seed(int(sys.argv[2]) if sys.argv[2:] else 1)
        check(cluster, int(sys.argv[1]) if sys.argv[1:] else 6)
end("ok", 0)
