"""Until `finish-upgrade`, what needs a later wire level is refused (U2), and a restore keeps mappings (O51). A backup from
level 8 is restored in a cluster of this build that is still at level 7. Each `""` that was the field's `null_value` is
NULL there, also after `finish-upgrade`.

EARLIER is a built checkout of fd08bf64, which is otherwise built from history. With `control` the upgrade is finished
first.
"""

import os
import shutil
import subprocess
import sys
from typing import Any

import lib
from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end, must

EARLIER = os.environ.get("EARLIER") or __import__("rolling_upgrade").built_from_history("fd08bf64")
MAPPING = {"properties": {"n": {"type": "long", "null_value": -1}}}
BACKUP = f"{SCRATCH}/backup-{PORT}"


def succeeds(verb: str) -> bool:
    command = [f"{PRODUCT}/bin/cutline", verb, BACKUP, "t", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True)
    say(verb, done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode == 0


def figures() -> Any:
    return c.sql(0, "SELECT count(n), sum(n), min(n) FROM t", freshness="latest")[1]["rows"]


shutil.rmtree(BACKUP, ignore_errors=True)
with Cluster(1, "400m") as c:
    must("the index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": MAPPING}))
    c.load("t", 100, lambda i: {"n": "" if i % 2 else 5})
    before = figures()
    if not succeeds("backup"):
        end("could not stage: the backup", 2)

lib.PRODUCT = EARLIER
with Cluster(1, "400m") as c:
    c.stop(0, "TERM")
    lib.PRODUCT = PRODUCT
    c.start(0)
    c.green()
    if "control" in sys.argv:
        must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    if not succeeds("restore"):
        end("ok", 0)
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    after = figures()

if after != before:
    end(f"BUG: count, sum and min were {before}, and are {after} after the restore", 1)
end("ok", 0)
