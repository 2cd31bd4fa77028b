"""An index with one replica has two voters in each group, and so no quorum without the link between them. With that link broken, an old index
should still take writes, a new one should open, and a replica whose disk is lost should be rebuilt."""
import sys
from lib.links import *

def saved(index, first, limit=60):
    deadline = time.time() + limit
    while time.time() < deadline:
        status, reply = c.bulk(lead, index, [(i, {}) for i in range(first, first + 100)], timeout=10)
        if status == 200 and not reply["errors"]: return True
        time.sleep(.5)

links = Links(3)
pairs = {"settings": {"number_of_shards": 3, "number_of_groups": 3, "number_of_replicas": 1}}
with Cluster(3, "512m", "-Dcutline.cores=1") as c:
    made = c.call(0, "PUT", "/old", pairs); assert made[0] == 200, made
    c.green(); lead = assembler(c); a, b = [n for n in range(3) if n != lead]; assert saved("old", 0)
    shards = c.call(lead, "GET", "/_cat/shards?format=json")[1]
    if not any({s["node"] for s in shards if s["shard"] == t["shard"]} == {f"n{a}", f"n{b}"} for t in shards): sys.exit("no group lies on that link")
    links.split([a], [b]); say(f"the link between n{a} and n{b} is broken")
    if not saved("old", 100): print("BUG: 60 s after the link between two voters broke, their group takes no write"); sys.exit(1)
    say("the old index takes writes")
    made = c.call(lead, "PUT", "/fresh", pairs, timeout=60); say("PUT /fresh:", brief(made))
    if made[0] != 200 or not saved("fresh", 0): print("BUG: beside that link, a new index did not open in 60 s"); sys.exit(1)
    c.stop(a); shutil.rmtree(c.nodes[a]["data"]); starting = spawn(c.start, a)
    back = saved("old", 200, 120); count = c.call(lead, "GET", "/old/_count"); say(f"after n{a} lost its disk:", brief(count))
    links.heal(); starting.join()
if not back or count[0] != 200 or count[1]["count"] != 300: print("BUG: beside that link, a lost replica was not rebuilt"); sys.exit(1)
print("ok")
