"""Promise 6: when one node is cut off from some or all of its peers, or killed, writes resume within 5 s. A leader that is cut off from one follower
moves a replica and then dies. That follower has not heard of the new voter and refuses it its vote, so two sound voters of three elect nobody. Needs gcc."""
import sys
from lib.links import *

def holders(c, n): return {int(r["node"][1:]): r["prirep"] for r in c.call(n, "GET", "/_cat/shards?format=json")[1] if r["node"]}

links = Links(4)
with Cluster(4, "512m") as c:
    c.create("t", 1, {"v": "long"}); c.green(); c.load("t", 100, lambda i: {"v": i})
    before = holders(c, 0)
    leader = next(n for n in before if before[n] == "p"); newcomer = next(n for n in range(4) if n not in before)
    stayer, leaver = sorted((n for n in before if n != leader), key=lambda n: n == assembler(c))
    say(f"n{leader} leads, and is cut off from n{stayer}. Draining n{leaver}, whose replica moves to n{newcomer}")
    links.split([leader], [stayer]); c.call(newcomer, "PUT", f"/_nodes/n{leaver}/_drain")
    began = time.time()
    while leaver in (now := holders(c, newcomer)) or newcomer not in now:
        if time.time() - began > 30: say("the move waits for the follower"); break
        time.sleep(.5)
    time.sleep(3); say("replicas:", holders(c, newcomer))
    c.stop(leader); links.heal(); killed = time.time(); say(f"n{leader} is killed; all other nodes reach each other")
    while time.time() - killed < 40:
        s, r = c.call(newcomer, "PUT", "/t/_doc/after", {"v": 0}, timeout=25)
        if s in (200, 201): break
        say("write:", brief((s, r), 160))
    waited = time.time() - killed
    say("problems:", c.call(newcomer, "GET", "/_cluster/health")[1].get("problems"))
    if s not in (200, 201): print(f"BUG: {waited:.0f} s after one node of four was lost, the index still takes no write"); sys.exit(1)
    say(f"writes resumed after {waited:.1f} s")
print("ok")
