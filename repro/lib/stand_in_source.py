"""A stand-in for OpenSearch that answers what `import` asks, about an index `orders` of one shard."""

import http.server
import json
import subprocess
from collections.abc import Callable
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, spawn

live: list[Any] = []
"""Its documents as hits, in the order of their sequence numbers."""


def answer(path: str, body: Any, after_page: Callable[[list[Any]], None]) -> Any:
    if "_refresh" in path:
        return {"_shards": {"failed": 0}}
    if "_count" in path:
        return {"count": len(live)}
    if "_search" in path:
        query = body.get("query", {})
        bounds = query.get("range", {}).get("_seq_no", {"gt": -1, "lte": 2**63})
        hits = [hit for hit in live.copy() if bounds["gt"] < hit["_seq_no"] <= bounds["lte"]]
        hits = [hit for hit in hits if "ids" not in query or hit["_id"] in query["ids"]["values"]]
        hits = hits[:: -1 if "desc" in str(body.get("sort")) else 1][: body.get("size", 10)]
        if "range" in query:
            after_page(hits)
        return {"hits": {"hits": hits}}
    settings = {"index": {"uuid": "u", "number_of_shards": "1"}}
    fields = {"n": {"type": "long"}, "paid": {"type": "long"}}
    return {"orders": {"aliases": {}, "mappings": {"properties": fields}, "settings": settings}}


def prepare_import(node: str, after_page: Callable[[list[Any]], None] = lambda _: None) -> list[str]:
    """Serves `live`, makes the index, and gives the command that copies it. `after_page` runs before a page is sent."""

    class Source(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
            text = json.dumps(answer(self.path, body, after_page)).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST

        def log_message(self, *_: Any) -> None:
            pass

    spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Source).serve_forever)
    command = [f"{PRODUCT}/bin/cutline", "import", f"http://127.0.0.1:{PORT + 100}", "orders"]
    command += ["--http", node, "--progress-file", f"{SCRATCH}/orders-{PORT}.import.json"]
    subprocess.run([*command, "--prepare"], check=True, stdout=subprocess.DEVNULL)
    return command
