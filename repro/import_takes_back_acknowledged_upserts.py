"""W1, O50, B6: an acknowledged write stays, and `import` never undoes a live one.

During a copy, a job replaces some documents: `_delete_by_query`, and then it sends them again whole, with `doc_as_upsert`. It does each first
in the source and then in the copy, as the manual says. A page that was under way brings the old documents in, and the import begins to take
them back, each on condition of its sequence number. An upsert of an unchanged document is a `noop`, which keeps that number. So it gets 200,
and the import then deletes the document. Its tombstone keeps every later import from copying it.

The source is a stand-in for OpenSearch, with one page under way as the documents are deleted. With `control` the job sends `index` actions.
"""

import http.server
import json
import subprocess
import sys
import threading
from collections import Counter
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn
from verdict import end, must

COUNT = 3000
live: list[Any] = []
copying = False
page_is_read, deletes_are_done = threading.Event(), threading.Event()


def write_source(version: int) -> None:
    live[:] = [
        {"_id": str(i), "_version": version, "_seq_no": (version - 1) * COUNT + i, "_source": {"n": i}}
        for i in range(COUNT)
    ]


def empty_source() -> None:
    live.clear()


def answer(path: str, body: Any) -> Any:
    if "_refresh" in path:
        return {"_shards": {"failed": 0}}
    if "_count" in path:
        return {"count": len(live)}
    if "_search" in path:
        query = body.get("query", {})
        bounds = query.get("range", {}).get("_seq_no", {"gt": -1, "lte": 2**63})
        hits = [hit for hit in live if bounds["gt"] < hit["_seq_no"] <= bounds["lte"]]
        hits = [hit for hit in hits if "ids" not in query or hit["_id"] in query["ids"]["values"]]
        return {"hits": {"hits": hits[:: -1 if "desc" in str(body.get("sort")) else 1][: body.get("size", 10)]}}
    settings = {"index": {"uuid": "u", "number_of_shards": "1"}}
    return {"orders": {"aliases": {}, "mappings": {"properties": {"n": {"type": "long"}}}, "settings": settings}}


class Source(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        text = json.dumps(answer(self.path, body)).encode()
        if copying and "range" in body.get("query", {}):
            page_is_read.set()
            deletes_are_done.wait(60)
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST

    def log_message(self, *_: Any) -> None:
        pass


def action(i: int) -> list[Any]:
    if "control" in sys.argv:
        return [{"index": {"_id": str(i)}}, {"n": i}]
    return [{"update": {"_id": str(i)}}, {"doc": {"n": i}, "doc_as_upsert": True}]


def count() -> Any:
    return c.call(0, "GET", "/orders/_count")[1]["count"]


write_source(1)
spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Source).serve_forever)
with Cluster(1, "512m") as c:
    command = [f"{PRODUCT}/bin/cutline", "import", f"http://127.0.0.1:{PORT + 100}", "orders"]
    command += ["--http", c.nodes[0]["http"], "--progress-file", f"{SCRATCH}/orders-{PORT}.import.json"]
    subprocess.run([*command, "--prepare"], check=True, stdout=subprocess.DEVNULL)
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
