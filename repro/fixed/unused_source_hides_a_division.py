"""M10, W11: a document still gets 400 for a later item's field, if an update's unwritten part in the same bulk names that field.

With the argument `control` the bulk lacks that update, which gets 404.
"""

import json
import sys

from lib import Cluster, say
from lib.verdict import end, must

lines: list[object] = [] if "control" in sys.argv else [{"update": {"_id": "missing"}}, {"doc": {"e": {"x": 1}}}]
lines += [{"index": {"_id": "a"}}, {"e": {}}, {"index": {"_id": "b"}}, {"e": 1}]

with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    must("create:", c.call(0, "PUT", "/events", {"mappings": {"dynamic": True}}))
    reply = c.call(0, "POST", "/events/_bulk", "".join(json.dumps(line) + "\n" for line in lines))
    must("bulk:", reply)
statuses = {result["_id"]: result["status"] for item in reply[1]["items"] for result in item.values()}
say(statuses)
end(*(("ok", 0) if statuses["a"] == 201 else ("BUG: a document was refused for a later one's field", 1)))
