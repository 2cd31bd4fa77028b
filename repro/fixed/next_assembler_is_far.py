"""Cuts resume within 5 s of a node's death (promise 6). A busy leader is close to the assembler, and 300 ms from the other two voters, there and back.
When the assembler is killed, that leader takes the next for a slow one, and refuses it for 2 s.
With `quorum`, there are three nodes, and one is 250 ms from the others. The election and each cut then need both sites."""
import sys
from lib.links import *

QUORUM = sys.argv[1:] == ["quorum"]
NODES, ROUND_TRIP = (3, .25) if QUORUM else (4, .3)
links = Links(NODES)

def index_on(node):
    """It has no replicas, so its own round trips stay short, as if they were all at its site."""
    holders = []
    while node not in holders:
        name = f"t{len(holders)}"; c.create(name, 1, {"k": "long"}, replicas=0); c.green()
        holders += [int(row["node"][1:]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1] if row["index"] == name]
    for other in range(len(holders) - 1): c.call(0, "DELETE", f"/t{other}")
    return name

with Cluster(NODES, "384m", "-Dcutline.cores=1") as c:
    old = assembler(c); *far, near = survivors = [n for n in range(NODES) if n != old]
    index, ages, over = index_on(near), [], threading.Event()
    def write():
        while not over.wait(.03): spawn(c.bulk, near, index, [(0, {"k": 0})], 10)
    def ask(n):
        while not over.wait(.1): ages.append(c.metric(n, "cutline_cut_age_seconds") or 0)
    links.delay = {pair: ROUND_TRIP / 2 for a in ([near, old] if QUORUM else [near]) for b in far for pair in ((a, b), (b, a))}
    spawn(write); time.sleep(10)
    for n in survivors: spawn(ask, n)
    time.sleep(3); say(f"oldest cut before: {max(ages):.1f} s")
    if max(ages) > 1.5 or assembler(c) != old: print("could not stage: the machine is too slow"); sys.exit(2)
    c.stop(old); time.sleep(10); over.set()
    new = int(next(n for n in c.call(near, "GET", "/_cat/nodes?format=json")[1] if "*" in n.values())["name"][1:])
    say(f"killed n{old}, and n{new} took over. The index is on n{near}. Oldest cut: {max(ages):.1f} s")
    if not QUORUM and new == near: print("could not stage: the index is on a voter"); sys.exit(2)
if max(ages) > 5: print(f"BUG: a cut aged {max(ages):.1f} s after the assembler's death"); sys.exit(1)
print("ok")
