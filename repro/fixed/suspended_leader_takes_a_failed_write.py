"""B6, P5, O37: a leader of three voters whose clocks stood still applies a write that got 503 over a later, acknowledged one.

A write expires by its leader's monotonic clock alone. Here the sender is cut off and the leader's machine is suspended, so
nobody can be elected. The write fails after 20 s. The leader wakes, the client writes the document again, and the links return.
With the argument `control` the leader is paused as long, but its clocks go on.
With `wall` its wall clock stands still too. Needs gcc.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, brief, say
from lib.jumps import prepare, set_ahead
from lib.links import Links
from lib.verdict import end, must

links = Links(3)
prepare(("MONOTONIC", "BOOTTIME", "REALTIME") if "wall" in sys.argv else ("MONOTONIC", "BOOTTIME"))
with Cluster(3, "512m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1") as c:
    c.create("t", 1, {"v": "keyword"})
    c.green()
    time.sleep(3)
    leader = next(int(r["node"][1:]) for r in c.call(0, "GET", "/_cat/shards?format=json")[1] if r["prirep"] == "p")
    rows = c.call(0, "GET", "/_cat/nodes?format=json")[1]
    sender = next(int(r["name"][1:]) for r in rows if r["cut_assembler"] != "true" and r["name"] != f"n{leader}")
    for node in (leader, sender, sender):
        c.call(node, "PUT", "/t/_doc/1", {"v": "first"})
    links.split([sender], [n for n in range(3) if n != sender])
    c.signal(leader, "STOP")
    time.sleep(0.1)
    suspended = time.monotonic()
    failed = c.call(sender, "PUT", "/t/_doc/1", {"v": "failed"})
    say("through the node that is cut off:", brief(failed))
    if failed[0] != 503:
        end("could not stage: the write did not fail", 2)
    time.sleep(1)
    if "control" not in sys.argv:
        set_ahead(leader, suspended - time.monotonic())
    if "wall" in sys.argv:
        # Both writes reach the leader before any peer can reply to it.
        links.cut = {(a, b) for a in range(3) for b in range(3)}
    c.signal(leader, "CONT")
    with ThreadPoolExecutor() as pool:
        later = pool.submit(c.call, leader, "PUT", "/t/_doc/1", {"v": "acknowledged"})
        if "wall" in sys.argv:
            time.sleep(0.15)
            links.cut = links.cut - {(sender, leader)}
            time.sleep(0.15)
            links.cut = {link for link in links.cut if leader not in link}
        must("through the leader:", later.result())
    links.heal()
    time.sleep(5)
    last = c.call(leader, "GET", "/t/_doc/1")
    must("GET:", last)
if last[1]["_source"]["v"] != "acknowledged":
    end("BUG: a write that had got 503 replaced one that was sent and acknowledged afterwards", 1)
end("ok", 0)
