"""A scroll over a pattern loses and doubles hits, without an error, if its user gains or loses another index of that pattern meanwhile.

The manual says that a pattern at a cut's id gets 409 if it would now find other indices. Here the user may read logs-b and logs-c all
the time, and no document changes. Between two pages the right to logs-a is granted, and in a second scroll it is revoked.
Each scroll must fail, or give each document of logs-b and logs-c once, and as many hits as its total says.
With the argument `control` the right is to an index that the pattern does not match.
"""

import collections
import sys
from typing import Any

from lib import brief, say
from lib.secured import PASSWORD, Secured
from lib.verdict import end, must

OTHER = "other" if "control" in sys.argv else "logs-a"

with Secured(1) as cluster:
    for index in ("logs-a", "logs-b", "logs-c", "other"):
        cluster.create(index, 2, {"n": "long"}, replicas=0)
        cluster.load(index, 20, lambda i: {"n": i})
    must("the user", cluster.sql(0, f"CREATE USER ana PASSWORD '{PASSWORD}'"))
    must("its rights", cluster.sql(0, 'GRANT SELECT ON "logs-b", "logs-c" TO ana'))
    wrong = []
    for change in (f'GRANT SELECT ON "{OTHER}" TO ana', f'REVOKE SELECT ON "{OTHER}" FROM ana'):
        cluster.user = "ana"
        status, page = cluster.call(0, "POST", "/logs-*/_search?scroll=1m", {"size": 7})
        hits: collections.Counter[Any] = collections.Counter()
        pages = 0
        while status == 200 and page["hits"]["hits"] and pages < 100:
            hits.update((hit["_index"], hit["_id"]) for hit in page["hits"]["hits"])
            pages += 1
            if pages == 2:
                cluster.user = "admin"
                must(change, cluster.sql(0, change))
                cluster.user = "ana"
            status, page = cluster.call(0, "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})
        if pages < 2:
            end(f"could not stage: {brief((status, page))}", 2)
        if status != 200:
            say("the scroll failed, which is right:", brief((status, page)))
            continue
        kept = [(index, str(i)) for index in ("logs-b", "logs-c") for i in range(20)]
        missing, doubled = [each for each in kept if not hits[each]], [each for each in kept if hits[each] > 1]
        total = page["hits"]["total"]["value"]
        say(f"total {total}, hits {hits.total()}, missing {missing}, doubled {doubled}")
        if missing or doubled or total != hits.total():
            wrong.append(
                f"after {change.split()[0]}, {hits.total()} hits of a total of {total}, {len(missing)} missing and {len(doubled)} doubled"
            )

if wrong:
    end("BUG: " + "; ".join(wrong), 1)
end("ok", 0)
