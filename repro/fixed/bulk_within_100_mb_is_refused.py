"""A bulk of 90 MB gets 413 from a node with a heap of 1 GB, although docs/limits.md allows a request 100 MB.

Requests may take 18% of the memory pool, and each item is charged beside its bytes. The control sends a tenth of it."""

import sys

from lib import Cluster, brief, say
from lib.verdict import end

with Cluster(1, "1g") as c:
    c.create("t", 1, {"k": "long"}, 0)
    count = 9_000 if "control" in sys.argv else 90_000
    reply = c.bulk(0, "t", [(i, {"k": i, "note": "x" * 950}) for i in range(count)])
    say(brief(reply))
end("BUG: a bulk within the stated size got 413", 1) if reply[0] == 413 else end("ok", 0)
