"""All three nodes are killed and started again while one link is broken. A recovery election needs a report from every voter, and the
replica with the best log may be at either end of that link. So may the metadata's leader, which a node that has no state yet must reach."""
import sys
from lib.links import *

links = Links(3)
with Cluster(3, "512m", "-Dcutline.cores=1") as c:
    made = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": 6, "number_of_groups": 6}, "mappings": {"properties": {"v": {"type": "long"}}}}); assert made[0] == 200, made
    c.green(); c.load("t", 100, lambda i: {"v": i})
    a = assembler(c); b, third = (a + 1) % 3, (a + 2) % 3
    for n in (b, third, a): c.signal(n, "KILL")
    while any(c.alive(n) for n in range(3)): time.sleep(.05)
    links.split([a], [b]); say(f"n{a} led the metadata; all start again, with its link to n{b} broken")
    starting = spawn(c.cmd, "start"); deadline, saved = time.time() + 90, False
    while not saved and time.time() < deadline:
        status, reply = c.bulk(third, "t", [(i, {"v": i}) for i in range(100, 200)], timeout=10); saved = status == 200 and not reply["errors"]; time.sleep(.5)
    say("a bulk to every shard is saved:", saved)
    while (count := c.sql(third, "SELECT count(*) FROM t WHERE v < 100", timeout=20))[0] != 200 and time.time() < deadline: time.sleep(.5)
    say("the old rows:", brief(count))
    links.heal(); starting.join()
if not saved or count[0] != 200 or count[1]["rows"] != [[100]]: print("BUG: 90 s after a restart beside one broken link, some groups have no leader"); sys.exit(1)
print("ok")
