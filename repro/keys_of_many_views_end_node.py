"""No query ends a node (promise 8). But the owner of a repeated query keeps its key and plan for 90 s, whether or not it keeps the answer, and
charges them to nothing. So queries with long parameters end a node, though they come one at a time and each is asked just twice."""
import sys
from lib import *

QUERY = "SELECT count(*) FROM t HAVING " + " OR ".join(f"max(k) || '{i}' = $1" for i in range(20))
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "keyword"}, replicas=0); c.green(); c.load("t", 100, lambda i: {"k": f"k{i}"})
    for sent in range(200):
        reply = c.sql(0, QUERY, params=[f"{sent // 2}" + "€" * 200_000], timeout=30)
        if reply[0] != 200: break
    say(f"query {sent + 1}:", brief(reply)); time.sleep(2)
    if not c.alive(0): say("its last words:", open(f"{c.dir}/n0.log").read().splitlines()[-1][:150])
    failed = reply[0] != 200 or not c.alive(0)
print("BUG: queries that were each asked twice used up their node's heap" if failed else "ok"); sys.exit(failed)
