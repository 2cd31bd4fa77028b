"""The later pages of a scroll search a keyword for another term than the first, if the term is a number such as 1.2345678E7.

That is how Java writes the double 12345678. The scroll's id has it as the whole number 12345678, which spells another keyword.
With the argument `control` the term is in quotes.
"""

import sys

from lib import Cluster, say
from lib.verdict import end

TERM = '"1.2345678E7"' if "control" in sys.argv else "1.2345678E7"


def search(size: int) -> str:
    return f'{{"size": {size}, "sort": ["_doc"], "query": {{"term": {{"code": {TERM}}}}}}}'


with Cluster(1, heap="500m") as cluster:
    cluster.create("parts", 2, {"code": "keyword"}, replicas=0)
    cluster.load("parts", 40, lambda i: {"code": "12345678" if i % 2 else "1.2345678E7"})
    whole = {hit["_id"] for hit in cluster.call(0, "POST", "/parts/_search", search(100))[1]["hits"]["hits"]}
    scrolled: set[str] = set()
    status, page = cluster.call(0, "POST", "/parts/_search?scroll=1m", search(5))
    while status == 200 and page["hits"]["hits"]:
        scrolled.update(hit["_id"] for hit in page["hits"]["hits"])
        status, page = cluster.call(0, "POST", "/_search/scroll", {"scroll_id": page["_scroll_id"]})
    if status != 200 or len(whole) != 20:
        end(f"could not stage: {status} {page}", 2)

say(len(whole), "hits in one page, and", len(scrolled), "by the scroll")
if scrolled != whole:
    end(f"BUG: the scroll lacks {len(whole - scrolled)} of 20 hits, and has {len(scrolled - whole)} others", 1)
end("ok", 0)
