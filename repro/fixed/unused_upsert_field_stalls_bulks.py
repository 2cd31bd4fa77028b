"""A field that only unused upserts have is never mapped, so each update of one document takes a round trip of its own, in every bulk.

The cluster is healthy and idle. With the argument `control` the upserts have no such field. A number says how many documents are updated.
"""

import json
import sys
import time

from lib import Cluster, say
from lib.verdict import end, must

UPDATES = 5000
SINKS_PATIENCE = 30
documents = next((int(word) for word in sys.argv if word.isdigit()), 1)
upsert = {"v": 0} if "control" in sys.argv else {"v": 0, "first_seen": 1}
lines = [
    line
    for n in range(UPDATES)
    for line in ({"update": {"_id": str(n % documents)}}, {"doc": {"v": n}, "upsert": upsert})
]
bulk = "".join(json.dumps(line) + "\n" for line in lines)

times: list[float] = []
with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    must("create:", c.call(0, "PUT", "/devices", {"mappings": {"dynamic": True}}))
    must("write:", c.bulk(0, "devices", [(n, {"v": -1}) for n in range(documents)]))
    for _ in range(2):
        began = time.time()
        status = c.call(0, "POST", "/devices/_bulk", bulk, SINKS_PATIENCE)[0]
        times.append(time.time() - began)
        say(f"{UPDATES} updates of {documents} documents: {status or 'no answer'} after {times[-1]:.1f} s")
end(*((f"BUG: each bulk takes at least {min(times):.0f} s", 1) if min(times) > 8 else ("ok", 0)))
