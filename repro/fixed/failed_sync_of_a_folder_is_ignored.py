"""O33: a snapshot's acknowledged success or deletion outlasts a loss of power, also on the repository's disk. The fault model lets a disk fail.

Lucene's `IOUtils.fsync` returns normally if the sync of a folder fails. Here the disk's syncs begin to fail with EIO just as a snapshot's last file gets
its name, or its name is removed. The request is acknowledged all the same. When the disk has been switched off and on, the snapshot is FAILED, or is back.

An error for the request is fine. With the argument `control` no sync fails. Needs what promise_lab.py does.
"""

import glob
import os
import sys
import time
from typing import Any

from lib.promise_lab import Lab, enter, say, spawn

enter()
REPOSITORY_DISK, wrong = 1, []
lab = Lab(2, "512m", name="folder-sync")
lab.nodes, lab.seeds, root = range(1), 1, os.path.dirname(lab.data(REPOSITORY_DISK))
lab.opts = f"-Dcutline.snapshot_root={root}"
lab.found()
lab.create("orders", 1, {"n": "long"}, number_of_replicas=0)
lab.fill("orders", ((i, {"n": i}) for i in range(100)))
lab.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}})


def interrupted(method: str, path: str, pattern: Any) -> Any:
    """Gives the request's status, and the states of the snapshots afterwards. Syncs are slow, so that the moment can be seen."""
    files, replies = lambda: set(glob.glob(f"{root}/r/{pattern}")), []
    before = files()
    lab.disk[0].set(150)
    request = spawn(lambda: replies.append(lab.call(0, method, "/_snapshot/r/" + path, timeout=90)))
    while request.is_alive() and files() == before:
        time.sleep(0.002)
    if not request.is_alive():
        print("could not be staged:", replies)
        sys.exit(2)
    lab.disk[0].set(150, "control" not in sys.argv)
    request.join()
    lab.disk[0].set()
    lab.power_off(REPOSITORY_DISK)
    lab.green()
    states = {s["snapshot"]: s["state"] for s in lab.call(0, "GET", "/_snapshot/r/_all")[1]["snapshots"]}
    say(method, path, "answered", replies[0][0], "and afterwards there are", states)
    return replies[0][0], states


status, states = interrupted("PUT", "monday?wait_for_completion", "data/*/ended")
if status == 200 and states.get("monday") != "SUCCESS":
    wrong.append(f"an acknowledged SUCCESS is now {states.get('monday')}")
lab.call(0, "DELETE", "/_snapshot/r/monday")
lab.call(0, "PUT", "/_snapshot/r/tuesday?wait_for_completion")
status, states = interrupted("DELETE", "tuesday", "snapshots/*")
if status == 200 and "tuesday" in states:
    wrong.append("a snapshot whose deletion was acknowledged is back")
print("BUG: " + "; ".join(wrong) if wrong else "ok")
sys.exit(bool(wrong))
