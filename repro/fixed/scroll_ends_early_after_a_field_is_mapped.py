"""A scroll that sorts by a field with `unmapped_type` ends early, with an empty page and no error, if that field is mapped meanwhile.

The 50 documents have the field in their sources from the start, and none changes. The scroll must give each once, or fail.
With the argument `control` another field is mapped.
"""

import sys

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(1, heap="500m") as cluster:
    cluster.create("orders", 2, {"n": "long"}, replicas=0)
    cluster.load("orders", 50, lambda i: {"n": i, "priority": i % 7})
    status, page = cluster.call(
        0, "POST", "/orders/_search?scroll=1m", {"size": 10, "sort": [{"priority": {"unmapped_type": "long"}}]}
    )
    ids, pages = [], 0
    while status == 200 and page["hits"]["hits"] and pages < 100:
        ids += [hit["_id"] for hit in page["hits"]["hits"]]
        pages += 1
        if pages == 1:
            field = "other" if "control" in sys.argv else "priority"
            must("the mapping", cluster.call(0, "PUT", "/orders/_mapping", {"properties": {field: {"type": "long"}}}))
        status, page = cluster.call(0, "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})

if status != 200:
    say("the scroll failed, which is right:", brief((status, page)))
elif sorted(ids) != sorted(map(str, range(50))):
    end(f"BUG: the scroll ended well after {len(ids)} hits of a total of {page['hits']['total']['value']}", 1)
end("ok", 0)
