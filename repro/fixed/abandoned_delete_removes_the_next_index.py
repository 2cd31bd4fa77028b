"""An acknowledged write is lost only to lost disks or to an override, and a pause may cost only time (P5, W1, O14). A job rebuilds an index: it deletes
it, creates it and fills it. The node that it asks first is paused, so its DELETE times out, and it hangs up and asks another node. All three steps
succeed there. Then the paused node wakes, finds the request in a connection that its client has closed, and deletes the new index from every disk.
With `control` nothing is sent to the paused node."""

import glob
import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(3, "500m") as c:
    c.create("t", 3, {"k": "long"})
    c.green()
    c.load("t", 10, lambda i: {"k": 0})
    c.signal(2, "STOP")
    if "control" not in sys.argv:
        say("DELETE on the paused n2:", brief(c.call(2, "DELETE", "/t", timeout=5)))
    must("DELETE on n0", c.call(0, "DELETE", "/t"))
    c.create("t", 3, {"k": "long"})
    status, reply = c.bulk(0, "t", [(i, {"k": 1}) for i in range(1000)])
    if status != 200 or reply["errors"]:
        end("could not stage: the new index was not filled", 2)
    must("the new index's count", c.call(0, "GET", "/t/_count"))
    c.signal(2, "CONT")
    time.sleep(20)
    status, reply = c.call(0, "GET", "/t/_count")
    say("after n2 woke:", brief((status, reply)))
    left = glob.glob(f"{c.dir}/n*/*/*/shards")
if status == 404 or (status == 200 and reply["count"] != 1000):
    end(
        f"BUG: the new index and its 1000 acknowledged documents are gone. {len(left)} replicas are left on the disks",
        1,
    )
end(*(("ok", 0) if status == 200 else ("could not stage: the index does not answer", 2)))
