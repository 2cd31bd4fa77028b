"""The node that runs accept-data-loss is paused after the metadata has taken its change. When it wakes, it forces voters that the group has long outgrown.

The index has lost one of its two nodes. During the pause the command is repeated on another node, and the index gets three replicas and another leader."""

import itertools
import operator
import threading
import time
from pathlib import Path

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

ADMIN, ACCEPT = 4, "/books/_accept_data_loss"
acknowledged: list[str] = []
done = threading.Event()


def write(c: Cluster, node: int, writer: int) -> None:
    for i in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        status, reply = c.bulk(node, "books", [(f"{writer}-{i}-{k}", {"n": k}) for k in range(20)], timeout=5)
        if status == 200:
            acknowledged.extend(item["index"]["_id"] for item in reply["items"] if item["index"]["status"] == 201)


def problems(c: Cluster, node: int) -> str:
    return str(c.call(node, "GET", "/_cluster/health")[1]["problems"])


def pause_once_thawed(c: Cluster, command: threading.Thread) -> None:
    """Each node stores a state before it acts on it. That names the index once more while it is frozen, which the command's change ends."""
    mentions = [0] * len(c.nodes)
    while command.is_alive():
        before, mentions = mentions, [Path(node["data"], "state").read_bytes().count(b"books") for node in c.nodes]
        if any(map(operator.lt, mentions, before)):
            break
        time.sleep(0.0002)
    c.signal(ADMIN, "STOP")


with Cluster(5, "400m", flags=("--rebuild-after", "20s")) as c:
    must("the drain", c.call(0, "PUT", f"/_nodes/n{ADMIN}/_drain"))
    c.create("books", 1, {"n": "long"}, replicas=1)
    c.green()
    c.load("books", 5000, lambda i: {"n": i})
    holder, lost_node = (int(row["node"][1:]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1])
    c.stop(lost_node)
    while "0: no leader" not in problems(c, holder):
        time.sleep(0.2)
    command = spawn(lambda: say("the late command:", brief(c.call(ADMIN, "POST", ACCEPT, timeout=300))))
    # It waits 63 s for the lost node's lease.
    pause_once_thawed(c, command)
    time.sleep(0.5)
    if "frozen" in (seen := problems(c, holder)) or "0: no leader" not in seen:
        end(f"could not stage: the pause missed the command: {seen}", 2)
    must("the second command", c.call(holder, "POST", ACCEPT, timeout=150))
    must("more replicas", c.call(holder, "PUT", "/books/_settings", {"number_of_replicas": 2}))
    c.green(holder)
    # No node can take the holder's replica, so it only gives up its lead.
    must("the holder's drain", c.call(holder, "PUT", f"/_nodes/n{holder}/_drain"))
    writers = [spawn(write, c, n % ADMIN, n) for n in range(2 * ADMIN) if n % ADMIN != lost_node]
    deadline = time.time() + 60
    while int(c.call(holder, "GET", "/_cat/nodes?format=json")[1][holder]["leads"]) or not acknowledged:
        if time.time() > deadline:
            end("could not stage: no other node leads and takes writes", 2)
        time.sleep(0.2)
    c.signal(ADMIN, "CONT")
    time.sleep(10)
    command.join()
    done.set()
    for writer in writers:
        writer.join()
    c.green(holder)
    ids = [*map(str, range(5000)), *acknowledged]
    items = c.call(holder, "POST", "/books/_bulk", "".join(f'{{"create":{{"_id":"{i}"}}}}\n{{}}\n' for i in ids))[1][
        "items"
    ]
    lost = [item["create"]["_id"] for item in items if item["create"]["status"] != 409]
end(*((f"BUG: {len(lost)} of {len(ids)} acknowledged writes are lost, such as {lost[0]}", 1) if lost else ("ok", 0)))
