"""A scroll gives every hit of one cut, and no early 409 (Q53).

A scroll of a dynamic index leaves out documents whose `tag.keyword` is "spam". None has a tag yet. After two pages a
new document brings the first one. The scroll's cut lacks that document, so its hits cannot change, and it must go on.
With `control` the query names `tag`.
"""

import sys

from lib import Cluster, brief
from lib.verdict import end, must

FIELD = "tag" if "control" in sys.argv else "tag.keyword"
SEARCH = {"size": 7, "sort": ["_doc"], "query": {"bool": {"must_not": {"term": {FIELD: "spam"}}}}}

with Cluster(1, "700m") as c:
    must("index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": True}}))
    c.load("t", 40, lambda n: {"n": n})
    status, page = c.call(0, "POST", "/t/_search?scroll=1m", SEARCH)
    ids: list[str] = []
    while status == 200 and page["hits"]["hits"] and len(ids) < 100:
        ids += [hit["_id"] for hit in page["hits"]["hits"]]
        if len(ids) == 14:
            must("a tagged document", c.bulk(0, "t", [("new", {"tag": "spam"})]))
            must("refresh", c.call(0, "POST", "/t/_refresh"))
        status, page = c.call(0, "POST", "/_search/scroll", {"scroll_id": page["_scroll_id"]})

if len(ids) < 14:
    end(f"could not stage: {brief((status, page))}", 2)
if status != 200 or sorted(map(int, ids)) != list(range(40)):
    end(f"BUG: beside an ordinary write, the scroll ended with {status} after {len(ids)} of 40 hits", 1)
end("ok", 0)
