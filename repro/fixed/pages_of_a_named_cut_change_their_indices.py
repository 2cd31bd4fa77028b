"""Q21, Q22, N8: pages at one cut are exact, and an index outside a named cut gets 409.

Since the fix of bug 110 a pattern at `?cut=NAME` leaves out, in silence, the indices that the cut does not cover, even if they had
documents then. The answer names the cut's id, and docs/reference/search.md says to send that with the next page. By its id the same cut has every
index. So the later pages have hits of an index whose first hits the first page left out. The pages are neither the hits of the covered
indices nor those of all, and each has status 200. fd08bf64 refused the first page with 409.

Either set of hits passes, and so does an error. With `control` the cut covers both indices.
"""

import sys
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end, must

INDICES = ["orders-de", "orders-fr"]
COVERED = INDICES if "control" in sys.argv else INDICES[:1]

with Cluster(1, "512m") as c:
    for index in INDICES:
        c.create(index, 2, {"n": "long"}, replicas=0)
        c.load(index, 10, lambda i: {"n": i})
    must("name a cut", c.call(0, "PUT", "/_cuts/month_end", {"indices": COVERED}))
    body: dict[str, Any] = {"size": 5, "sort": ["n", "_doc"]}
    cut, hits = "month_end", []
    while True:
        status, page = reply = c.call(0, "POST", f"/orders-*/_search?cut={cut}", body)
        if status != 200:
            say(brief(reply))
            end("ok", 0)
        found = [(hit["_index"], int(hit["_id"])) for hit in page["hits"]["hits"]]
        say(f"cut={cut} answers at cut {page['cut']['id']}, total {page['hits']['total']['value']}: {found}")
        if not found:
            break
        hits += found
        cut, body["search_after"] = page["cut"]["id"], page["hits"]["hits"][-1]["sort"]

if all(sorted(hits) != [(index, i) for index in some for i in range(10)] for some in (COVERED, INDICES)):
    end(f"BUG: the pages of one cut have {len(hits)} hits. Its covered index has 10, and the pattern had 20", 1)
end("ok", 0)
