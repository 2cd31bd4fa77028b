"""restore_meets_a_stale_condition.py [snapshot] [control]: a restored index meets a condition on another version.

A client reads a balance of 100, and another then writes 150. The first one's conditional write gets 409. The index
is backed up, deleted and restored. The same write must still get 409 (W4), and not replace the 150.
With `snapshot` the client reads a version from after a snapshot, which the restore loses, and another client then
writes the restored document. With `control` a reshape takes the place of the restore.
"""

import os
import shutil
import subprocess
import sys

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

ROOT = f"{SCRATCH}/copies-{PORT}"


def tool(verb: str) -> None:
    command = [f"{PRODUCT}/bin/cutline", verb, f"{ROOT}/backup", "t", "--http", c.nodes[0]["http"]]
    if subprocess.run(command, capture_output=True, check=False).returncode:
        end(f"could not stage: {verb} failed", 2)


def write(balance: int) -> str:
    """Gives the path of a write that is to replace only this version."""
    status, reply = c.call(0, "PUT", "/t/_doc/1", {"balance": balance})
    if status not in (200, 201):
        end("could not stage: a write failed", 2)
    say(balance, "has", reply["_seq_no"], "in term", reply["_primary_term"])
    return f"/t/_doc/1?if_seq_no={reply['_seq_no']}&if_primary_term={reply['_primary_term']}"


def bring_back() -> None:
    if "control" in sys.argv:
        must("reshape", c.call(0, "POST", "/t/_reshape?wait_for_completion", {"settings": {"number_of_shards": 2}}))
    elif "snapshot" in sys.argv:
        must("delete", c.call(0, "DELETE", "/t"))
        must("restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", {}))
    else:
        tool("backup")
        must("delete", c.call(0, "DELETE", "/t"))
        tool("restore")


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
with Cluster(1, "700m", f"-Dcutline.snapshot_root={ROOT}") as c:
    c.create("t", 1, {"balance": "long"}, replicas=0)
    if "snapshot" in sys.argv:
        write(50)
        must("repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
        must("snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}))
        # A restored index begins in the term that a new one reaches by one restart.
        c.stop(0, "TERM")
        c.start(0)
        c.green()
        stale = write(100)
        bring_back()
        write(150)
    else:
        stale = write(100)
        write(150)
        if c.call(0, "PUT", stale, {"balance": 101})[0] != 409:
            end("could not stage: the condition was met at first", 2)
        bring_back()
    reply = c.call(0, "PUT", stale, {"balance": 101})
    say("the stale write gets", brief(reply))
shutil.rmtree(ROOT, ignore_errors=True)

if reply[0] == 200:
    end("BUG: a write on the condition that the balance is still 100 has replaced the acknowledged 150", 1)
elif reply[0] != 409:
    end("could not stage: the stale write failed", 2)
end("ok", 0)
