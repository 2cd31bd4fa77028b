"""W1, O14, O50: the import "notes what it writes, and deletes nothing else". But it notes each page whole, also the documents that the copy had already.

A writer sends 3,000 documents to the source and then to the copy, which confirms them. The import reads them and writes none. Meanwhile a job
frees room in the source by deleting the oldest 1,000 there. They have the same id, version and source as the import's notes, so it deletes them
in the copy too, says nothing of that, and exits with 0.

The source is a stand-in for OpenSearch. With `plain` nobody uses external versions. With `control` the job runs just before the import, which
then keeps those documents and names them.
"""

import http.server
import json
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn
from verdict import end

COUNT, TRIMMED = 3000, 1000
EXTERNAL = "plain" not in sys.argv
VERSION = 7 if EXTERNAL else 1
live: list[Any] = []
read: set[str] = set()


def trim() -> None:
    live[:] = [hit for hit in live if hit["_seq_no"] >= TRIMMED]


def answer(path: str, body: Any) -> Any:
    if len(read) == COUNT:
        trim()
    if "_refresh" in path:
        return {"_shards": {"failed": 0}}
    if "_count" in path:
        return {"count": len(live)}
    if "_search" in path:
        query = body.get("query", {})
        bounds = query.get("range", {}).get("_seq_no", {"gt": -1, "lte": 2**63})
        hits = [hit for hit in live if bounds["gt"] < hit["_seq_no"] <= bounds["lte"]]
        hits = [hit for hit in hits if "ids" not in query or hit["_id"] in query["ids"]["values"]]
        hits = hits[:: -1 if "desc" in str(body.get("sort")) else 1][: body.get("size", 10)]
        read.update(hit["_id"] for hit in hits if "range" in query)
        return {"hits": {"hits": hits}}
    settings = {"index": {"uuid": "u", "number_of_shards": "1"}}
    return {"orders": {"aliases": {}, "mappings": {"properties": {"n": {"type": "long"}}}, "settings": settings}}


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


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Source).serve_forever)
with Cluster(1, "512m") as c:
    command = [f"{PRODUCT}/bin/cutline", "import", f"http://127.0.0.1:{PORT + 100}", "orders"]
    command += ["--http", c.nodes[0]["http"], "--progress-file", f"{SCRATCH}/orders-{PORT}.import.json"]
    subprocess.run([*command, "--prepare"], check=True, stdout=subprocess.DEVNULL)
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
