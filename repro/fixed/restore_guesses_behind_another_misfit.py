"""A restore turns a late ambiguous date into a guess, if its field has another misfit too (M2, O69).

`at` is mapped after two documents in different shards. One has "unknown", and the other an hour that New York had
twice. The index is backed up and restored, and the first document is deleted. The original then refuses to read `at`,
so the restored index must too. With `control` the first document has a date.
"""

import shutil
import subprocess
import sys

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

FOLDER = f"{SCRATCH}/backup-{PORT}"
AMBIGUOUS = "2024-11-03T01:30[America/New_York]"


def tool(verb: str) -> None:
    command = [f"{PRODUCT}/bin/cutline", verb, FOLDER, "t", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(verb, "exits with", done.returncode, (done.stdout + done.stderr).strip().splitlines()[-1])
    if done.returncode:
        end(f"could not stage: {verb} failed", 2)


def read_without(key: str) -> tuple[int, str]:
    must("delete the other document", c.call(0, "DELETE", f"/t/_doc/{key}"))
    reply = c.sql(0, "SELECT _id, at FROM t WHERE at > '2024-06-01'", freshness="latest")
    say(brief(reply))
    return reply[0], brief(reply)


shutil.rmtree(FOLDER, ignore_errors=True)
with Cluster(1, "600m") as c:
    c.create("t", 2, {}, replicas=0)
    c.load("t", 1000, lambda _: {"at": "2024-01-01"})
    rows = c.sql(0, "SELECT min(_id) FROM t GROUP BY _shard ORDER BY _shard", freshness="latest")[1]["rows"]
    (other,), (ambiguous,) = rows
    value = "2024-01-01" if "control" in sys.argv else "unknown"
    must("documents", c.bulk(0, "t", [(other, {"at": value}), (ambiguous, {"at": AMBIGUOUS})]))
    must("late field", c.call(0, "PUT", "/t/_mapping", {"properties": {"at": {"type": "date"}}}))
    tool("backup")
    before = read_without(other)
    must("delete", c.call(0, "DELETE", "/t"))
    tool("restore")
    after = read_without(other)
shutil.rmtree(FOLDER, ignore_errors=True)

if before[0] == 200:
    end("could not stage: the original guesses too", 2)
if after[0] == 200:
    end(f"BUG: the original refuses an ambiguous date, and the restored index guesses it: {after[1]}", 1)
end("ok", 0)
