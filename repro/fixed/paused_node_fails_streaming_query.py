"""A pause should cost only time. But a paused node renews no lease, so the replicas drop the cut of a query that it coordinates.
One that has given no row starts again at a newer cut. One that has begun to stream fails."""
import sys
from lib import *

ROWS = 100_000
with Cluster(4, "512m", "-Dcutline.cores=1", ("--rebuild-after", "10m")) as c:
    c.create("t", 1, {"v": "long", "pad": "keyword"}); c.green(); opened = time.time()
    holders = [int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1]]; (here,) = set(range(4)) - set(holders)
    c.load("t", ROWS, lambda i: {"v": 1, "pad": f"{i:0300}"})
    pg = Pg(c, here); pg.query("SET cutline.cache = off"); first = pg.first_page("SELECT v, pad FROM t")
    if isinstance(first, str): print("could not stage:", first); sys.exit(2)
    c.signal(here, "STOP"); paused = time.time(); say(f"n{here} has given {len(first)} rows, and is paused")
    while time.time() < max(paused + 35, opened + 75):          # a replica keeps all its history for its first minute
        c.bulk(holders[0], "t", [(i, {"v": 2}) for i in range(ROWS - 100, ROWS)], timeout=5); time.sleep(.2)
    c.signal(here, "CONT"); paused = time.time() - paused
    pg.send(b"E", b"p\0" + struct.pack("!I", 0)); pg.send(b"S"); rest = pg.read()
if isinstance(rest, str): print(f"BUG: after its node was paused for {paused:.0f} s, a query that had given rows fails: {rest[:200]}"); sys.exit(1)
if [row[0] for row in first + rest] != ["1"] * ROWS: print("BUG: the rows are not those of one cut"); sys.exit(1)
print("ok")
