"""M5 and Q10: a node that has lost the metadata goes on with writes and GET, and statements end at their timeout.
Two of three voters are paused, and the third node holds the only copy of an index. One client sends it `SELECT 1`, many to a message.
Each leaves a waiter for the lease behind, and ending one reads the list of all. With the argument `control` the statement is `SHOW TimeZone`."""
import sys
from lib import *

STATEMENT = "SHOW TimeZone;" if "control" in sys.argv else "SELECT 1;"
BATCH, CLIENTS, SECONDS = int(os.environ.get("BATCH", 1000)), int(os.environ.get("CLIENTS", 1)), 15

def flood(counts):
    pg = Pg(c, n)
    while time.time() < end:
        answer = pg.query(STATEMENT * BATCH); counts.append(len(answer) if isinstance(answer, list) else 0)

def slowest_write():
    global end
    end = time.time() + SECONDS; counts, slowest, failed = [], 0, 0
    threads = [spawn(flood, counts) for _ in range(CLIENTS)]
    while time.time() < end + 5:
        began = time.time(); failed += c.call(n, "PUT", "/t/_doc/1", {"k": 1}, timeout=60)[0] // 100 != 2
        slowest = max(slowest, time.time() - began); time.sleep(.05)
    say(f"{sum(counts)} statements; the slowest write took {slowest:.1f} s, and {failed} failed")
    return slowest

with Cluster(3, "1g") as c:
    c.create("t", 1, {"k": "long"}, replicas=0); c.green()
    n = int(c.call(0, "GET", "/_cat/shards?format=json")[1][0]["node"][1:])
    slowest_write()
    for other in {0, 1, 2} - {n}: c.signal(other, "STOP")
    time.sleep(12)
    slowest = slowest_write()
if slowest > 5: print(f"BUG: a write waited {slowest:.0f} s"); sys.exit(1)
print("ok")
