"""Among three or more data nodes, an index with replicas acknowledges no write on one disk (W12), so a write outlasts the loss of any one (P5).
Two of three nodes are to be replaced, and are drained before their successors start. All three are up, and keep their replicas of an earlier index.
A new index with the usual two replicas acknowledges a write on n0 alone, and loses it with that disk. With `control` only one node is drained."""

import shutil
import sys

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(3, "400m") as c:
    c.create("earlier", 1, {"k": "long"})
    c.green()
    for node in ["n2"] if "control" in sys.argv else ["n1", "n2"]:
        must("a drain", c.call(0, "PUT", f"/_nodes/{node}/_drain"))
    must("the index", c.call(0, "PUT", "/t", {"settings": {"number_of_shards": 1}}))
    say("the write:", brief(write := c.call(2, "PUT", "/t/_doc/a", {"k": 1})))
    if write[0] != 201:
        end("ok", 0)
    say(c.call(0, "GET", "/_cat/shards")[1], c.call(0, "GET", "/_cat/nodes?v")[1])
    c.stop(0)
    shutil.rmtree(c.nodes[0]["data"])
    c.start(0)
    say(c.call(2, "GET", "/_cluster/health?wait_for_status=green&timeout=45s")[1]["problems"])
    say("the read:", brief(read := c.call(2, "GET", "/t/_doc/a")))
if read[0] != 200:
    end("BUG: with three nodes up, a write to an index with two replicas was lost with one disk", 1)
end("ok", 0)
