"""Bulks of nearly 100 MB in several shapes, to a node of 512 MB. Each must be applied whole and in order."""

import gzip
import http.client
import json
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end


def line(action: str, key: object, source: object) -> str:
    return f'{{"{action}":{{"_id":"{key}"}}}}\n{json.dumps(source)}\n'


def gzipped(c: Cluster, body: str) -> tuple[int, Any]:
    connection = http.client.HTTPConnection(c.nodes[0]["http"], timeout=200)
    headers = {"Content-Type": "application/json", "Content-Encoding": "gzip"}
    connection.request("POST", "/t/_bulk", gzip.compress(body.encode(), 1), headers)
    response = connection.getresponse()
    return response.status, json.load(response)


with Cluster(1, "512m") as c:
    for name, count, ids, width in (
        ("rewrites", 95_000, 1000, 1000),
        ("wide", 6, 6, 16_000_000),
        ("tiny", 1_500_000, 1_500_000, 1),
    ):
        c.create("t", 2, {"k": "long"}, 0)
        body = "".join(line("index", i % ids, {"k": i, "note": "x" * width}) for i in range(count))
        status, reply = gzipped(c, body) if name == "tiny" else c.call(0, "POST", "/t/_bulk", body, 200)
        if status != 200 or reply["errors"]:
            failed = reply if status != 200 else next(item for item in reply["items"] if "error" in item["index"])
            end(f"BUG: the bulk of {name} got {brief((status, failed))}", 1)
        in_order = [item["index"]["_id"] for item in reply["items"]] == [str(i % ids) for i in range(count)]
        seen = c.sql(0, "SELECT count(*), min(k) FROM t", freshness="latest")
        say(name, f"{len(body) >> 20} MB", brief(seen))
        if not in_order or seen[1].get("rows") != [[ids, count - ids]]:
            end(f"BUG: the bulk of {name} was not applied whole and in order", 1)
        c.call(0, "DELETE", "/t")
end("ok", 0)
