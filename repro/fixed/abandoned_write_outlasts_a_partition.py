"""W1: a write whose client has hung up must not undo that client's later one. A node is cut off, and its client gives up on some writes, closes their
connections, and writes newer versions through another node. Then the first node is back. With `control` nothing is sent to it."""

import http.client
import sys
import time

from lib import Cluster
from lib.links import Links
from lib.verdict import end, must

IDS = range(12)
links = Links(3)

with Cluster(3, "512m") as c:
    c.create("t", 3, {"k": "long"})
    c.green()
    c.load("t", len(IDS), lambda i: {"k": 0})
    for i in IDS:
        must("the first version", c.call(2, "PUT", f"/t/_doc/{i}", {"k": 0}))
    links.split([2], [0, 1])
    pool = [http.client.HTTPConnection(c.nodes[2]["http"]) for _ in IDS if "control" not in sys.argv]
    for i, connection in enumerate(pool):
        connection.request("PUT", f"/t/_doc/{i}", '{"k": 1}', {"Content-Type": "application/json"})
    time.sleep(3)
    for connection in pool:
        connection.close()
    for i in IDS:
        must("the last version", c.call(0, "PUT", f"/t/_doc/{i}", {"k": 2}))
    time.sleep(2)
    links.heal()
    time.sleep(20)
    undone = [i for i in IDS if c.call(0, "GET", f"/t/_doc/{i}")[1]["_source"]["k"] != 2]

if undone:
    end(f"BUG: abandoned writes undid {len(undone)} of {len(IDS)} acknowledged ones", 1)
end("ok", 0)
