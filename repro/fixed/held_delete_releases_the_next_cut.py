"""held_delete_releases_the_next_cut.py [control]: a DELETE that waited at a paused node releases the next named cut.

Its connection stays open, as it does behind a proxy. The client deletes the cut through another node, and names a new
one alike. That must outlast the first node's waking. With `control` nothing is sent to the paused node.
"""

import re
import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(3, "500m") as c, c.socket(2) as held:
    c.create("t", 1, {"k": "long"})
    c.green()
    must("the first cut", c.call(0, "PUT", "/_cuts/close", {"indices": ["t"]}))
    c.signal(2, "STOP")
    if "control" not in sys.argv:
        held.sendall(
            b"GET /_cuts HTTP/1.1\r\nHost: localhost\r\n\r\nDELETE /_cuts/close HTTP/1.1\r\nHost: localhost\r\n\r\n"
        )
    for _ in range(20):
        if c.call(0, "DELETE", "/_cuts/close")[0] in (200, 404):
            break
    must("the next cut", c.call(0, "PUT", "/_cuts/close", {"indices": ["t"]}))
    c.signal(2, "CONT")
    time.sleep(15)
    held.settimeout(20)
    say("n2 answered", re.findall(rb"HTTP/1.1 (\d+)", held.recv(1 << 16)) if "control" not in sys.argv else "nothing")
    after = c.call(0, "GET", "/_cuts/close")
    say("after n2 woke:", brief(after))

if after[0] == 404:
    end("BUG: a deletion that was meant for the first cut has released the next", 1)
elif after[0] != 200:
    end("could not stage: the cut cannot be listed", 2)
end("ok", 0)
