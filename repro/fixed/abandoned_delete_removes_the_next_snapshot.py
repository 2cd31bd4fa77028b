"""A snapshot's acknowledged success is not lost (B6, O31). Bug 122 was not mended for snapshots.
A client asks a node that is cut off to delete a snapshot, gives up after half a second, and closes its connection. Through another node it deletes the
snapshot, and makes the next one of that name. The link heals, and the first node deletes the new snapshot.
With `control` nothing is sent to the node that is cut off."""

import os
import sys
import time

from lib import SCRATCH, Cluster, brief, say
from lib.links import Links
from lib.verdict import end, must

SNAPSHOT = "/_snapshot/r/nightly"

links = Links(3)
os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
with Cluster(3, "400m", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    c.create("t", 1, {"k": "long"})
    c.load("t", 100, lambda i: {"k": i})
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    must("the first snapshot", c.call(0, "PUT", f"{SNAPSHOT}?wait_for_completion"))
    for _ in range(4):
        c.green()
        links.split([2], [0, 1])
        time.sleep(12)
        if "control" not in sys.argv:
            say("the abandoned deletion", brief(c.call(2, "DELETE", SNAPSHOT, timeout=0.5)))
        must("again, to another node", c.call(0, "DELETE", SNAPSHOT))
        must("the next snapshot", made := c.call(0, "PUT", f"{SNAPSHOT}?wait_for_completion"))
        if made[1]["snapshot"]["state"] != "SUCCESS":
            end("could not stage: the next snapshot", 2)
        links.heal()
        time.sleep(5)
        say("afterwards", brief(listed := c.call(0, "GET", SNAPSHOT)))
        if listed[0] == 404:
            end("BUG: an abandoned deletion removed the next snapshot of its name, which was a SUCCESS", 1)
end("ok", 0)
