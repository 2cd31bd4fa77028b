"""One small query on a nested table, and then ordinary loading, end nodes with OutOfMemoryError, and again when they start.

Promised (P8, O15, O3): no query ends a node, what does not fit in memory gets 429 or 53xxx, and the cluster recovers by itself.

What happens: a merged segment is bounded by its documents (2 million), but not by their elements. A cached column and its postings
are built for a whole segment at once, in arrays of some 30 bytes a row that nothing refuses. Once any query has filtered on a nested
field, each new segment builds them before it is served, however large it is, and each commit asks the next start to do the same.
So the replicas that served the query die as the segment grows, and die again within seconds of a restart, with no client connected.
A node's warm-up also replays the query, which can end the other replicas. Every other index on those nodes is down with them.
Here the index has about 35 MB on disk.

With `control` the early query, which is sent once to each node, is left out.
"""

import json
import subprocess
import sys
import time
from typing import Any

from lib import Cluster, brief, say

DOCUMENTS, ELEMENTS = 36_000, 1000
with Cluster(3, "512m") as c:

    def dead() -> Any:
        return [n for n in range(3) if not c.alive(n)]

    c.create("other", 1, {"n": "long"})
    c.load("other", 10, lambda i: {"n": i})
    c.call(
        0,
        "PUT",
        "/meters",
        {"mappings": {"properties": {"readings": {"type": "nested", "properties": {"v": {"type": "double"}}}}}},
    )
    source = json.dumps({"readings": [{"v": i % 10} for i in range(ELEMENTS)]}, separators=(",", ":"))
    for first in range(0, DOCUMENTS, 200):
        body = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{source}\n' for i in range(first, first + 200))
        while len(dead()) < 2:
            status, reply = c.call(min({0, 1, 2} - set(dead()), default=0), "POST", "/meters/_bulk", body)
            if status == 200 and not reply["errors"]:
                break
            time.sleep(0.5)
        else:
            break
        if first == 0 and "control" not in sys.argv:
            say(
                "the only query:",
                brief(c.sql(0, 'SELECT count(*) FROM "meters.readings" WHERE v = 3', freshness="latest")),
            )
            for n in (1, 2):
                c.sql(n, 'SELECT count(*) FROM "meters.readings" WHERE v = 3')
    end = time.time() + 45
    while len(dead()) < 3 and time.time() < end:
        time.sleep(1)
    died = dead()
    say(f"after {first + 200} documents, these nodes are dead:", died)
    for _attempt in range(2 if died else 0):
        try:
            c.cmd("start", *c.args)
        except subprocess.CalledProcessError:
            c.nodes = json.load(open(f"{c.dir}/cluster.json"))["nodes"]
        end = time.time() + 70
        while len(dead()) < len(died) and time.time() < end:
            time.sleep(1)
        say("started again, with no client. Dead:", dead())
    say(
        "OutOfMemoryErrors by node:",
        deaths := [open(node["log"]).read().count("Terminating due to java.lang.OutOfMemoryError") for node in c.nodes],
    )
if died:
    print(f"BUG: {len(died)} of 3 nodes ran out of heap, {sum(deaths)} times in three starts")
    sys.exit(1)
print("ok")
