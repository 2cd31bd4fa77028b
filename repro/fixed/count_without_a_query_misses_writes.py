"""`_count` without a query is the number of documents now (W9). With `ignore_unavailable`, or a name that is left out, it misses acknowledged writes.

With `control` the counts have neither.
"""

import sys

from lib import Cluster, say
from lib.verdict import end, must

PATHS = ["/logs-1/_count?ignore_unavailable=true", "/logs-*,-logs-2/_count"]
wrong = {}
with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    for index in ("logs-1", "logs-2"):
        c.create(index, 1, {"k": "long"}, replicas=0)
    for written in range(1, 11):
        must("a write", c.bulk(0, "logs-1", [(written, {"k": 1})]))
        for path in ["/logs-1/_count", "/logs-*/_count"] if "control" in sys.argv else PATHS:
            count = c.call(0, "GET", path)[1]["count"]
            say(path, count)
            if count != written:
                wrong[path] = f"{path} gives {count} for {written}"
end(*(("BUG: " + "; ".join(wrong.values()), 1) if wrong else ("ok", 0)))
