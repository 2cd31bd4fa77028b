"""A dead node's replicas are rebuilt elsewhere after --rebuild-after. Those of a node that is up but can write nothing are not, so their shards stay one
fault from stopping, though another node has room. A limit of 0 on the size of its files stands in for a full disk, so that this needs no root."""
import resource, sys
from lib import *

SICK, WAIT = 3, 40
with Cluster(4, "512m", "-Dcutline.cores=1", ("--rebuild-after", "5s")) as c:
    c.create("t", 4, {"v": "long"}); c.green(); c.load("t", 100, lambda i: {"v": 0})
    its = lambda: [s for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["node"] == f"n{SICK}"]
    if not its(): print(f"could not stage: n{SICK} has no replica"); sys.exit(2)
    resource.prlimit(c.nodes[SICK]["pid"], resource.RLIMIT_FSIZE, (0, 0)); began, saved = time.time(), 0
    while time.time() < began + WAIT:
        s, r = c.bulk(0, "t", [(i, {"v": saved}) for i in range(100)], timeout=10); saved += s == 200 and not r["errors"]; time.sleep(.5)
    health, left = c.call(0, "GET", "/_cluster/health")[1], its()
    say(f"{saved} bulks were saved; health {health['status']}:", str(health["problems"])[:600]); say(f"on n{SICK}:", left)
    if not c.alive(SICK) or not saved: print("could not stage: the node ended, or nothing was written"); sys.exit(2)
if left: print(f"BUG: after {WAIT} s, with --rebuild-after 5s, {len(left)} replicas are still on the node that cannot write, and health is {health['status']}"); sys.exit(1)
print("ok")
