"""An acknowledged write is never lost, and a pause may cost only time (W1, B6). Clients time out on a paused node, hang up, and write a newer value through another.
The node wakes, and applies some requests of the closed connections over those, since it asks whether a client is present before it has read the connection's end.
It is a race, so the node is paused many times. With `control` the connections are closed with no request in them."""

import http.client
import sys
import time

from lib import Cluster, say
from lib.verdict import end

ROUNDS, CLIENTS, JSON = 40, 16, {"Content-Type": "application/json"}

undone = 0
with Cluster(3, "500m") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    for turn in range(ROUNDS):
        pool = {f"{turn}-{i}": http.client.HTTPConnection(c.nodes[2]["http"]) for i in range(CLIENTS)}
        for name, connection in pool.items():
            connection.request("PUT", f"/t/_doc/{name}", b'{"k": 0}', JSON)
            connection.getresponse().read()
        c.signal(2, "STOP")
        time.sleep(0.1)
        if "control" not in sys.argv:
            for name, connection in pool.items():
                connection.request("PUT", f"/t/_doc/{name}", b'{"k": 1}', JSON)
        time.sleep(0.5)
        for connection in pool.values():
            connection.close()
        status, reply = c.bulk(0, "t", [(name, {"k": 2}) for name in pool])
        if status != 200 or reply["errors"]:
            end("could not stage: the later writes", 2)
        c.signal(2, "CONT")
        time.sleep(1)
        if lost := sum(c.call(0, "GET", f"/t/_doc/{name}")[1]["_source"]["k"] != 2 for name in pool):
            say(f"after pause {turn}, {lost} acknowledged writes are undone")
        undone += lost
if undone:
    end(f"BUG: {undone} of {ROUNDS * CLIENTS} acknowledged writes were undone by requests of closed connections", 1)
end("ok", 0)
