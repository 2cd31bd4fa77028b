"""A group that is new, or whose replicas have all restarted, needs every voter. One of three nodes answers, but each round trip to it takes
2.4 s, or twice the argument. It is not listed as down, and there is no other node to go to."""
import sys
from lib.links import *

DELAY = float(sys.argv[1]) if len(sys.argv) > 1 else 1.2
links = Links(3)
six = {"settings": {"number_of_shards": 6, "number_of_groups": 6}}
with Cluster(3, "512m", "-Dcutline.cores=1") as c:
    made = c.call(0, "PUT", "/old", six); assert made[0] == 200, made
    c.green(); c.load("old", 100, lambda i: {})
    sound = assembler(c); slow = (sound + 1) % 3
    links.delay = {link: DELAY for n in range(3) if n != slow for link in ((n, slow), (slow, n))}; say(f"n{slow} is slow"); time.sleep(5)
    made = c.call(sound, "PUT", "/fresh", six, timeout=90); say("PUT /fresh:", brief(made))
    if made[0] != 200: print("BUG: beside one slow node, an index did not open in 90 s"); sys.exit(1)
    for n in range(3): c.signal(n, "KILL")
    while any(c.alive(n) for n in range(3)): time.sleep(.05)
    say("all start again"); starting = spawn(c.cmd, "start"); deadline, saved = time.time() + 150, False
    while not saved and time.time() < deadline:
        status, reply = c.bulk(sound, "old", [(i, {}) for i in range(100, 200)], timeout=10); saved = status == 200 and not reply["errors"]; time.sleep(.5)
    say("a bulk to every shard is saved:", saved)
    links.heal(); starting.join(); c.green(); count = c.call(sound, "GET", "/old/_count")
if not saved: print("BUG: 150 s after a restart beside one slow node, some groups have no leader"); sys.exit(1)
if count[1].get("count") != 200: print("BUG: writes were lost:", brief(count)); sys.exit(1)
print("ok")
