"""`load --rerun` drops an update that no run has applied, and exits with 0 (O60).

A file of actions has 20,000 new documents, and then two updates with upserts for a document that exists. The load is
killed early, and run again as the manual says, with `--rerun` if it asks. The document must end as `_bulk` leaves it.
With `control` the two updates are one.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end, must

FILE = Path(f"{SCRATCH}/actions-{PORT}.json")
DOCS = [{"a": 1, "b": 2}] if "control" in sys.argv else [{"a": 1}, {"b": 2}]


def load(*options: str) -> subprocess.Popen[str]:
    command = [f"{PRODUCT}/bin/cutline", "load", "t", str(FILE), "--http", c.nodes[0]["http"], *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def finished(run: subprocess.Popen[str]) -> int:
    said = run.communicate()[0].strip()
    say("load exits with", run.returncode, said)
    return run.returncode


def has_begun(run: subprocess.Popen[str]) -> bool:
    while c.call(0, "GET", "/t/_doc/0")[0] != 200:
        if run.poll() is not None:
            finished(run)
            return False
        time.sleep(0.01)
    return True


lines: list[object] = []
for key in range(20_000):
    lines += [{"update": {"_id": str(key)}}, {"doc": {"a": 1}, "upsert": {"a": 0}}]
for doc in DOCS:
    lines += [{"update": {"_id": "old"}}, {"doc": doc, "upsert": {"a": -1, "b": -1}}]
FILE.write_text("".join(json.dumps(line) + "\n" for line in lines))

with Cluster(1, "600m") as c:
    c.create("t", 1, {"a": "long", "b": "long"}, replicas=0)
    must("the old document", c.bulk(0, "t", [("old", {"a": 7, "b": 7})]))
    first = load()
    if not has_begun(first):
        first = load("--no-rerun")
        if not has_begun(first):
            end("could not stage: the first load did not begin", 2)
    first.kill()
    first.wait()
    time.sleep(2)
    if c.call(0, "GET", "/t/_doc/old")[1]["_version"] != 1:
        end("could not stage: the first load was too quick", 2)
    if finished(load()) and finished(load("--rerun")):
        end("could not stage: the second load failed", 2)
    source = c.call(0, "GET", "/t/_doc/old")[1]["_source"]
FILE.unlink()

if source != {"a": 1, "b": 2}:
    end(f"BUG: load exits with 0, and an update was never applied: the document is {source}", 1)
end("ok", 0)
