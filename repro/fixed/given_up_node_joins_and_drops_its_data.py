"""Nodes that accept-metadata-loss gave up join the new history only if they lose nothing by it. Otherwise they keep their files, and health names them (O22,
docs/operating/failures.md). An index without replicas is restored from a snapshot. Two of three nodes are away, and both overrides are run on the third. When they
return they join by themselves, saying that this "drops nothing", and health is green, though only they had two thirds of the documents. A replica whose
writes are all in its checkpoint, and none in its log, passes for one without writes. With `control` the index is written as usual, and they stay out."""

import os
import sys
import time

from lib import SCRATCH, Cluster, say
from lib.verdict import end, must

os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
with Cluster(3, "400m", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    c.create("t", 3, {"k": "long"}, replicas=0)
    c.load("t", 900, lambda i: {"k": i})
    if "control" not in sys.argv:
        must(
            "the repository",
            c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}),
        )
        must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion"))
        must("the deletion", c.call(0, "DELETE", "/t"))
        must("the restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion"))
    c.green()
    for n in 1, 2:
        c.stop(n)
    time.sleep(3)
    must("accept-metadata-loss", c.call(0, "POST", "/_cluster/_accept_metadata_loss"))
    must("accept-data-loss", c.call(0, "POST", "/t/_accept_data_loss", timeout=150))
    for n in 1, 2:
        c.start(n)
    time.sleep(25)
    health, count = c.call(0, "GET", "/_cluster/health")[1], c.call(0, "GET", "/t/_count")[1].get("count")
    say(health["status"], health["number_of_nodes"], "nodes,", count, "documents,", health["problems"])
if health["number_of_nodes"] > 1 and count != 900:
    end(
        f"BUG: the nodes joined with no rejoin, health is {health['status']}, and {900 - count} documents that only they had are dropped",
        1,
    )
end("ok", 0)
