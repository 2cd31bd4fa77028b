"""Promise 9: no flood ends a node. 150 clients GET one document of 15 MB at once, from nodes of 1 GB. Each may be answered or refused."""
import sys
from lib import *

pad = "x" * 15_000_000
with Cluster(3, "1g") as c:
    c.create("t", 1, {"v": "long"}); c.green()
    if c.call(0, "PUT", "/t/_doc/1", {"v": 1, "pad": pad})[0] != 201: print("the document was not taken"); sys.exit(2)
    def read(n):
        status, reply = c.call(n, "GET", "/t/_doc/1")
        return "wrong" if status == 200 and reply["_source"]["pad"] != pad else status
    outcomes = []
    for thread in [spawn(lambda n: outcomes.append(read(n)), i % 3) for i in range(150)]: thread.join()
    say({outcome: outcomes.count(outcome) for outcome in set(outcomes)})
    time.sleep(3)
    dead = [n for n in range(3) if not c.alive(n)]
    if dead or "wrong" in outcomes: print(f"BUG: {len(dead)} of 3 nodes have exited, and {outcomes.count('wrong')} answers were wrong"); sys.exit(1)
    c.green()
    if (after := [read(n) for n in range(3)]) != [200] * 3: print(f"BUG: afterwards, single reads got {after}"); sys.exit(1)
print("ok")
