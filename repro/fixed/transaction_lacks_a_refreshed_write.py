"""After `refresh=wait_for` has reported plain success, every later query sees the write (W10, W29).

One node of three is killed, which leaves `suppliers`, with two copies, without its majority. A write to `orders` is
refreshed. A REPEATABLE READ transaction then begins, reads `suppliers`, and joins it with `orders`. It must see the
write or fail. With `control` the first index has three copies, as the other has.
"""

import sys
import time

from lib import Cluster, Pg, brief, say
from lib.verdict import end

JOIN = "SELECT count(*) FROM orders JOIN suppliers USING (k)"
with Cluster(3, "600m") as c:
    c.create("orders", 1, {"k": "long"})
    c.create("suppliers", 1, {"k": "long"}, replicas=2 if "control" in sys.argv else 1)
    c.load("suppliers", 1, lambda _: {"k": 1})
    c.green()
    shards = c.call(0, "GET", "/_cat/shards/suppliers?format=json")[1]
    victim = [node["name"] for node in c.nodes].index(shards[-1]["node"])
    sound = [n for n in range(3) if n != victim]
    time.sleep(2)
    c.stop(victim)
    time.sleep(6)
    stale = 0
    for written in range(1, 5):
        status, reply = c.call(sound[0], "PUT", f"/orders/_doc/{written}?refresh=wait_for", {"k": 1})
        if status != 201 or reply.get("refresh_timed_out"):
            end(f"could not stage: {brief((status, reply))}", 2)
        connection = Pg(c, sound[written % 2])
        connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        connection.query("SELECT count(*) FROM suppliers")
        counts = [connection.query(query) for query in ("SELECT count(*) FROM orders", JOIN)]
        connection.query("COMMIT")
        say(f"{written} written; the orders and the join have", counts)
        stale += any(isinstance(rows, list) and int(rows[0][0]) < written for rows in counts)
if stale:
    end(f"BUG: {stale} of 4 transactions lacked a write whose refresh had succeeded before they began", 1)
end("ok", 0)
