"""Q27: a search that needs an unmapped field gets 400, and as in OpenSearch each search of an `_msearch` fails alone.

Here one such search makes the whole `_msearch` answer 409, "an alias or a field of the search has changed since its cut", though
nothing has. So a dashboard loses every panel, and is not told which field is at fault.

With the argument `control` the faulty search names a missing index instead.
"""

import json
import sys

from lib import Cluster, brief

faulty = (
    [{"index": "missing"}, {}]
    if "control" in sys.argv
    else [{"index": "orders"}, {"query": {"term": {"colour": "red"}}}]
)
with Cluster(1, "512m") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 3, lambda i: {"n": i})
    status, reply = c.call(
        0, "POST", "/_msearch", "".join(json.dumps(line) + "\n" for line in [{"index": "orders"}, {}, *faulty])
    )
fine = status == 200 and reply["responses"][0]["status"] == 200
print("ok" if fine else "BUG: the whole _msearch gave " + brief((status, reply), 140))
sys.exit(not fine)
