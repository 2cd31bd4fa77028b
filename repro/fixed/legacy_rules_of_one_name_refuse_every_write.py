"""M9, W27, U5: a write to a missing index that a template matches creates it. Sinks drop an event that gets 400.

A general legacy template makes fractions `scaled_float`. One of a higher order overrules that rule, by its name, with `double`. fd08bf64
took the upper rule, and the feed worked. Since the fix of bug 107 the two are merged key by key, which gives a `double` with a
`scaling_factor`. Both templates are still accepted, but no index can be made, so every write to a new one gets 400, even without a fraction.

With `control` the upper rule has another name.
"""

import sys
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end, must


def template(order: int, pattern: str, name: str, mapping: dict[str, Any]) -> dict[str, Any]:
    rule = {name: {"match_mapping_type": "double", "mapping": mapping}}
    return {"index_patterns": [pattern], "order": order, "mappings": {"dynamic_templates": [rule]}}


GENERAL = template(0, "feed-*", "fractions", {"type": "scaled_float", "scaling_factor": 100})
METRICS = template(1, "feed-metrics-*", "doubles" if "control" in sys.argv else "fractions", {"type": "double"})

with Cluster(1, "512m") as c:
    must("general", c.call(0, "PUT", "/_template/general", GENERAL))
    must("metrics", c.call(0, "PUT", "/_template/metrics", METRICS))
    reply = c.bulk(0, "feed-metrics-2027.01.10", [(1, {"host": "a"}), (2, {"load": 0.125})])
    say(brief(reply, 400))
    statuses = [item["index"]["status"] for item in reply[1]["items"]]

if statuses != [201, 201]:
    end(f"BUG: the feed's writes got {statuses}", 1)
end("ok", 0)
