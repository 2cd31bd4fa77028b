"""A named cut or a snapshot lasts until it is deleted (N2, O29, B6), and a pause may cost only time. A job renews them: it deletes one, and makes the next of its name.
Its DELETE times out on a paused node, in a connection that it has just used. It hangs up, and does both steps through another node. The first wakes, and deletes
the new one. It is a race, so there are several names and pauses. With `control` the connections are closed with no request in them."""

import http.client
import os
import sys
import time

from lib import SCRATCH, Cluster, say
from lib.verdict import end, must

PATHS = [f"{kind}x{i}" for i in range(4) for kind in ("/_cuts/", "/_snapshot/r/", "/")]


def make(path: str) -> None:
    wait = "?wait_for_completion" if "_snapshot" in path else ""
    body = {"indices": ["t"]} if "_" in path else {"settings": {"number_of_shards": 1}}
    if (reply := c.call(0, "PUT", path + wait, body))[0] != 200:
        must(path, reply)


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
with Cluster(3, "500m", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    c.create("t", 1, {"k": "long"})
    c.load("t", 100, lambda i: {"k": i})
    for path in PATHS:
        make(path)
    for turn in range(3):
        c.green()
        pool = {path: http.client.HTTPConnection(c.nodes[2]["http"]) for path in PATHS}
        for connection in [*pool.values()] * 30:
            connection.request("DELETE", "/t/_doc/none")
            connection.getresponse().read()
        c.signal(2, "STOP")
        time.sleep(0.1)
        if "control" not in sys.argv:
            for path, connection in pool.items():
                connection.request("DELETE", path)
        time.sleep(0.5)
        for connection in pool.values():
            connection.close()
        for path in PATHS:
            if (reply := c.call(0, "DELETE", path))[0] != 200:
                must(path, reply)
            make(path)
        c.signal(2, "CONT")
        time.sleep(10)
        gone = [path for path in PATHS if c.call(0, "GET", path)[0] == 404]
        say(f"after pause {turn}, gone are", gone)
        if gone:
            end("BUG: requests of closed connections deleted the new " + ", ".join(gone), 1)
end("ok", 0)
