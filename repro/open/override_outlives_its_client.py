"""override_outlives_its_client.py: `accept-data-loss` goes on after its client has hung up.

The node of an only replica is down. The client gives the override up after 3 s, while that waits for the node's lease.
The index must still be red when the lease has lapsed, and not have begun again empty.
"""

import time

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    must("a write", c.bulk(0, "t", [(1, {"k": 1})]))
    away = int(c.call(0, "GET", "/_cat/shards/t?format=json")[1][0]["node"][1:])
    kept = (away + 1) % 3
    c.stop(away)
    time.sleep(15)
    if c.call(kept, "POST", "/t/_accept_data_loss", timeout=3)[0] != 0:
        end("could not stage: the override answered at once", 2)
    time.sleep(65)
    count = c.call(kept, "GET", "/t/_count")
    say("the count:", brief(count))

if count[0] == 200:
    end("BUG: an override that its client had given up has begun the index again, empty", 1)
end("ok", 0)
