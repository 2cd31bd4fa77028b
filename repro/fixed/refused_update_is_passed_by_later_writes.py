"""A sink's deletes are undone and its newest versions overwritten, in a healthy and idle cluster (W27, B6).

One bulk has a small upsert for each of 300 documents of 50 KB, and then a delete or a new version of each. The last upserts get 429,
"send it again", while the later writes to the same ids are applied. Like Flink's sink, the script sends the refused items again.
With `control` the documents have 5 KB.
"""

import json
import sys

from lib import Cluster, say
from lib.verdict import end, must

DOCUMENTS = 300
TEXT = "word " * (1_000 if "control" in sys.argv else 10_000)


def item(action: str, number: int, *source: object) -> str:
    return "".join(json.dumps(line) + "\n" for line in ({action: {"_id": str(number)}}, *source))


with Cluster(3, "1g", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.create("items", 1, {"v": "long", "text": "text"})
    c.load("items", DOCUMENTS, lambda _: {"v": 0, "text": TEXT}, batch=50)
    pending = [item("update", n, {"doc": {"v": 1}, "doc_as_upsert": True}) for n in range(DOCUMENTS)]
    pending += [item("index", n, {"v": 2}) if n % 2 else item("delete", n) for n in range(DOCUMENTS)]
    while pending:
        reply = c.call(0, "POST", "/items/_bulk", "".join(pending))
        must("bulk", reply)
        statuses = [result["status"] for each in reply[1]["items"] for result in each.values()]
        if not set(statuses) <= {200, 201, 429}:
            end(f"could not stage: statuses {set(statuses)}", 2)
        pending = [each for each, status in zip(pending, statuses, strict=True) if status == 429]
        say(len(pending), "items got 429")
    reply = c.sql(0, "SELECT _id::int, v FROM items", freshness="latest")
    must("read", reply)
back = sum(1 for n, _ in reply[1]["rows"] if n % 2 == 0)
stale = sum(1 for n, v in reply[1]["rows"] if n % 2 == 1 and v != 2)
if back or stale:
    end(f"BUG: {back} deleted documents are back, and {stale} have an older value than their last write", 1)
end("ok", 0)
