"""O27, docs/guides/migrating.md: `import` copies an index, also beside writers, and "if it stops, run it again".

An index that OpenSearch has shrunk (`_shrink`, or the shrink step of a lifecycle policy) keeps the sequence numbers of its former shards.
So in one shard, as many documents share a `_seq_no` as shards were joined. The import asks for the page after the last number that it has seen,
and so skips the rest of that number's documents at the end of every page. It names none of them, and a second run skips the same ones.
Beside a writer it exits with 0. At rest it exits with 1, since the counts differ, and nothing mends that.

The source is a stand-in, whose numbers and settings are like those of a real shrunk index. It knows `bool`, `range`, `term`, `ids`, `sort`, `from` and `search_after`.
It is fine to refuse such an index with exit 4, before anything is copied. With the argument `control` the index was never shrunk.
"""

import http.client
import http.server
import json
import operator
import subprocess
import sys
import time
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn

COUNT, JOINED = 30_000, 1 if "control" in sys.argv else 12
docs: list[Any] = [
    {"_id": str(i), "_version": 1, "_seq_no": i // JOINED, "_primary_term": 1, "_doc": i, "_source": {"n": i}}
    for i in range(COUNT)
]
SETTINGS = {
    "uuid": "u",
    "number_of_shards": "1",
    **({"resize": {"source": {"name": "wide", "uuid": "w"}}} if JOINED > 1 else {}),
}
unknown: list[Any] = []


def listed(x: Any) -> Any:
    return x if isinstance(x, list) else [x]


def test_of(query: Any) -> Any:
    ((kind, body),) = query.items()
    if kind == "match_all":
        return lambda d: True
    if kind == "ids":
        return lambda d: d["_id"] in body["values"]
    if kind == "bool":
        must, filters, should, must_not = (
            [test_of(q) for q in listed(body.get(key, []))] for key in ("must", "filter", "should", "must_not")
        )
        return lambda d: (
            all(t(d) for t in must + filters)
            and (not should or any(t(d) for t in should))
            and not any(t(d) for t in must_not)
        )
    ((field, value),) = body.items()
    if kind == "term":
        return lambda d: d[field] == (value["value"] if isinstance(value, dict) else value)
    signs = [
        ({"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}[sign], bound)
        for sign, bound in value.items()
    ]
    return lambda d: all(sign(d[field], bound) for sign, bound in signs)


def search(body: Any) -> Any:
    keys = [key if isinstance(key, str) else next(iter(key)) for key in listed(body.get("sort", "_doc"))]
    hits: list[Any] = [
        dict(d, sort=[d[key] for key in keys]) for d in filter(test_of(body.get("query", {"match_all": {}})), docs[:])
    ]
    hits = sorted(
        (hit for hit in hits if hit["sort"] > body.get("search_after", [])),
        key=lambda hit: hit["sort"],
        reverse="desc" in str(body.get("sort")),
    )
    return {
        "timed_out": False,
        "hits": {
            "total": {"value": len(hits), "relation": "eq"},
            "hits": hits[body.get("from", 0) :][: body.get("size", 10)],
        },
    }


class Source(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        try:
            if "scroll" in self.path or "point_in_time" in self.path:
                raise KeyError(self.path)
            if "_refresh" in self.path:
                reply: Any = {"_shards": {"failed": 0}}
            elif "_count" in self.path:
                reply = {"count": search(body)["hits"]["total"]["value"]}
            elif "_search" in self.path:
                reply = search(body)
            else:
                reply = {
                    "orders": {
                        "aliases": {},
                        "mappings": {"properties": {"n": {"type": "long"}}},
                        "settings": {"index": SETTINGS},
                    }
                }
        except (KeyError, ValueError) as e:
            unknown.append(repr(e))
            reply = {"error": repr(e)}
        text = json.dumps(reply).encode()
        self.send_response(400 if "error" in reply else 200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: Any) -> None:
        pass


def write_to_both_sides() -> None:
    while writing:
        i = len(docs)
        docs.append(
            {
                "_id": str(i),
                "_version": 1,
                "_seq_no": docs[-1]["_seq_no"] + 1,
                "_primary_term": 2,
                "_doc": i,
                "_source": {"n": i},
            }
        )
        c.call(0, "PUT", f"/orders/_doc/{i}", {"n": i})
        time.sleep(0.5)


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Source).serve_forever)
with Cluster(1, "512m") as c:
    command = [
        f"{PRODUCT}/bin/cutline",
        "import",
        f"http://127.0.0.1:{PORT + 100}",
        "orders",
        "--http",
        c.nodes[0]["http"],
        "--progress-file",
        f"{SCRATCH}/orders-{PORT}.import.json",
    ]
    codes = [subprocess.run(command + ["--prepare"], stdout=subprocess.DEVNULL).returncode]
    writing = True
    writer = spawn(write_to_both_sides)
    codes += [subprocess.run(command, stdout=subprocess.DEVNULL).returncode for _ in range(2)]
    writing = False
    writer.join()
    status, reply = c.sql(0, f"SELECT count(*) FROM orders WHERE n < {COUNT}", freshness="latest")
    copied = reply["rows"][0][0] if status == 200 else 0
say(
    f"--prepare, the import and its second run exited with {codes}, and the copy has {copied} of the {COUNT} earlier documents"
)
if unknown:
    print("the stand-in does not know", unknown[0])
    sys.exit(2)
if copied == COUNT or JOINED > 1 and copied == 0 and codes[1] == 4:
    print("ok")
    sys.exit(0)
print(f"BUG: the copy lacks {COUNT - copied} documents after two imports, which exited with {codes[1:]}")
sys.exit(1)
