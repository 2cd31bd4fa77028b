"""One shard has no leader, and one document of a bulk brings a new field.

Every write of that bulk to the index fails, also those to sound shards that have no new field,
and its writes to another index are not sent for 20 s (P8). With `control` that document has no new field.
"""

import json
import sys
import time

from lib import Cluster, say, spawn
from lib.links import assembler
from lib.verdict import end, must

with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    settings = {"number_of_shards": 3, "number_of_replicas": 0}
    must("index", c.call(0, "PUT", "/logs", {"settings": settings, "mappings": {"dynamic": True}}))
    c.create("orders", 1, {"k": "long"})
    c.green()
    near = assembler(c)
    away = (near + 1) % 3
    shards = c.call(near, "GET", "/_cat/shards/logs?format=json")[1]
    lost = {int(s["shard"]) for s in shards if s["node"] == f"n{away}"}
    sound = [str(i) for i in range(30) if c.call(near, "PUT", f"/logs/_doc/{i}", {"k": 1})[1]["_shard"] not in lost]
    if not lost:
        end("could not stage: the node has no shard", 2)
    c.stop(away)
    time.sleep(15)
    writes = [("logs", i, {"k": 2}) for i in sound[1:]]
    writes += [("logs", sound[0], {"k" if "control" in sys.argv else "new": 2}), ("orders", "1", {"k": 2})]
    body = "".join(f"{json.dumps({'index': {'_index': t, '_id': i}})}\n{json.dumps(d)}\n" for t, i, d in writes)
    statuses: list[int] = []
    began = time.time()
    bulk = spawn(
        lambda: statuses.extend(i["index"]["status"] for i in c.call(near, "POST", "/_bulk", body)[1]["items"])
    )
    while bulk.is_alive() and c.call(near, "GET", "/orders/_doc/1")[0] != 200:
        time.sleep(0.1)
    waited = time.time() - began
    bulk.join()
    say("statuses", statuses)
    failed = sum(status >= 300 for status in statuses[:-2])
    if failed or waited > 5:
        end(f"BUG: {failed} plain writes to sound shards failed, and one to another index waited {waited:.0f} s", 1)
    end("ok", 0)
