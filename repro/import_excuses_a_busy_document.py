"""O50: `import` exits with 0, and names nothing, though a document that writers keep updating lacks a field in the copy.

A writer sets `n` of one document every second on both sides. One more update of it, which sets `paid`, reaches only the source.
The source is a stand-in for OpenSearch. With the argument `control` the writer goes on with another document after that.
"""

import http.server
import itertools
import json
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn
from verdict import end

live: dict[str, Any] = {}
numbers = itertools.count()
done = threading.Event()


def write_source(name: str, doc: dict[str, int]) -> None:
    old = live.get(name, {"_version": 0, "_source": {}})
    source = old["_source"] | doc
    live[name] = {"_id": name, "_version": old["_version"] + 1, "_seq_no": next(numbers), "_source": source}


def answer(path: str, body: Any) -> Any:
    if "_refresh" in path:
        return {"_shards": {"failed": 0}}
    if "_count" in path:
        return {"count": len(live)}
    if "_search" in path:
        query = body.get("query", {})
        bounds = query.get("range", {}).get("_seq_no", {"gt": -1, "lte": 2**63})
        hits = [hit for hit in list(live.values()) if bounds["gt"] < hit["_seq_no"] <= bounds["lte"]]
        hits = [hit for hit in hits if "ids" not in query or hit["_id"] in query["ids"]["values"]]
        hits.sort(key=lambda hit: hit["_seq_no"], reverse="desc" in str(body.get("sort")))
        return {"hits": {"hits": hits[: body.get("size", 10)]}}
    settings = {"index": {"uuid": "u", "number_of_shards": "1"}}
    fields = {"n": {"type": "long"}, "paid": {"type": "long"}}
    return {"orders": {"aliases": {}, "mappings": {"properties": fields}, "settings": settings}}


class Source(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        text = json.dumps(answer(self.path, body)).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST

    def log_message(self, *_: Any) -> None:
        pass


def keep_writing(name: str) -> None:
    for n in itertools.count(1):
        if done.wait(1):
            return
        write_source(name, {"n": n})
        c.call(0, "POST", f"/orders/_update/{name}", {"doc": {"n": n}})


for number in range(100):
    write_source(str(number), {"n": 0, "paid": 0})
spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Source).serve_forever)
with Cluster(1, "512m") as c:
    command = [f"{PRODUCT}/bin/cutline", "import", f"http://127.0.0.1:{PORT + 100}", "orders"]
    command += ["--http", c.nodes[0]["http"], "--progress-file", str(Path(SCRATCH, f"orders-{PORT}.import.json"))]
    subprocess.run([*command, "--prepare"], check=True, stdout=subprocess.DEVNULL)
    for new in ("busy", "other"):
        write_source(new, {"n": 0})
        c.call(0, "PUT", f"/orders/_doc/{new}", {"n": 0})
    write_source("busy", {"paid": 1})
    spawn(keep_writing, "other" if "control" in sys.argv else "busy")
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    done.set()
    copied = c.call(0, "GET", "/orders/_doc/busy")[1]["_source"]
    say(f"exit code {run.returncode}:", run.stdout, run.stderr)
    say(f"the source has {live['busy']['_source']}, and the copy {copied}")
if run.returncode == 0 and "paid" not in copied and "busy" not in run.stderr:
    end("BUG: the import succeeded in silence with a document that lacks a field", 1)
end("ok", 0)
