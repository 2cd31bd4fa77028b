"""W1, O50, B6: an acknowledged write stays, and `import` never undoes a live one.

During a copy, a job replaces some documents: `_delete_by_query`, and then it sends them again whole, with `doc_as_upsert`. It does each first
in the source and then in the copy, as the manual says. A page that was under way brings the old documents in, and the import begins to take
them back, each on condition of its sequence number. An upsert of an unchanged document is a `noop`, which keeps that number. So it gets 200,
and the import then deletes the document. Its tombstone keeps every later import from copying it.

The source is a stand-in for OpenSearch, with one page under way as the documents are deleted. With `control` the job sends `index` actions.
"""

import json
import subprocess
import sys
import threading
from collections import Counter
from typing import Any

from lib import Cluster, say
from lib.stand_in_source import live, prepare_import
from lib.verdict import end, must

COUNT = 3000
copying = False
page_is_read, deletes_are_done = threading.Event(), threading.Event()


def write_source(version: int) -> None:
    live[:] = [
        {"_id": str(i), "_version": version, "_seq_no": (version - 1) * COUNT + i, "_source": {"n": i}}
        for i in range(COUNT)
    ]


def empty_source() -> None:
    live.clear()


def hold_page(_: list[Any]) -> None:
    if copying:
        page_is_read.set()
        deletes_are_done.wait(60)


def action(i: int) -> list[Any]:
    if "control" in sys.argv:
        return [{"index": {"_id": str(i)}}, {"n": i}]
    return [{"update": {"_id": str(i)}}, {"doc": {"n": i}, "doc_as_upsert": True}]


def count() -> Any:
    return c.call(0, "GET", "/orders/_count")[1]["count"]


write_source(1)
with Cluster(1, "512m") as c:
    command = prepare_import(c.nodes[0]["http"], hold_page)
    copying = True
    copy = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not page_is_read.wait(60):
        copy.kill()
        end("the import read no page", 2)
    empty_source()
    must("delete", c.call(0, "POST", "/orders/_delete_by_query", {"query": {"range": {"n": {"gte": 0}}}}))
    deletes_are_done.set()
    most = 0
    while copy.poll() is None and (now := count()) >= most:
        most = now
    write_source(3)
    lines = "".join(json.dumps(line) + "\n" for i in range(COUNT) for line in action(i))
    status, reply = c.call(0, "POST", "/orders/_bulk", lines)
    if status != 200 or reply["errors"]:
        copy.kill()
        end("the job's writes failed", 2)
    say("the job got", dict(Counter(result["result"] for item in reply["items"] for result in item.values())))
    say(f"the import exited with {copy.wait()}, and left {count()} of {COUNT}")
    code = subprocess.run(command, capture_output=True).returncode
    lost = COUNT - count()
    say(f"run again, it exited with {code}")

if lost:
    end(f"BUG: the import deleted {lost} of {COUNT} acknowledged documents, which the source has", 1)
end("ok", 0)
