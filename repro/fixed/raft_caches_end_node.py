"""No node exits under load (promise 9), and docs/operating/operations.md allows 3,000 shard replicas on a node. But each group keeps its open log file,
up to 4 MB, on the heap and outside the memory pool. One client that sends small bulks, one at a time, to an index of 256 groups ends a node
with a heap of 512 MB. The manual admits that this cache is not counted."""
import sys
from lib import *

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    made = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": 256, "number_of_groups": 256, "number_of_replicas": 0}}, timeout=150)
    if made[0] // 100 == 4: say("refused:", brief(made)); print("ok"); sys.exit(0)
    if made[0] != 200: print("could not stage:", brief(made)); sys.exit(2)
    saved, began = 0, time.time()
    while c.alive(0) and saved < 800e6 and time.time() < began + 300:
        s, r = c.bulk(0, "t", [(saved // 200000 + i, {"pad": "x" * 200000}) for i in range(16)], timeout=30)
        saved += 200000 * sum(item["index"]["status"] < 300 for item in r["items"]) if s == 200 else 0
        if s != 200: time.sleep(.3)
    time.sleep(2); log = lambda: open(f"{c.dir}/n0.log").read()
    say(f"{saved / 1e6:.0f} MB acknowledged; the node is running: {c.alive(0)}")
    if c.alive(0):
        print("ok" if saved >= 800e6 else "could not stage: too slow"); sys.exit(0 if saved >= 800e6 else 2)
    say("its last words:", log().splitlines()[-1][:150])
print("BUG: ordinary writes to an index that was accepted ended the node"); sys.exit(1)
