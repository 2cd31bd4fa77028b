"""Some 50 MB of documents with many sparse nested elements stop the writes to other indices for over a minute, and again after a restart.

docs/promises.md says that a write waits for no other shard's group. docs/reference/documents.md allows 10,000 elements of a nested field, and
docs/limits.md 1,000 fields. But a flush visits every field of every element, empty or not: ten million steps for a document of 50 KB.
Meanwhile no other index's newest rows are flushed, so once those fill their memory, its writes get 503 too.
In the control the nested field has two fields. A refusal of the wide index or of its documents is fine."""

import sys
import time
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end

fields = {f"f{i}": {"type": "long" if i % 2 else "keyword"} for i in range(2 if "control" in sys.argv else 990)}
document: Any = {"lines": [{}] * 9999 + [{f"f{i}": 1 for i in range(990)}]}


def statuses(s: Any, r: Any) -> Any:
    return {item["index"]["status"] for item in r["items"]} if s == 200 else {s}


with Cluster(1, "1g") as c:
    c.create("orders", 1, {"k": "long"})
    if (
        c.call(0, "PUT", "/t", {"mappings": {"properties": {"lines": {"type": "nested", "properties": fields}}}})[0]
        == 400
    ):
        end("ok", 0)
    for b in range(14):
        seen = statuses(*c.bulk(0, "t", [(b * 100 + i, document) for i in range(100)], timeout=40))
        say("100 nested documents:", seen)
        if seen != {201}:
            break
    began = last = time.time()
    longest: float
    done = longest = 0
    while done < 40 and time.time() - last < 60 and time.time() - began < 150:
        seen = statuses(
            *c.bulk(0, "orders", [(done * 5000 + i, {"k": i, "note": "x" * 1000}) for i in range(5000)], timeout=40)
        )
        longest = max(longest, time.time() - last)
        if seen <= {200, 201}:
            done, last = done + 1, time.time()
        else:
            say(f"bulk {done} to the other index:", seen)
            time.sleep(1)
    say(
        done, "bulks were taken. One small write:", brief(c.call(0, "PUT", "/orders/_doc/x", {"k": 1}, timeout=25), 170)
    )
    say("health:", brief(c.call(0, "GET", "/_cluster/health"), 60))
end(f"BUG: another index took no bulk for {longest:.0f} s", 1) if longest > 30 else end("ok", 0)
