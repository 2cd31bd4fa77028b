"""A scan's request that is lost on a live node is hedged, but only while the budget for hedges lasts. After that it waits for its timeout of 15 s, though two
other replicas are idle. TCP loses no single request, so the relay drops the first of each query."""
import sys, types
from lib.links import *

class Forgetful(Links):
    losing, lost = None, 0
    async def pipe(self, r, w, link):
        async def read(_):
            try:
                while True:
                    size = await r.readexactly(4); frame = await r.readexactly(int.from_bytes(size, "big"))
                    if not (self.losing and self.losing(*link) and b"join.scan" in frame[:64]): return size + frame
                    self.lost += 1
            except asyncio.IncompleteReadError: return b""
        await super().pipe(types.SimpleNamespace(read=read), w, link)

links = Forgetful(4)
with Cluster(4, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"v": "long"}); c.green(); c.load("t", 100, lambda i: {"v": 1})
    holders = [int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1]]; (here,) = set(range(4)) - set(holders)
    def ask(lose):
        """Seconds taken by a query whose first request is lost, or not."""
        lost, began = links.lost, time.time(); links.losing = lambda a, b: lose and a == here and links.lost == lost
        s, r = c.sql(here, "SELECT sum(v) FROM t", cache=False)
        if s != 200 or links.lost != lost + lose: print("could not stage:", links.lost - lost, "lost;", brief((s, r))); sys.exit(2)
        return time.time() - began
    say(f"the slowest of 30 queries that lose nothing: {max(ask(False) for _ in range(30)):.1f} s"); took = [0]
    while len(took) <= 100 and took[-1] < 14: took.append(ask(True))
    say("with the first request lost:", *(f"{t:.1f}" for t in took[1:]))
if took[-1] >= 14: print(f"BUG: after {len(took) - 2} lost requests were hedged, the next waited {took[-1]:.1f} s"); sys.exit(1)
print("ok")
