"""Promise 6: an index that has lost a shard does not hold up queries on other indices, however slow one node is.
One node answers 2.5 s late and holds the only copy of a tiny idle index. Cuts then stop for EVERY index, and after 30 s
queries on healthy indices with two replicas fail on the healthy nodes."""
import sys
from lib.links import *

DELAY = float(sys.argv[1]) if len(sys.argv) > 1 else 2.5
links = Links(3)
with Cluster(3, "512m") as c:
    small_shop(c)
    c.create("scratch", 3, {"k": "long"}, replicas=0); c.green()
    slow = (assembler(c) + 1) % 3; sound = [n for n in range(3) if n != slow]
    if not any(s["node"] == f"n{slow}" for s in c.call(0, "GET", "/_cat/shards/scratch?format=json")[1]):
        print("could not stage: the node holds no shard of the index without replicas"); sys.exit(2)
    say("healthy:", watch(c, sound, 3))
    links.delay = {(slow, n): DELAY for n in sound}
    say(f"all that n{slow} sends is now {DELAY} s late")
    began, worst, failure = time.time(), 0, None
    while time.time() < began + 45 and not failure:
        reply = c.sql(sound[0], "SELECT count(*) FROM o JOIN s USING (k)", cache=False)
        say(brief(reply))
        if reply[0] != 200: failure = brief(reply)
        elif time.time() > began + 10: worst = max(worst, reply[1]["cut"]["age_ms"])
        time.sleep(3)
    if failure or worst > 10000:
        print(f"BUG: cuts of the healthy indices aged {worst} ms" + (f", and then queries failed: {failure}" if failure else "")); sys.exit(1)
    print("ok")
