"""O27, docs/guides/migrating.md: "Send each write and delete to both sides", and "a copied document never overwrites a live write or delete".

During the copy, a writer erases one buyer's orders with `_delete_by_query`, first in the source and then in the copy. Both answer 200.
The copy deletes only what has arrived, so the rest leave no tombstone. The import then writes those that it had read already,
and those that the source shows until its next refresh. They stay for good, even if the import is run again.

The source is a stand-in for OpenSearch, with a page under way as the deletes are made. It is fine if the copy refuses the delete.
With the argument `control` the same orders are deleted by their ids.
"""

import http.client
import http.server
import json
import subprocess
import sys
import threading
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn

ERASED = [str(i) for i in range(7, 100, 10)]
live = {str(i): (i, {"buyer": i % 10}) for i in range(100)}  # id: sequence number, source
visible = dict(live)
page_is_read, deletes_are_done = threading.Event(), threading.Event()


class Source(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        global visible
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        if "_refresh" in self.path:
            visible = dict(live)
            reply: Any = {"_shards": {"failed": 0}}
        elif "_count" in self.path:
            reply = {"count": len(visible)}
        elif "_search" in self.path:
            bounds = body.get("query", {}).get("range", {}).get("_seq_no", {"gt": -1, "lte": 2**63})
            hits: list[Any] = [
                {"_id": i, "_version": 1, "_seq_no": n, "_source": source}
                for i, (n, source) in visible.items()
                if bounds["gt"] < n <= bounds["lte"]
            ]
            hits = sorted(hits, key=lambda hit: hit["_seq_no"], reverse="desc" in str(body.get("sort")))[
                : body.get("size", 10)
            ]
            if copying and bounds["gt"] >= 40:
                page_is_read.set()
                deletes_are_done.wait(60)
            reply = {"timed_out": False, "hits": {"hits": hits}}
        else:
            reply = {
                "orders": {
                    "aliases": {},
                    "mappings": {"properties": {"buyer": {"type": "long"}}},
                    "settings": {"index": {"uuid": "u", "number_of_shards": "1"}},
                }
            }
        text = json.dumps(reply).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: Any) -> None:
        pass


copying = False
spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Source).serve_forever)
with Cluster(1, "512m") as c:
    command = [
        f"{PRODUCT}/bin/cutline",
        "import",
        f"http://127.0.0.1:{PORT + 100}",
        "orders",
        "--http",
        c.nodes[0]["http"],
        "--parallel",
        "1",
        "--progress-file",
        f"{SCRATCH}/orders-{PORT}.import.json",
    ]
    subprocess.run(command + ["--prepare"], check=True, stdout=subprocess.DEVNULL)
    copying = True
    copy = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    if not page_is_read.wait(60):
        copy.kill()
        print("the import did not get half way")
        sys.exit(2)
    for i in ERASED:
        del live[i]
    reply = (
        c.call(0, "POST", "/orders/_bulk", "".join(f'{{"delete":{{"_id":"{i}"}}}}\n' for i in ERASED))
        if "control" in sys.argv
        else c.call(0, "POST", "/orders/_delete_by_query", {"query": {"term": {"buyer": 7}}})
    )
    deletes_are_done.set()
    say(
        f"the delete answered {reply[0]}, the import exited with {copy.wait()}, and run again with {subprocess.run(command, stdout=subprocess.DEVNULL).returncode}"
    )
    back = [i for i in ERASED if c.call(0, "GET", "/orders/_doc/" + i)[0] == 200] if reply[0] == 200 else []
print(
    f"BUG: {len(back)} of {len(ERASED)} documents that both sides had deleted are in the copy: {back}" if back else "ok"
)
sys.exit(bool(back))
