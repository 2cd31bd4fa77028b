"""The changelog says that a snapshot of a pattern gets 503 while one of its indices is being restored. That holds only
for the restore of a snapshot. Beside `cutline restore` it is a SUCCESS, and has part of the index. Restoring that
snapshot answers 200 with no failed shard, and gives an index that answers 503 for good.

With `control` the snapshot waits for the restore.
"""

import signal
import subprocess
import sys
import time

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

DOCUMENTS = 100_000


def launch(verb: str) -> subprocess.Popen[bytes]:
    command = [f"{PRODUCT}/bin/cutline", verb, f"{c.dir}/backup", "t", "--http", c.nodes[0]["http"]]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


with Cluster(1, "600m", f"-Dcutline.snapshot_root={SCRATCH}/cluster-{PORT}") as c:
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    c.create("t", 1, {"n": "long"}, 0)
    c.load("t", DOCUMENTS, lambda i: {"n": i})
    launch("backup").wait()
    must("the deletion", c.call(0, "DELETE", "/t"))
    restore = launch("restore")
    if "control" in sys.argv:
        restore.wait()
    while restore.poll() is None and "part of a backup" not in str(c.call(0, "GET", "/_cluster/health")):
        time.sleep(0.02)
    restore.send_signal(signal.SIGSTOP)  # Stands for a large backup.
    c.green()
    snapshot = c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {"indices": "*"})
    say("the snapshot", brief(snapshot))
    restore.send_signal(signal.SIGCONT)
    if restore.wait():
        end("could not stage: the restore of the backup", 2)
    if snapshot[0] == 503:
        end("ok", 0)
    must("the deletion", c.call(0, "DELETE", "/t"))
    must("the snapshot's restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion"))
    count = c.call(0, "GET", "/t/_count")

if count[1].get("count") != DOCUMENTS:
    end(f"BUG: a snapshot was a SUCCESS, and its index answers {brief(count, 130)}", 1)
end("ok", 0)
