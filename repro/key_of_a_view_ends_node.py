"""No query ends a node (promise 8). But a query that is repeated becomes a view, whose key writes out each use of a constant and is charged to nothing.
So one with a long parameter, used many times, is answered with the cache off, and ends a node with it on."""
import sys
from lib import *

QUERY, PARAMS = "SELECT count(*) FROM t HAVING " + " OR ".join(f"max(k) || '{i}' = $1" for i in range(1000)), ["x" * 1_000_000]
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "keyword"}, replicas=0); c.green(); c.load("t", 100, lambda i: {"k": f"k{i}"})
    for cache in (False, True):
        for _ in range(8):
            reply = c.sql(0, QUERY, params=PARAMS, cache=cache); time.sleep(.5)
            if reply[0] != 200: break
        time.sleep(2); died = not c.alive(0); say(f"cache {cache}:", brief(reply))
        if died: say("its last words:", open(f"{c.dir}/n0.log").read().splitlines()[-1][:150]); break
print(f"BUG: a repeated query ended its node, with the cache {'on' if cache else 'off'}" if died else "ok"); sys.exit(died)
