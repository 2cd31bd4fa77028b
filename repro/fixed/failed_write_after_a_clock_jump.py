"""B6, P5, O37: after a node's clock has jumped forward, its write that got 503 is applied over a later, acknowledged one.

A write carries its expiry on the leader's clock, which its sender reckons from its own. Here the sender is cut off, and its
monotonic clock jumps 40 s ahead before the write is sent. The write fails after the usual 20 s, the client writes the document
again through the leader, and the links return. With the argument `control` the clock does not jump. Needs gcc.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.jumps import prepare, set_ahead
from lib.links import Links
from lib.verdict import end, must

links = Links(3)
prepare()
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"v": "keyword"})
    c.green()
    time.sleep(3)
    leader = next(int(r["node"][1:]) for r in c.call(0, "GET", "/_cat/shards?format=json")[1] if r["prirep"] == "p")
    rows = c.call(0, "GET", "/_cat/nodes?format=json")[1]
    sender = next(int(r["name"][1:]) for r in rows if r["cut_assembler"] != "true" and r["name"] != f"n{leader}")
    c.call(sender, "PUT", "/t/_doc/1", {"v": "first"})
    links.split([sender], [n for n in range(3) if n != sender])
    time.sleep(0.1)
    if "control" not in sys.argv:
        set_ahead(sender, 40)
    failed = c.call(sender, "PUT", "/t/_doc/1", {"v": "failed"})
    say("through the node that is cut off:", brief(failed))
    if failed[0] != 503:
        end("could not stage: the write did not fail", 2)
    time.sleep(1)
    must("through the leader:", c.call(leader, "PUT", "/t/_doc/1", {"v": "acknowledged"}))
    links.heal()
    time.sleep(5)
    last = c.call(leader, "GET", "/t/_doc/1")
    must("GET:", last)
if last[1]["_source"]["v"] != "acknowledged":
    end("BUG: a write that had got 503 replaced one that was sent and acknowledged afterwards", 1)
end("ok", 0)
