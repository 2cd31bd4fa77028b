"""An index gets `dynamic_templates` while a node is paused. A write that is sent to that node afterwards is typed by the old rules.

The field is `text` for good, where the acknowledged rule says `keyword`. So a `term` misses its documents,
and `_delete_by_query` deletes what it should spare (M10, M1, B5, W17). With `control` the node is not paused.
"""

import http.client
import json
import sys

from lib import Cluster, brief, say
from lib.links import assembler
from lib.verdict import end, must

RULES = [{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]
HELD = {"status": "On Hold"}

with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    must("index", c.call(0, "PUT", "/t", {"mappings": {"dynamic": True}}))
    c.green()
    near = assembler(c)
    away = (near + 1) % 3
    if "control" not in sys.argv:
        c.signal(away, "STOP")
    must("new rules", c.call(near, "PUT", "/t/_mapping", {"dynamic_templates": RULES}))
    link = http.client.HTTPConnection(c.nodes[away]["http"], timeout=60)
    link.request("PUT", "/t/_doc/first", json.dumps(HELD), {"Content-Type": "application/json"})
    c.signal(away, "CONT")
    say("a write through that node", link.getresponse().status)
    c.green()
    c.load("t", 100, lambda _: HELD)
    mapping = c.call(near, "GET", "/t/_mapping")
    say("mapping", brief(mapping, 400))
    kind = mapping[1]["t"]["mappings"]["properties"]["status"]["type"]
    before = c.call(near, "GET", "/t/_count")[1]["count"]
    say("count of the term", brief(c.call(near, "POST", "/t/_count?freshness=latest", {"query": {"term": HELD}})))
    must("deletion", c.call(near, "POST", "/t/_delete_by_query", {"query": {"bool": {"must_not": {"term": HELD}}}}))
    lost = before - c.call(near, "GET", "/t/_count")[1]["count"]
    if kind != "keyword" or lost:
        end(f"BUG: the field is {kind}, and a deletion that spares its term took {lost} of {before} documents", 1)
    end("ok", 0)
