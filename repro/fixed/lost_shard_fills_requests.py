"""Promise 8: a write waits for no other group. An index without replicas has lost its node, and its clients go on sending bulks. Each waits 20 s
and keeps its memory, until none is left for requests and the writes to a sound index are refused."""
import sys; from lib import *
BODY = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"pad":"{i:0100d}"}}\n' for i in range(1000))

with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    c.create("sound", 1, {"pad": "keyword"}); c.create("lost", 3, {"pad": "keyword"}, replicas=0); c.green()
    holder = next(n for n in range(3) if c.nodes[n]["name"] in c.call(0, "GET", "/_cat/shards/lost")[1]); door = (holder + 1) % 3
    c.stop(holder)
    while c.call(door, "PUT", "/sound/_doc/0", {})[0] not in (200, 201): time.sleep(.5)
    until, seen = time.time() + 30, []
    def flood():
        while time.time() < until: spawn(c.call, door, "POST", "/lost/_bulk", BODY); time.sleep(.04)
    spawn(flood)
    while time.time() < until:
        s, r = c.call(door, "POST", "/sound/_bulk", BODY); seen.append(s if s != 200 else max(item["index"]["status"] for item in r["items"])); time.sleep(.2)
failed = [status for status in seen if status not in (200, 201)]
if failed: print(f"BUG: {len(failed)} of {len(seen)} bulks to the sound index failed {sorted(set(failed))}"); sys.exit(1)
print("ok")
