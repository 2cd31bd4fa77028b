"""statement_timeout should stop a statement (docs/reference/sql.md excepts only translate and LIKE, within one value), and promise 9 wants a node well
again 5 s after a load. An expression has no checkpoint, so a scan that has timed out keeps its core on every node that it was sent or
hedged to. After a few such statements no node has a core left, and SELECT count(*) hangs on all of them until they are restarted."""
import sys
from lib import *

NESTED = "n > 0"
for _ in range(40): NESTED = f"({NESTED}) IN (length(repeat('x', 300)) = 0, length(repeat('y', 300)) > 0)"
CASES = {"IN inside IN, whose left side is evaluated once for each item": f"SELECT count(*) FROM t WHERE {NESTED}",
         "logarithms of long numerics, a batch of rows at a time": "SELECT sum(ln(n + 2 + 1e-1000)) FROM t"}

def light(c):
    return [c.sql(n, "SELECT count(*) FROM t", statement_timeout="3s", cache=False)[0] for n in range(3)]

hung = []
for name, query in CASES.items():
    with Cluster(3, "1g", "-Dcutline.cores=2") as c:
        c.create("t", 3, {"n": "long"}); c.green(); c.load("t", 20000, lambda i: {"n": i})
        if not any(light(c) == [200] * 3 for _ in range(5)):
            print("could not stage"); sys.exit(2)
        for sent in range(1, 13):
            reply = c.sql(sent % 3, query, statement_timeout="1s", cache=False)
        time.sleep(15)
        statuses = light(c)
        say(f"{name}: {sent} statements, one after another, got {brief(reply, 45)}. 15 s later, with no other client, SELECT count(*) gets", statuses,
            "and cutline_scans_running is", [c.metric(n, "cutline_scans_running") for n in range(3)])
        if statuses != [200] * 3: hung.append(name)
if hung:
    print(f"BUG: statements that had timed out left the cluster unable to answer, in {len(hung)} of {len(CASES)} cases"); sys.exit(1)
print("ok")
