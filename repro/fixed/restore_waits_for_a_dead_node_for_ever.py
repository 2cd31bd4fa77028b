"""docs/operating/snapshots.md and O32: a restore outlasts restarts and the death of any node, or else fails after a minute without progress.

The cluster loses power during a restore, comes back whole, and goes on restoring. Later one node dies. The other two fetch every file, and then wait
for it for ever. A group that had not started when the metadata's leader last restarted is never replaced, and a restore's groups stay so for
as long as it lasts. The index stays red and "being restored", and health names no command.

With the argument `control` there is no restart before the death, and the restore ends."""

import json
import os
import shutil
import subprocess
import sys
import time
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]
ROOT = f"{SCRATCH}/snapshots-{PORT}"


def register(c: Cluster, rate: Any) -> None:
    must(
        "register",
        c.call(
            0,
            "PUT",
            "/_snapshot/r?verify=false",
            {"type": "fs", "settings": {"location": "r", "max_restore_bytes_per_sec": rate}},
        ),
    )


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
with Cluster(3, "400m", f"-Dcutline.snapshot_root={ROOT}", ("--rebuild-after", "10s")) as c:
    c.create("t", 6, {"k": "keyword"})
    c.load("t", 60000, lambda i: {"k": os.urandom(100).hex()})
    register(c, "16kb")
    must("snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}))
    must("restore", c.call(0, "POST", "/_snapshot/r/s/_restore", {"rename_pattern": "t", "rename_replacement": "copy"}))
    time.sleep(3)
    if not CONTROL:
        for n in range(3):
            c.signal(n, "KILL")
        time.sleep(2)
        starter = subprocess.Popen(
            [f"{PRODUCT}/bin/cutline", "cluster", "start", "--dir", c.dir], env=c.env, stdout=subprocess.DEVNULL
        )
        deadline = time.time() + 120  # That command may wait for the restore.
        while any(c.call(n, "GET", "/t/_count")[0] != 200 for n in range(3)) and time.time() < deadline:
            time.sleep(1)
        starter.kill()
        starter.wait()
        c.nodes = json.load(open(f"{c.dir}/cluster.json"))["nodes"]
    time.sleep(10)
    if "is being restored" not in str(c.call(0, "GET", "/copy/_count")):
        end("could not stage: the restore is not under way", 2)
    c.stop(2)
    deadline = time.time() + 120
    while c.call(0, "GET", "/t/_count")[0] != 200:
        if time.time() > deadline:
            end("could not stage: the two nodes do not serve", 2)
        time.sleep(1)
    register(c, "0")
    deadline = time.time() + int(os.environ.get("PATIENCE", 150))
    while "is being restored" in str(state := c.call(0, "GET", "/copy/_count")) and time.time() < deadline:
        time.sleep(1)
    health = c.call(0, "GET", "/_cluster/health")[1]
    say(brief(state, 170))
    say("health:", health["status"], health.get("problems"))
shutil.rmtree(ROOT)
good = state[0] == 200 and state[1]["count"] == 60000
end(
    "ok" if good else "BUG: the restore of 6 MB has not ended, with two of three nodes up and no limit on its rate",
    0 if good else 1,
)
