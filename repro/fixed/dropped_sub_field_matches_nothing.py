"""Q27, W17, docs/reference/search.md: "An unmapped field gets 400, unless the index has always been dynamic", that is, unless no document can have it.

`import` leaves out a sub-field that can have no column, such as `name.typed` of the type `search_as_you_type`, or `name.words` of `token_count`.
A search of a whole field that was left out rightly gets 400. But the sub-field is taken for one that no document has, and matches nothing with 200.
So a clean-up that deleted one document in OpenSearch deletes them all here.

The source is a stand-in. A 400 is fine. With the argument `control` those two are fields of their own, and no sub-fields.
"""

import http.client
import http.server
import json
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say, spawn

control = "control" in sys.argv
RARE = {"words": {"type": "token_count", "analyzer": "standard"}, "typed": {"type": "search_as_you_type"}}
FIELDS, PREFIX = (
    ({"name": {"type": "text"}, **RARE}, "") if control else ({"name": {"type": "text", "fields": RARE}}, "name.")
)
docs: list[Any] = [
    {"_id": str(i), "_version": 1, "_seq_no": i, "_source": dict.fromkeys(FIELDS, name)}
    for i, name in enumerate(["north rope", "south rope", "east chain", ""])
]


class Source(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        if "_refresh" in self.path:
            reply: Any = {"_shards": {"failed": 0}}
        elif "_count" in self.path:
            reply = {"count": len(docs)}
        elif "_search" in self.path:
            bounds = body.get("query", {}).get("range", {}).get("_seq_no", {})
            hits: list[Any] = [
                d
                for d in docs
                if bounds.get("gt", -1) < d["_seq_no"] <= bounds.get("lte", 9) and d["_seq_no"] >= bounds.get("gte", 0)
            ]
            reply = {
                "timed_out": False,
                "hits": {"hits": hits[:: -1 if "desc" in str(body.get("sort")) else 1][: body.get("size", 10)]},
            }
        else:
            reply = {
                "goods": {
                    "aliases": {},
                    "mappings": {"properties": FIELDS},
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


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Source).serve_forever)
wrong = []
with Cluster(1, "512m") as c:
    if subprocess.run(
        [
            f"{PRODUCT}/bin/cutline",
            "import",
            f"http://127.0.0.1:{PORT + 100}",
            "goods",
            "--http",
            c.nodes[0]["http"],
            "--progress-file",
            f"{SCRATCH}/goods-{PORT}.import.json",
        ],
        stdout=subprocess.DEVNULL,
    ).returncode:
        print("could not be staged: the import failed")
        sys.exit(2)
    for path, query, key, wanted in (
        ("_count", {"match": {PREFIX + "typed": "rope"}}, "count", 2),
        ("_delete_by_query", {"bool": {"must_not": {"range": {PREFIX + "words": {"gte": 1}}}}}, "deleted", 1),
    ):
        status, reply = c.call(0, "POST", "/goods/" + path, {"query": query})
        say(path, brief((status, reply), 120))
        if status != 400 and reply.get(key) != wanted:
            wrong.append(f"{key} is {reply.get(key)}, and {wanted} in OpenSearch")
print("BUG: " + "; ".join(wrong) if wrong else "ok")
sys.exit(bool(wrong))
