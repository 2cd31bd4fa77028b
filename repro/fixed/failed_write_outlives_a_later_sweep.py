"""A write that was answered with 503 takes effect after a `GET` and a `_delete_by_query` that were sent later (the rest of bug 121).

The disk under an index without replicas hangs, and a write gets 503. The client looks, and the document is not there. To be sure, it deletes it by a
query, which answers 200. When the disk is back, the document appears. With `replicas` the index has three copies, and both followers' disks hang.
With `control` the disks are back before the client looks. Needs root, nftables and iproute2.
"""

import sys
import time

from lib.promise_lab import Lab, enter, say
from lib.verdict import end

enter()
lab = Lab(3, "500m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1")
lab.found()
lab.create("t", 1, {"k": "long"}, number_of_replicas=2 if "replicas" in sys.argv else 0)
lab.fill("t", [(0, {"k": 0})])
lab.green()
leader = next(int(row["node"][1:]) for row in lab.table("shards") if row["prirep"] == "p")
hung = lab.placement()["t", 0] - {leader} or {leader}
node = lab.others(*hung)[0]
for n in hung:
    lab.disk[n].set(10**9)
status, reply = lab.call(node, "PUT", "/t/_doc/1", {"k": 1})
say("the write:", status, reply)
if status != 503:
    end("could not stage: the write did not fail", 2)
if "control" in sys.argv:
    lab.heal()
    lab.green()
looked = lab.call(node, "GET", "/t/_doc/1")
say("a look:", *looked)
swept = lab.call(node, "POST", "/t/_delete_by_query", {"query": {"term": {"k": 1}}})
say("the sweep:", *swept)
lab.heal()
lab.green()
time.sleep(3)
last = lab.call(node, "GET", "/t/_doc/1")
say("with the disk back:", *last)
passed = [what for what, did in (("GET", looked[0] == 404), ("_delete_by_query", swept[0] == 200)) if did]
if last[0] == 200 and passed:
    end(f"BUG: a write that had been answered took effect after a later {' and '.join(passed)}", 1)
end("ok", 0)
