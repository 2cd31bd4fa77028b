"""A statement with a parameter of 8 MB gets 413 from a node with a heap of 1 GB, although a request may have 100 MB.

Its body was charged 16 bytes a byte. The control sends a tenth of it. `largest` sends 16 MB, which still gets 413."""

import sys

from lib import Cluster, brief, say
from lib.verdict import end

SIZE = 800_000 if "control" in sys.argv else 16_000_000 if "largest" in sys.argv else 8_000_000
with Cluster(1, "1g") as c:
    reply = c.sql(0, "SELECT length($1)", params=["x" * SIZE])
    say(brief(reply))
end(f"BUG: a request within the stated size got {reply[0]}", 1) if reply[0] != 200 else end("ok", 0)
