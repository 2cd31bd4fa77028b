"""A statement with a parameter of 8 MB gets 413 from a node with a heap of 1 GB, although a request may have 100 MB.

Every body but a bulk's or a document's is charged 16 bytes a byte. The control sends a tenth of it."""

import sys

from lib import Cluster, brief, say
from verdict import end

with Cluster(1, "1g") as c:
    reply = c.sql(0, "SELECT length($1)", params=["x" * (800_000 if "control" in sys.argv else 8_000_000)])
    say(brief(reply))
end(f"BUG: a request within the stated size got {reply[0]}", 1) if reply[0] != 200 else end("ok", 0)
