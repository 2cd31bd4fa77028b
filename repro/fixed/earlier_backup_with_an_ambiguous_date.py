"""A backup that an earlier release restores whole is refused by this build (U6, O69).

On the earlier release, a document with a long note has an hour that New York had twice, and `at` is mapped as a date
after it. That release reads an instant there, and its backup records it. This build must restore the backup.
With `control` the date has an offset. PREVIOUS may name a built checkout of that release, 5ab525a0.
"""

import os
import shutil
import subprocess
import sys

import lib
from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.history import built
from lib.verdict import end, must

FOLDER = f"{SCRATCH}/backup-{PORT}"
VALUE = "2024-11-03T01:30-04:00" if "control" in sys.argv else "2024-11-03T01:30[America/New_York]"
EARLIER = os.environ.get("PREVIOUS") or built("5ab525a0")


def tool(build: str, verb: str) -> int:
    command = [f"{build}/bin/cutline", verb, FOLDER, "t", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(verb, "exits with", done.returncode, (done.stdout + done.stderr).strip().splitlines()[-1])
    return done.returncode


shutil.rmtree(FOLDER, ignore_errors=True)
lib.PRODUCT = EARLIER
with Cluster(1, "700m") as c:
    c.create("t", 1, {}, replicas=0)
    must("documents", c.bulk(0, "t", [("a", {"note": "x" * 300, "at": VALUE}), ("b", {"at": "2024-01-01"})]))
    fields = {"note": {"type": "keyword", "ignore_above": 256}, "at": {"type": "date"}}
    must("late fields", c.call(0, "PUT", "/t/_mapping", {"properties": fields}))
    must("the earlier release reads", c.sql(0, "SELECT _id, at FROM t", freshness="latest"))
    if tool(EARLIER, "backup"):
        end("could not stage: the backup failed", 2)
    must("delete", c.call(0, "DELETE", "/t"))
    if tool(EARLIER, "restore"):
        end("could not stage: the earlier release does not restore it either", 2)
lib.PRODUCT = PRODUCT
with Cluster(1, "700m") as c:
    code = tool(PRODUCT, "restore")
    say("this build reads", brief(c.sql(0, "SELECT _id, at FROM t", freshness="latest")))
shutil.rmtree(FOLDER, ignore_errors=True)

if code:
    end(f"BUG: a backup that the earlier release restores whole is refused, with exit code {code}", 1)
end("ok", 0)
