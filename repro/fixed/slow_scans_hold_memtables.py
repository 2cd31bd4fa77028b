"""No write and no query may end a node. A scan keeps the memtable that it began with, though that has been flushed and has left the pool.
Here a slow scan begins every few megabytes of writes, so that each keeps another."""
import sys
from lib import *

SCANS = 25
with Cluster(1, "256m", "-Dcutline.cores=12") as c:
    c.create("t", 4, {"n": "long"}, replicas=0); c.green(); c.load("t", 3000, lambda i: {"n": i})
    replies = []
    def scan(i): replies.append(c.sql(0, f"SELECT count(*) FROM t WHERE repeat('x', 20000 + n::int) ~ '(x?x?x?){{300}}y{i}'", timeout=300))
    for i in range(SCANS):
        spawn(scan, i)
        for _ in range(4): c.bulk(0, "t", [(f"w{j}", {"pad": "x" * 400_000}) for j in range(10)], timeout=20)
        if not c.alive(0): break
        if i % 5 == 4: say(i + 1, "scans begun,", c.metric(0, "cutline_scans_running"), "running,", len(replies), "ended", *map(brief, replies[-1:]))
    if not c.alive(0):
        print(f"BUG: the node ended at scan {i + 1}:", open(c.nodes[0]["log"]).read().strip().splitlines()[-1][:100]); sys.exit(1)
print("ok")
