"""The first rollover of an alias ends Kafka Connect's sink, and so does every restart of it (W27, W19).

With `existing.resource.type=index_alias` and records that have a schema, Aiven's sink 4.2 sends `PUT /{alias}/_mapping` before each
record, and an error ends the task. With `control` the alias is not rolled over.
"""

import sys

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    dynamic = {"mappings": {"dynamic": True}}
    must("create", c.call(0, "PUT", "/events-1", {**dynamic, "aliases": {"events": {"is_write_index": True}}}))
    must("create", c.call(0, "PUT", "/events-2", dynamic))
    must("the sink's mapping", c.call(0, "PUT", "/events/_mapping", {"_source": {}}))
    if "control" not in sys.argv:
        actions = [{"add": {"index": f"events-{n}", "alias": "events", "is_write_index": n == 2}} for n in (1, 2)]
        must("rollover", c.call(0, "POST", "/_aliases", {"actions": actions}))
    mapping = c.call(0, "PUT", "/events/_mapping", {"_source": {}})
    exists = c.call(0, "HEAD", "/events")[0]
    say("the sink's mapping", brief(mapping), "HEAD", exists)
if (mapping[0], exists) != (200, 200):
    end(f"BUG: after a rollover, PUT /events/_mapping gives {mapping[0]} and HEAD /events {exists}", 1)
end("ok", 0)
