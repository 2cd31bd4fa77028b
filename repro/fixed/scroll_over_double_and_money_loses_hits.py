"""A scroll loses hits if its sort's field is a double in one index, and in another a scaled_float with more digits than a double has.

The hits of both indices are merged as doubles, where such amounts tie. But each index picks its own by the exact amounts.
With the argument `control` the field is a scaled_float in both.
"""

import sys

from lib import Cluster, say
from lib.verdict import end, must

MONEY = {"type": "scaled_float", "scaling_factor": 100}
MAPPINGS = {"sales-old": MONEY if "control" in sys.argv else {"type": "double"}, "sales-new": MONEY}

with Cluster(1, heap="500m") as cluster:
    for index, mapping in MAPPINGS.items():
        settings = {"number_of_shards": 2, "number_of_replicas": 0}
        body = {"settings": settings, "mappings": {"properties": {"amount": mapping}}}
        must(index, cluster.call(0, "PUT", f"/{index}", body))
    cluster.load("sales-old", 40, lambda i: {"amount": i})
    cluster.load("sales-new", 40, lambda i: {"amount": f"9007199254740993.{99 - i}"})
    wrong = []
    for order in ("asc", "desc"):
        hits: list[tuple[str, str]] = []
        status, page = cluster.call(0, "POST", "/sales-*/_search?scroll=1m", {"size": 7, "sort": [{"amount": order}]})
        while status == 200 and page["hits"]["hits"] and len(hits) < 400:
            hits += [(hit["_index"], hit["_id"]) for hit in page["hits"]["hits"]]
            status, page = cluster.call(0, "POST", "/_search/scroll", {"scroll_id": page["_scroll_id"]})
        say(order, "ended with", status, "after", len(hits), "hits, of which", len(set(hits)), "differ")
        if status == 200 and not len(hits) == len(set(hits)) == 80:
            wrong.append(len(hits))
        elif status != 200 and (hits or status != 400):
            end(f"could not stage: {page}", 2)

if wrong:
    end(f"BUG: scrolls over 80 documents gave {wrong} hits, and every page was 200", 1)
end("ok", 0)
