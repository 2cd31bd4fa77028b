"""W20, Q27: a request is honoured whole, or refused. The fix of bug 106 checks the values of ignored options only in a URL.

The header of an `_msearch`, where clients put them, still takes any `preference` and `expand_wildcards`. A client that reads an index
shard by shard with `_shards:N` gets every document once for each shard. `allow_no_indices=false` is ignored by a plain `_count`, and
beside a name that matches.

A 4xx passes. With `control` the same options are in the URL of a plain `_search`.
"""

import json
import sys
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end

CONTROL = "control" in sys.argv
wrong: list[str] = []


def total(c: Any, name: str, value: str) -> int:
    if CONTROL:
        answer = c.call(0, "GET", f"/logs-*/_search?{name}={value}")[1]
    else:
        lines = json.dumps({"index": "logs-*", name: value}) + "\n{}\n"
        answer = c.call(0, "POST", "/_msearch", lines)[1].get("responses", [{}])[0]
    return answer["hits"]["total"]["value"] if "hits" in answer else 0


with Cluster(1, "512m") as c:
    c.create("logs-1", 3, {"n": "long"}, replicas=0)
    c.load("logs-1", 10, lambda i: {"n": i})
    by_shard = [total(c, "preference", f"_shards:{shard}") for shard in range(3)]
    if sum(by_shard) > 10:
        wrong.append(f"the shards of 10 documents have {by_shard}")
    if total(c, "expand_wildcards", "closed"):
        wrong.append("the closed indices have hits")
    guarded = ["/typo-*/_count?allow_no_indices=false"]
    beside = "/logs-1,typo-*/_search?allow_no_indices=false"
    for path in [each.replace("_count", "_search") for each in guarded] if CONTROL else [*guarded, beside]:
        reply = c.call(0, "GET", path, timeout=5)
        say(path, brief(reply, 80))
        if reply[0] == 200:
            wrong.append(f"200 for {path}")

if wrong:
    end("BUG: " + "; ".join(wrong), 1)
end("ok", 0)
