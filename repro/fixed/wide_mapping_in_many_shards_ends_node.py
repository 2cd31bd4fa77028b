"""No write ends a node. But each shard keeps a description of every field on the heap, and Lucene one more for each segment, and neither is charged to anything.
An index may have 1,000 fields and a node 3,000 shards. Long names only make it show sooner."""
import sys
from lib import *

SHARDS = 100
with Cluster(1, "256m", "-Dcutline.cores=2") as c:
    reply = c.call(0, "PUT", "/t", json.dumps({"settings": {"number_of_shards": SHARDS, "number_of_groups": 1, "number_of_replicas": 0},
                                               "mappings": {"properties": {f"{i}" + "€" * 250: {"type": "long"} for i in range(1000)}}}, ensure_ascii=False).encode())
    if reply[0] == 400: say("refused:", brief(reply)); print("ok"); sys.exit(0)
    c.green(); c.load("t", 10 * SHARDS, lambda i: {}); began = time.time()
    while c.alive(0) and time.time() - began < 180: time.sleep(.5)  # Every shard commits within a minute.
    ended = not c.alive(0)
    if ended: say(open(c.nodes[0]["log"], errors="replace").read().splitlines()[-1][:100])
print(f"BUG: 1,000 empty documents in {SHARDS} shards of 1,000 fields ended the node" if ended else "ok"); sys.exit(ended)
