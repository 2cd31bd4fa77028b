"""No query ends a node (promise 9): one that needs too much memory spills or is refused. But a join of 60 copies of a small index, on 3,600
computed equalities, filled the heap with copies of its keys that nothing had charged."""
import sys
from lib import *

TABLES = range(60)
query = ("SELECT count(*) FROM " + ", ".join(f"t u{i}" for i in TABLES) + " WHERE "
         + " AND ".join(f"u{i}.n + {j} = u{j}.n + {i}" for i in TABLES for j in TABLES))
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"n": "long"}, replicas=0); c.green(); c.load("t", 100_000, lambda i: {"n": i})
    reply = c.sql(0, query, timeout=630, statement_timeout="600s"); say("the query:", brief(reply))
    time.sleep(3)
    if not c.alive(0): print("BUG: one query ended its node:", open(f"{c.dir}/n0.log").read().splitlines()[-1][:150]); sys.exit(1)
if reply[0] == 0 or "57014" in str(reply): print("could not stage: too slow"); sys.exit(2)
right = reply[1]["rows"] == [[100_000 - TABLES[-1]]] if reply[0] == 200 else "53200" in str(reply)
print("ok" if right else "BUG: the query was neither answered rightly nor refused for memory"); sys.exit(not right)
