"""B6, O14, O37: a deposed leader of the metadata whose clocks stood still renews a write lease, and a given-up replica takes writes.

The leader's machine is suspended, and it is cut off together with a node that has a shard's only replica. An operator accepts the
loss, which waits for the write lease to lapse. The old leader wakes, and its neighbour acknowledges a write that nobody can read.
With the argument `control` the leader is paused as long, but its clocks go on. Needs gcc.
"""

import subprocess
import sys
import time

from lib import PRODUCT, Cluster, brief, say
from lib.jumps import prepare, set_ahead
from lib.links import Links, assembler
from lib.verdict import end, must

links = Links(5)
prepare()
with Cluster(5, "512m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1") as c:
    must(
        "create:",
        c.call(0, "PUT", "/t", {"settings": {"number_of_shards": 5, "number_of_groups": 5, "number_of_replicas": 0}}),
    )
    c.green()
    time.sleep(8)
    leader = assembler(c)
    row = next(r for r in c.call(0, "GET", "/_cat/shards?format=json")[1] if r["node"] != f"n{leader}")
    neighbour = int(row["node"][1:])
    majority = [n for n in range(5) if n not in (leader, neighbour)]
    paths = (f"/t/_doc/{i}" for i in range(100))
    path = next(p for p in paths if c.call(neighbour, "PUT", p, {"v": "first"})[1]["_shard"] == int(row["shard"]))
    c.signal(leader, "STOP")
    links.split([leader, neighbour], majority)
    time.sleep(0.1)
    suspended = time.monotonic()
    time.sleep(20)
    command = [f"{PRODUCT}/bin/cutline", "admin", "accept-data-loss", "t", "--http", c.nodes[majority[0]]["http"]]
    if subprocess.run(command, check=False).returncode:
        end("could not stage: the override failed", 2)
    if "control" not in sys.argv:
        set_ahead(leader, suspended - time.monotonic())
    c.signal(leader, "CONT")
    written = c.call(neighbour, "PUT", path, {"v": "after the override"})
    say("write:", brief(written))
    links.heal()
    c.green(majority[0])
    last = c.call(majority[0], "GET", path)
    say("GET:", brief(last))
if written[0] in (200, 201) and last[0] == 404:
    end("BUG: a write that was acknowledged after the override had ended is lost", 1)
end("ok", 0)
