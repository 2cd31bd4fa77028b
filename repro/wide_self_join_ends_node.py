"""No query ends a node (promise 9): one that needs too much memory spills or is refused. But a join of 60 copies of a small index, on 3,600
computed equalities, fills the heap with key columns that nothing has charged."""
import sys
from lib import *

TABLES = range(60)
query = ("SELECT count(*) FROM " + ", ".join(f"t u{i}" for i in TABLES) + " WHERE "
         + " AND ".join(f"u{i}.n + {j} = u{j}.n + {i}" for i in TABLES for j in TABLES))
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"n": "long"}, replicas=0); c.green(); c.load("t", 100_000, lambda i: {"n": i})
    reply = c.sql(0, query, timeout=150, statement_timeout="120s"); say("the query:", brief(reply))
    time.sleep(3); died = not c.alive(0)
    if died: say("its last words:", open(f"{c.dir}/n0.log").read().splitlines()[-1][:150])
    elif reply[0] == 0 or "57014" in str(reply): print("could not stage: too slow"); sys.exit(2)
print("BUG: one query ended its node" if died else "ok"); sys.exit(died)
