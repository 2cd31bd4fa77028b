"""Sixty clients that each send one GET /_mapping, and read the answer at once, end a node of 1 GB with a hundred wide indices.

Each request builds a tree of every index's mapping, and nothing charges it to the pool. The control sends them one after another.
`slow` has the clients wait three seconds before they read, as over a slow link, which makes it certain."""

import collections
import http.client
import sys
import time

from lib import Cluster, say, spawn
from lib.verdict import end

INDICES, FIELDS, CLIENTS = 100, 1000, 60
statuses: collections.Counter[int] = collections.Counter()


def ask(cluster: Cluster) -> None:
    connection = http.client.HTTPConnection(cluster.nodes[0]["http"], timeout=120)
    try:
        connection.request("GET", "/_mapping")
        time.sleep(3 if "slow" in sys.argv else 0)
        reply = connection.getresponse()
        reply.read()
        statuses[reply.status] += 1
    except (OSError, http.client.HTTPException):
        statuses[0] += 1
    finally:
        connection.close()


with Cluster(1, "1g", "-Dcutline.cores=2 -XX:ActiveProcessorCount=2") as c:
    for day in range(INDICES):
        c.create(f"logs-{day}", 1, {f"kubernetes_labels_field_{i}": "keyword" for i in range(FIELDS)}, replicas=0)
    say(INDICES, "indices of", FIELDS, "fields")
    if "control" in sys.argv:
        for _ in range(CLIENTS):
            ask(c)
    else:
        for client in [spawn(ask, c) for _ in range(CLIENTS)]:
            client.join()
    time.sleep(2)
    say("statuses, where 0 is no answer:", dict(statuses))
    with open(c.nodes[0]["log"], errors="replace") as log:
        out_of_heap = "OutOfMemoryError" in log.read()
    alive = c.alive(0)
if out_of_heap or not alive:
    end(f"BUG: {CLIENTS} reads of the mappings ended the node (out of heap: {out_of_heap})", 1)
end("ok", 0)
