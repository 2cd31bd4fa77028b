"""A request whose client has hung up must not undo that client's next one, however soon that follows. All that one node sends arrives 0.6 s
late. Its client hangs up while the request is in that link, and goes on through another node. The argument says what it sends: `writes`, `sweep`
(the second request is a _delete_by_query) or `metadata`. Needs gcc."""

import http.client
import json
import sys
import time

from lib import Cluster
from lib.links import Links, assembler
from lib.verdict import end, must

DELAY = 0.6
links = Links(3)


def abandon(c: Cluster, node: int, path: str, body: dict[str, object], after: float) -> None:
    connection = http.client.HTTPConnection(c.nodes[node]["http"])
    connection.request("PUT", path, json.dumps(body), {"Content-Type": "application/json"})
    time.sleep(after)
    connection.close()
    time.sleep(0.02)


def slow_down(node: int) -> None:
    links.delay = {(node, other): DELAY for other in range(3) if other != node}


def write_wins(c: Cluster, slow: int, sound: int) -> bool:
    abandon(c, slow, "/t/_doc/1", {"k": 1}, 0.1)
    must("the later write", c.call(sound, "PUT", "/t/_doc/1", {"k": 2}))
    time.sleep(4 * DELAY)
    return bool(c.call(sound, "GET", "/t/_doc/1")[1]["_source"]["k"] != 2)


def write_outlives_sweep(c: Cluster, slow: int, sound: int) -> bool:
    links.delay = dict.fromkeys(links.delay, 1.6)
    abandon(c, slow, "/t/_doc/2", {"k": 1}, 0.1)
    must("the deletion", c.call(sound, "POST", "/t/_delete_by_query", {"query": {"term": {"k": 1}}}))
    time.sleep(4)
    return bool(c.call(sound, "DELETE", "/t/_doc/2")[0] == 200)


def change_wins(c: Cluster, slow: int, sound: int) -> bool:
    # The node first hears from the leader, and then sends the change.
    abandon(c, slow, "/_index_template/t", {"index_patterns": ["old-*"]}, DELAY + 0.2)
    must("the later change", c.call(sound, "PUT", "/_index_template/t", {"index_patterns": ["new-*"]}))
    time.sleep(4 * DELAY)
    return "old-*" in json.dumps(c.call(sound, "GET", "/_index_template/t")[1])


what = sys.argv[1]
with Cluster(3, "512m") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", 2, lambda _: {"k": 0})
    time.sleep(3)
    shards = c.call(0, "GET", "/_cat/shards?format=json")[1]
    sound = assembler(c) if what == "metadata" else next(int(s["node"][1:]) for s in shards if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (sound, assembler(c)))
    undone = 0
    for _ in range(3):
        must("a first write", c.call(slow, "PUT", "/t/_doc/1", {"k": 0}))
        must("a first change", c.call(slow, "PUT", "/_index_template/t", {"index_patterns": ["first-*"]}))
        slow_down(slow)
        undone += {"writes": write_wins, "sweep": write_outlives_sweep, "metadata": change_wins}[what](c, slow, sound)
        links.heal()
        time.sleep(2)

if undone:
    end(f"BUG: {undone} of 3 abandoned requests took effect after a later one", 1)
end("ok", 0)
