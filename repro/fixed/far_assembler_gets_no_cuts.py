"""In a healthy cluster, where every node is up and reachable, 99% of answers are under 1.5 s old (promise 4). With two sites of three nodes, 500 ms
apart there and back, an index that is written to gets no cut at all: answers grow older and then fail, while health stays green."""
import sys
from lib.links import *

links = Links(6)
with Cluster(6, "384m", "-Dcutline.cores=1") as c:
    c.create("t", 6, {"k": "long"}); c.green(); c.load("t", 600, lambda i: {"k": i})
    sites = {}
    for row in c.call(0, "GET", "/_cat/shards?format=json")[1]: sites.setdefault(row["shard"], set()).add(int(row["node"][1:]))
    near = sites["0"]; far = set(range(6)) - near
    if any(nodes not in (near, far) for nodes in sites.values()): print("could not stage: the replicas do not lie on two sets", sites); sys.exit(2)
    stop = False
    def steady(n):
        while not stop: spawn(c.bulk, n, "t", [(i, {"k": i}) for i in range(30)], 10); time.sleep(.03)
    spawn(steady, min(near))
    def ages(seconds):
        seen, end = [], time.time() + seconds
        while time.time() < end:
            s, r = c.sql(min(near), "SELECT count(*) FROM t", cache=False); seen.append(r["cut"]["age_ms"] if s == 200 else brief((s, r), 200)); time.sleep(1)
        return seen
    ages(5); before = ages(5); say("ages with no delay:", before)
    if not all(isinstance(age, int) and age < 3000 for age in before): print("could not stage: the machine is too slow"); sys.exit(2)
    links.delay = {pair: .25 for a in near for b in far for pair in ((a, b), (b, a))}
    after = ages(45); say("ages with 250 ms each way:", after[::4], "last:", after[-1])
    say("health:", c.call(0, "GET", "/_cluster/health")[1].get("status"), "and a write:", brief(c.call(min(near), "PUT", "/t/_doc/x", {"k": 1}), 60)); stop = True
bad = [age for age in after[-10:] if not isinstance(age, int) or age > 5000]
if bad: print(f"BUG: with every node up and reachable, {len(bad)} of the last 10 queries failed or had a cut over 5 s old"); sys.exit(1)
print("ok")
