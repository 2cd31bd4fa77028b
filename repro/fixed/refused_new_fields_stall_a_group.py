"""One bulk of 120 KB, all of whose documents are to be refused, stops the writes to its index's group for tens of seconds.

docs/reference/documents.md says that a value that does not fit its field fails that document alone. But in a dynamic index, each document that brings
a new field and does not fit it has the whole mapping merged and checked, and a new parser built. With 900 fields in objects that takes
tens of milliseconds. It is done first by the node that takes the bulk, and again by each replica as it applies the log, where nothing else
of the group can go on. The bulk gets 503, and so do other clients' writes. In the control the documents misfit a field that is mapped."""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

bad = {"k" if "control" in sys.argv else "x": [1, "a"]}
objects = {f"o{i}": {"dynamic": True, "properties": {"f": {"type": "keyword"}}} for i in range(900)}
with Cluster(1, "1g") as c:
    must(
        "the index",
        c.call(0, "PUT", "/t", {"mappings": {"dynamic": True, "properties": {"k": {"type": "long"}, **objects}}}),
    )

    def send() -> None:
        s, r = c.bulk(0, "t", [(i, bad) for i in range(3000)], timeout=240)
        say("the bulk:", s, {item["index"]["status"] for item in r["items"]} if s == 200 else r)

    longest: float
    bulk, longest, failed = spawn(send), 0, 0
    while failed < 2:
        ended, began = not bulk.is_alive(), time.time()
        reply = c.call(0, "PUT", "/t/_doc/other", {"k": 1}, timeout=30)
        longest = max(longest, time.time() - began)
        if reply[0] not in (200, 201, 429):
            failed += 1
            say("another client's write:", brief(reply))
        if ended:
            break
        time.sleep(0.5)
end(
    f"BUG: {failed} writes of another client failed, and one waited {longest:.0f} s", 1
) if failed or longest > 15 else end("ok", 0)
