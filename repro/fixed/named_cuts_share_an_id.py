"""Two names for one cut, each of another index. The id that an answer at the second has just named gets 409 (Q21).

With `control` there is only the second name.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    for index in ("invoices", "orders"):
        c.create(index, 1, {"k": "long"}, replicas=0)
        c.load(index, 10, lambda i: {"k": i})
    cut = c.sql(0, "SELECT count(*) FROM invoices JOIN orders USING (k)")[1]["cut"]["id"]
    if "control" not in sys.argv:
        must("first name", c.call(0, "PUT", "/_cuts/finance", {"indices": ["invoices"], "cut": cut}))
    must("second name", c.call(0, "PUT", "/_cuts/sales", {"indices": ["orders"], "cut": cut}))
    time.sleep(45)
    page = {"size": 5, "sort": ["k", "_id"]}
    first = c.call(0, "POST", "/orders/_search?cut=sales", page)
    must("first page", first)
    after = {"search_after": first[1]["hits"]["hits"][-1]["sort"]}
    second = c.call(0, "POST", f"/orders/_search?cut={first[1]['cut']['id']}", page | after)
    say("second page", brief(second))
    if second[0] != 200:
        end(f"BUG: the id that an answer has just named gets {second[0]}: {second[1]['error']['reason']}", 1)
    end("ok", 0)
