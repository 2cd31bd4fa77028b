"""A scroll at a named cut goes on at another cut if that name is given anew between two pages, and no page says so but in `cut`.

The index has 100 documents all the time. After three pages some are updated, and the name `nightly` is deleted and made again, as a
nightly job would. The scroll must give the 100 documents of its first cut, each once, or fail.
With the argument `control` the documents are updated, and the name stays.
"""

import sys

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(1, heap="500m") as cluster:
    cluster.create("orders", 2, {"total": "long"}, replicas=0)
    cluster.load("orders", 100, lambda i: {"total": i})
    must("the cut", cluster.call(0, "PUT", "/_cuts/nightly", {"indices": ["orders"]}))
    status, page = cluster.call(0, "POST", "/orders/_search?scroll=1m&cut=nightly", {"size": 10, "sort": ["total"]})
    hits, cuts, pages = [], set(), 0
    while status == 200 and page["hits"]["hits"] and pages < 100:
        hits += [(hit["_id"], hit["_source"]["total"]) for hit in page["hits"]["hits"]]
        cuts.add(page["cut"]["id"])
        pages += 1
        if pages == 3:
            # Ten documents move from the front of the order to its end, and five the other way.
            cluster.bulk(
                0,
                "orders",
                [(i, {"total": 1000 + i}) for i in range(10)] + [(i, {"total": -i}) for i in range(95, 100)],
            )
            if "control" not in sys.argv:
                must("the deletion", cluster.call(0, "DELETE", "/_cuts/nightly"))
                must("the new cut", cluster.call(0, "PUT", "/_cuts/nightly", {"indices": ["orders"]}))
        status, page = cluster.call(0, "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})

if pages < 3:
    end(f"could not stage: {brief((status, page))}", 2)
if status != 200:
    say("the scroll failed, which is right:", brief((status, page)))
    end("ok", 0)
ids = [each for each, _ in hits]
say(f"{pages} pages at the cuts {sorted(cuts)}, with a total of {page['hits']['total']}")
if sorted(hits) != sorted((str(i), i) for i in range(100)):
    end(
        f"BUG: the scroll ended well with {len(ids)} hits, {len(ids) - len(set(ids))} of them doubled, and {100 - len(set(ids))} missing",
        1,
    )
end("ok", 0)
