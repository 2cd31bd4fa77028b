"""Q10, docs/reference/search.md: a `_delete_by_query` stops after `statement_timeout`. Q12: beside a lost shard, a query fails within 10 s.

It now begins with a count of each index, to wait for undecided writes. That wait knows no timeout and no client. While a shard has no
leader, a deletion with a timeout of 2 s is answered after 20 s, and the error does not name the timeout.

With `control` the request is a search.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

ENDPOINT = "_search" if "control" in sys.argv else "_delete_by_query"

with Cluster(3, "512m") as c:
    c.green()
    c.create("orders", 6, {"n": "long"}, replicas=0)
    must("bulk", c.bulk(0, "orders", [(i, {"n": i}) for i in range(60)]))
    c.green()
    c.signal(2, "STOP")
    began = time.monotonic()
    reply = c.call(0, "POST", f"/orders/{ENDPOINT}?statement_timeout=2s", {"query": {"range": {"n": {"gt": 9}}}})
    took = time.monotonic() - began
    say(f"after {took:.1f} s:", brief(reply))

if took > 12:
    end(f"BUG: a request with a timeout of 2 s took {took:.1f} s", 1)
end("ok", 0)
