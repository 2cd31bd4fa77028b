"""A backup succeeds and cannot be restored, if a late date field of a nested object has an ambiguous value.

The index is backed up and deleted, and restored with a second index after it. Both must come back, and the restore
must exit with 0. With `control` the value is no date at all.
"""

import shutil
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end, must

FOLDER = f"{SCRATCH}/backup-{PORT}"
VALUE = "soon" if "control" in sys.argv else "2024-11-03T01:30[America/New_York]"


def tool(verb: str) -> int:
    command = [f"{PRODUCT}/bin/cutline", verb, FOLDER, "t", "u", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(verb, "exits with", done.returncode, (done.stdout + done.stderr).strip().splitlines()[-1])
    return done.returncode


def lines(fields: dict[str, Any]) -> dict[str, Any]:
    return {"properties": {"lines": {"type": "nested", "properties": fields}}}


shutil.rmtree(FOLDER, ignore_errors=True)
with Cluster(1, "700m") as c:
    settings = {"number_of_shards": 1, "number_of_replicas": 0}
    must("index", c.call(0, "PUT", "/t", {"settings": settings, "mappings": lines({"n": {"type": "long"}})}))
    c.create("u", 1, {}, replicas=0)
    must("document", c.bulk(0, "t", [("a", {"lines": [{"n": 1, "at": VALUE}]})]))
    must("late field", c.call(0, "PUT", "/t/_mapping", lines({"at": {"type": "date"}})))
    if tool("backup"):
        end("could not stage: the backup failed", 2)
    for index in "tu":
        must("delete", c.call(0, "DELETE", f"/{index}"))
    code = tool("restore")
    second = "is back" if c.call(0, "GET", "/u")[0] == 200 else "is not restored"
shutil.rmtree(FOLDER, ignore_errors=True)

if code:
    end(f"BUG: a backup that succeeded cannot be restored: exit code {code}, and the next index {second}", 1)
end("ok", 0)
