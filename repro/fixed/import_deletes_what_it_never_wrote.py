"""W1, O14, O50: the import "notes what it writes, and deletes nothing else". But it notes each page whole, also the documents that the copy had already.

A writer sends 3,000 documents to the source and then to the copy, which confirms them. The import reads them and writes none. Meanwhile a job
frees room in the source by deleting the oldest 1,000 there. They have the same id, version and source as the import's notes, so it deletes them
in the copy too, says nothing of that, and exits with 0.

The source is a stand-in for OpenSearch. With `plain` nobody uses external versions. With `control` the job runs just before the import, which
then keeps those documents and names them.
"""

import json
import subprocess
import sys
from typing import Any

from lib import Cluster, say
from lib.stand_in_source import live, prepare_import
from lib.verdict import end

COUNT, TRIMMED = 3000, 1000
EXTERNAL = "plain" not in sys.argv
VERSION = 7 if EXTERNAL else 1
read: set[str] = set()


def trim() -> None:
    live[:] = [hit for hit in live if hit["_seq_no"] >= TRIMMED]


def trim_after_the_last(page: list[Any]) -> None:
    read.update(hit["_id"] for hit in page)
    if len(read) == COUNT:
        trim()


with Cluster(1, "512m") as c:
    command = prepare_import(c.nodes[0]["http"], trim_after_the_last)
    live.extend({"_id": str(i), "_version": VERSION, "_seq_no": i, "_source": {"n": i}} for i in range(COUNT))
    version = {"version": VERSION, "version_type": "external"} if EXTERNAL else {}
    actions = [line for i in range(COUNT) for line in ({"index": {"_id": str(i), **version}}, {"n": i})]
    status, reply = c.call(0, "POST", "/orders/_bulk", "".join(json.dumps(line) + "\n" for line in actions))
    if status != 200 or reply["errors"]:
        end("could not stage: the writes", 2)
    if "control" in sys.argv:
        trim()
    done = subprocess.run(command + ["--external-versions"] * EXTERNAL, capture_output=True, text=True)
    say(f"the import exited with {done.returncode}:", done.stdout.strip(), done.stderr[-300:])
    lost = COUNT - c.call(0, "GET", "/orders/_count")[1]["count"]

if lost:
    end(f"BUG: the import wrote no document, and deleted {lost} that a writer had been confirmed", 1)
end("ok", 0)
