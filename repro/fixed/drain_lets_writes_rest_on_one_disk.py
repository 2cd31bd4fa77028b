"""Among three or more data nodes, an index with replicas acknowledges no write on one disk (W12), so a write outlasts the loss of any one (P5). In a cluster
of three, n2 is being drained, which cannot end since no node can take its replicas. While n1 restarts, an index with the usual two replicas is created.
It gets one replica, acknowledges writes on it, and loses them with n0's disk. With `control` n2 is not drained."""

import shutil
import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(3, "400m") as c:
    c.create("earlier", 1, {"k": "long"})
    c.green()
    if "control" not in sys.argv:
        must("the drain", c.call(0, "PUT", "/_nodes/n2/_drain"))
    c.stop(1, "TERM")
    while c.call(0, "GET", "/_cluster/health")[1]["number_of_nodes"] != 2:
        time.sleep(0.3)
    say("the index:", brief(c.call(0, "PUT", "/t", {"settings": {"number_of_shards": 1}}, timeout=30)))
    write = c.call(2, "PUT", "/t/_doc/a", {"k": 1})
    say("the write:", brief(write))
    if write[0] != 201:
        end("ok", 0)
    c.stop(0)
    shutil.rmtree(c.nodes[0]["data"])
    c.start(0)
    c.start(1)
    say(c.call(2, "GET", "/_cluster/health?wait_for_status=green&timeout=45s")[1]["problems"])
    read = c.call(2, "GET", "/t/_doc/a")
    say("the read:", brief(read))
end(
    *(
        ("ok", 0)
        if read[0] == 200
        else ("BUG: a write to an index with two replicas, among three nodes, was lost with one disk", 1)
    )
)
