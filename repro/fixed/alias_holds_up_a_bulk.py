"""A write goes on for 60 s without the metadata (P8), but one item through an alias holds up its whole bulk for 24 s.

Two voters of the metadata are paused, among four nodes. A second later a bulk brings one write through an alias and one to another
index by its name. Both groups have their majority. With `control` the first write names its index too.
"""

import collections
import sys
import time

from lib import Cluster, say
from lib.verdict import end, must

with Cluster(4, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1") as c:
    for each in range(4):
        c.create(f"t{each}", 1, {"n": "long"})
    c.green()
    rows = c.call(0, "GET", "/_cat/shards?format=json")[1]
    copies = collections.Counter(row["index"] for row in rows if row["node"] in ("n2", "n3"))
    first, second = [name for name, count in copies.items() if count == 2][:2]
    must("the alias", c.call(0, "POST", "/_aliases", {"actions": [{"add": {"index": first, "alias": "current"}}]}))
    names = [first if "control" in sys.argv else "current", second]
    bulk = "".join(f'{{"index":{{"_index":"{name}","_id":"1"}}}}\n{{"n":1}}\n' for name in names)
    must("a bulk while all are up", c.call(3, "POST", "/_bulk", bulk))
    for voter in 0, 1:
        c.signal(voter, "STOP")
    time.sleep(1)
    began = time.time()
    status, reply = c.call(3, "POST", "/_bulk", bulk)
    took = time.time() - began
    say(f"after {took:.1f} s:", status, reply)
if took > 10:
    end(f"BUG: a write to a sound index waited {took:.0f} s for its neighbour's alias", 1)
end("ok", 0)
