"""Until `finish-upgrade` a node can go back to the earlier build (U2), and an only replica opens on the disk of its last clean stop (O23).
This build's note of a clean stop counts the checkpoint, and the earlier build compares it with the log alone. So an only replica whose log has no write, as
after a restore, stays closed on a node that has gone back. Health says that its disk lacks writes, and advises accept-data-loss.
That was fd08bf64, and the script takes the last release. With `control` the node restarts twice on the earlier build."""

import os
import sys
import time

import lib
from lib import PRODUCT, SCRATCH, Cluster, brief, say
from lib.history import built
from lib.verdict import end, must

EARLIER = built()


def restart(n: int, build: str) -> None:
    c.stop(n, "TERM")
    lib.PRODUCT = build
    c.start(n)


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
lib.PRODUCT = EARLIER
with Cluster(3, "400m", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.load("t", 1000, lambda i: {"k": i})
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion"))
    must("the deletion", c.call(0, "DELETE", "/t"))
    must("the restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion"))
    c.green()
    (holder,) = (int(row["node"][1:]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1])
    restart(holder, EARLIER if "control" in sys.argv else PRODUCT)
    c.green()
    must("a count after the first restart", c.call(0, "GET", "/t/_count"))
    restart(holder, EARLIER)
    limit = time.time() + 60
    while (count := c.call(0, "GET", "/t/_count"))[0] != 200 and time.time() < limit:
        time.sleep(1)
    health = c.call(0, "GET", "/_cluster/health")[1]
    say(brief(count), health["status"], health["problems"])
if count[0] != 200 or count[1]["count"] != 1000:
    end(f"BUG: a minute after its node went back, an intact index cannot be read, and health is {health['status']}", 1)
end("ok", 0)
