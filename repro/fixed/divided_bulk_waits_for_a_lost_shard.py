"""P8: a bulk that is divided for a new field holds its later writes to a healthy index while another index's shard is lost.

The bulk has `{"e": {}}` and then `{"e": 1}` for the healthy index, a write to the lost one, and last a plain write to the healthy one.
With the argument `control` its first document is `{"e": null}`, so that it is not divided.
It also prints how long an update with a new field takes to get its 503 from the lost shard (W12).
"""

import json
import sys
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must


def item(index: str, name: str, source: object) -> str:
    return json.dumps({"index": {"_index": index, "_id": name}}) + "\n" + json.dumps(source) + "\n"


def timed(what: str, path: str, body: object) -> None:
    sent = time.time()
    reply = c.call(0, "POST", path, body)
    say(f"{what} after {time.time() - sent:.1f} s:", brief(reply, 90))


control = "control" in sys.argv
with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    mappings = {"dynamic": True, "properties": {"v": {"type": "long"}}}
    for index, shards, replicas in (("healthy", 1, 2), ("lost", 6, 0)):
        settings = {"number_of_shards": shards, "number_of_replicas": replicas}
        must("create:", c.call(0, "PUT", f"/{index}", {"settings": settings, "mappings": mappings}))
    c.green()
    c.stop(2)
    # This waits out the dead node's lease.
    timed("a first new field", "/healthy/_doc/first", {"first": 1})
    bulk = item("healthy", "a", {"e": None if control else {}}) + item("healthy", "b", {"e": 1})
    bulk += "".join(item("lost", str(n), {"v": 1}) for n in range(40)) + item("healthy", "plain", {"v": 1})
    began = time.time()
    calls = [spawn(timed, "the bulk", "/_bulk", bulk)]
    update = {"doc": {"v" if control else "new": 1}}
    calls += [spawn(timed, "an update", f"/lost/_update/missing{n}", update) for n in range(8)]
    while c.call(0, "GET", "/healthy/_doc/plain")[0] != 200 and time.time() - began < 60:
        time.sleep(0.1)
    waited = time.time() - began
    say(f"the plain write shows after {waited:.1f} s")
    for call in calls:
        call.join()
end(*((f"BUG: a write to a healthy index waited {waited:.0f} s for another's shard", 1) if waited > 5 else ("ok", 0)))
