"""P1, W9, O32: an answer is whole or an error. A pattern passes over every index that is not open, also one that a snapshot is still filling.

So while two indices come back from one snapshot, a count or a search of `logs-*` answers 200 with the smaller one alone and no failed shard.
A `_delete_by_query` answers 200 and leaves its matches in the other, and a snapshot of their alias is a SUCCESS without it.
A count of the alias gets 503, as does the pattern beside `cutline restore`. With `control` the requests wait for the restore.
"""

import os
import shutil
import sys
import time

from lib import PORT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

ROOT = f"{SCRATCH}/snapshots-{PORT}"
SIZES = {"logs-1": 100, "logs-2": 20_000}
ERASED = {"query": {"term": {"customer": 7}}}


def register(rate: str) -> None:
    settings = {"location": "r", "max_restore_bytes_per_sec": rate}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": settings}))


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
wrong = []
with Cluster(1, "512m", f"-Dcutline.snapshot_root={ROOT}") as c:
    for name, size in SIZES.items():
        c.create(name, 1 + size // 1000, {"customer": "long"}, replicas=0)
        c.load(name, size, lambda i: {"customer": i % 10, "text": os.urandom(100).hex()})
        must("its alias", c.call(0, "PUT", f"/{name}/_alias/logs"))
    register("100kb")
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/first?wait_for_completion"))
    must("the loss", c.call(0, "DELETE", "/logs-1"))
    must("the loss", c.call(0, "DELETE", "/logs-2"))
    must("the restore", c.call(0, "POST", "/_snapshot/r/first/_restore"))
    if "control" in sys.argv:
        c.green()
    while c.call(0, "GET", "/logs-1/_count")[0] != 200:
        time.sleep(0.05)
    say("the alias:", brief(c.call(0, "GET", "/logs/_count")))
    status, count = c.call(0, "GET", "/logs-*/_count")
    say("the pattern:", status, count)
    if status == 200 and count["count"] != sum(SIZES.values()):
        wrong.append(f"_count gave {count['count']} of {sum(SIZES.values())}")
    status, found = c.call(0, "POST", "/logs-*/_search", {"size": 0, "track_total_hits": True})
    say("a search:", status, found)
    if status == 200 and found["hits"]["total"]["value"] != sum(SIZES.values()):
        wrong.append(f"_search gave {found['hits']['total']['value']}")
    erasure = c.call(0, "POST", "/logs-*/_delete_by_query", ERASED)
    say("a deletion:", brief(erasure, 400))
    status, second = c.call(0, "PUT", "/_snapshot/r/second?wait_for_completion", {"indices": "logs"})
    say("a snapshot of the alias:", status, second)
    if status == 200 and sorted(second["snapshot"]["indices"]) != sorted(SIZES):
        wrong.append(f"a snapshot of the alias is a {second['snapshot']['state']} of {second['snapshot']['indices']}")
    register("0")
    c.green()
    c.call(0, "POST", "/_refresh")
    left = c.call(0, "POST", "/logs-*/_count", ERASED)[1]["count"]
    if erasure[0] == 200 and left:
        wrong.append(f"_delete_by_query got 200 and left {left} matches")
shutil.rmtree(ROOT)
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
