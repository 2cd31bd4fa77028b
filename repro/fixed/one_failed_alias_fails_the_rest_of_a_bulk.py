"""Writes go on for 60 s without the metadata (P8, M5). Two of three nodes die, and the third has an index's only replica. A large bulk begins with one write
through an alias, which fails, and one to the same document under the index's name, which must fail with it. Writes to other documents are then refused too.
With `control` the second write is to another document."""

import sys
import time

from lib import Cluster
from lib.verdict import end, must

OTHERS = 30_000

with Cluster(3, "500m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    must("alias:", c.call(0, "POST", "/_aliases", {"actions": [{"add": {"index": "t", "alias": "a"}}]}))
    c.green()
    holder = int(c.call(0, "GET", "/_cat/shards?format=json")[1][0]["node"][1:])
    for n in {0, 1, 2} - {holder}:
        c.stop(n)
    time.sleep(12)
    writes = [("a", "x"), ("t", "y" if "control" in sys.argv else "x"), *(("t", f"d{i}") for i in range(OTHERS))]
    body = "".join(f'{{"index":{{"_index":"{name}","_id":"{key}"}}}}\n{{"p":"{"x" * 400}"}}\n' for name, key in writes)
    reply = c.call(holder, "POST", "/_bulk", body)
    must("bulk:", reply)
statuses = [item["index"]["status"] for item in reply[1]["items"]]
if statuses[0] != 503:
    end("could not stage: the alias did not fail", 2)
refused = sum(status >= 300 for status in statuses[2:])
# A few may share a bit with the id that failed.
if refused > 10:
    end(f"BUG: {refused} of {OTHERS} writes to other documents were refused", 1)
end("ok", 0)
