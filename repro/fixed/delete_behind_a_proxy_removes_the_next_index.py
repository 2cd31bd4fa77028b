"""As abandoned_delete_removes_the_next_index.py, but the connection stays open, as it does behind a proxy (P5, W1, O14). A request ahead of the DELETE on that
connection makes sure that the woken node hears of the new index first. With `control` nothing is sent to the paused node."""

import glob
import socket
import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(3, "500m") as c, socket.socket() as held:
    c.create("t", 3, {"k": "long"})
    c.green()
    c.load("t", 10, lambda i: {"k": 0})
    c.signal(2, "STOP")
    if "control" not in sys.argv:
        host, port = c.nodes[2]["http"].rsplit(":", 1)
        held.connect((host, int(port)))
        held.sendall(b"GET /_mapping HTTP/1.1\r\nHost: localhost\r\n\r\nDELETE /t HTTP/1.1\r\nHost: localhost\r\n\r\n")
    must("DELETE on n0", c.call(0, "DELETE", "/t"))
    c.create("t", 3, {"k": "long"})
    status, reply = c.bulk(0, "t", [(i, {"k": 1}) for i in range(1000)])
    if status != 200 or reply["errors"]:
        end("could not stage: the new index was not filled", 2)
    must("the new index's count", c.call(0, "GET", "/t/_count"))
    c.signal(2, "CONT")
    time.sleep(20)
    status, reply = c.call(0, "GET", "/t/_count")
    say("after n2 woke:", brief((status, reply)))
    left = glob.glob(f"{c.dir}/n*/*/*/shards")
if status == 404 or (status == 200 and reply["count"] != 1000):
    end(
        f"BUG: the new index and its 1000 acknowledged documents are gone. {len(left)} replicas are left on the disks",
        1,
    )
end(*(("ok", 0) if status == 200 else ("could not stage: the index does not answer", 2)))
