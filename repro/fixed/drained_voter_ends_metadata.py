"""docs/operating/operations.md removes a node so: drain it, "wait until _cat/nodes shows 0 replicas, then stop it", then forget-node.
In a cluster of two or three, the drained node stays a voter of the metadata, which _cat/nodes does not show. Following the steps to go
from two nodes to one ends all SQL, and forget-node can never succeed."""
import sys
from lib import *

with Cluster(2, "400m") as c:
    c.create("t", 4, {"k": "long"}, replicas=0); c.green(); c.load("t", 1000, lambda i: {"k": i})
    reply = c.call(0, "PUT", "/_nodes/n1/_drain"); say("drain n1:", brief(reply))
    if reply[0] != 200: print("ok: refused"); sys.exit(0)
    began = time.time()
    while (row := c.call(0, "GET", "/_cat/nodes?format=json")[1][1])["copies"] not in (0, "0"):
        if time.time() > began + 60: print("ok: it is never shown as empty"); sys.exit(0)
        time.sleep(.5)
    time.sleep(10); say("_cat/nodes:", c.call(0, "GET", "/_cat/nodes?format=json")[1][1], "health:", c.call(0, "GET", "/_cluster/health")[1]["status"])
    c.stop(1, "TERM"); time.sleep(12)
    query = c.sql(0, "SELECT count(*) FROM t"); say("SQL on n0:", brief(query))
    forget = c.call(0, "DELETE", "/_nodes/n1"); say("forget-node n1:", brief(forget))
    if query[0] != 200 or forget[0] != 200: print(f"BUG: after the documented steps SQL gives {query[0]} and forget-node {forget[0]}"); sys.exit(1)
    print("ok")
