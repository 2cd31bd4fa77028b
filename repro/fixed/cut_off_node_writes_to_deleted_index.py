"""Once an index has been deleted, no node takes a write to it. But an operator may force a deletion that waits for a node, and that node may only be
cut off. It then acknowledges writes to its shard, which are gone when it returns. Needs gcc."""
import sys
from lib.links import *

links = Links(3)
with Cluster(3, "400m") as c:
    c.create("t", 3, {"k": "long"}, replicas=0); c.green()
    away = (assembler(c) + 1) % 3; near = (away + 1) % 3
    shards = [int(r["shard"]) for r in c.call(0, "GET", "/_cat/shards?format=json")[1] if r["node"] == f"n{away}"]
    id = next(id for id in range(100) if c.call(away, "PUT", f"/t/_doc/{id}", {"k": 0})[1].get("_shard") in shards)
    links.split([away], [n for n in range(3) if n != away])
    say("DELETE:", brief(c.call(near, "DELETE", "/t")))
    forced = subprocess.run([f"{PRODUCT}/bin/cutline", "admin", "accept-data-loss", "t", "--http", c.nodes[near]["http"]])
    if forced.returncode or c.call(near, "GET", "/t")[0] != 404: print("could not stage: the index is not gone"); sys.exit(2)
    write = c.call(away, "PUT", f"/t/_doc/{id}", {"k": 1}, timeout=30); say("a write through the node that is cut off:", brief(write))
    if write[0] // 100 == 2: print("BUG: a write to the deleted index was acknowledged"); sys.exit(1)
    print("ok")
