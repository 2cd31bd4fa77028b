"""After `refresh=wait_for` has reported plain success, every later query sees the write (W10, W29). One node of three is killed,
which leaves an index with one replica beyond the first without its majority. A write to another index is refreshed, and a join
of the two then lacks it. With `control` the first index has two replicas, as the other has."""

import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

JOIN = "SELECT count(*) FROM orders JOIN suppliers USING (k)"
with Cluster(3, "600m") as c:
    c.create("orders", 1, {"k": "long"})
    c.create("suppliers", 1, {"k": "long"}, replicas=2 if "control" in sys.argv else 1)
    c.load("suppliers", 1, lambda _: {"k": 1})
    c.green()
    shards = c.call(0, "GET", "/_cat/shards/suppliers?format=json")[1]
    names = [node["name"] for node in c.nodes]
    victim = names.index(shards[-1]["node"])
    sound = [n for n in range(3) if n != victim]
    time.sleep(2)
    c.stop(victim)
    time.sleep(6)
    stale = 0
    for written in range(1, 7):
        status, reply = c.call(sound[0], "PUT", f"/orders/_doc/{written}?refresh=wait_for", {"k": 1})
        if status != 201 or reply.get("refresh_timed_out"):
            end(f"could not stage: {reply}", 2)
        node = sound[written % 2]
        must("the index alone", c.sql(node, "SELECT count(*) FROM orders"))
        joined = c.sql(node, JOIN)
        say("the join", brief(joined))
        stale += joined[0] == 200 and joined[1]["rows"][0][0] < written
if stale:
    end(f"BUG: {stale} of 6 joins lacked a write whose refresh had reported plain success", 1)
end("ok", 0)
