"""With one node cut off from one peer, the cluster should go on: it does for reads and writes. But an index that is created meanwhile
never opens, as the first election of a group needs one node to reach both others directly. PUT hangs for two minutes and gives 503,
and the name is left taken by an index that answers 404 and keeps health red."""
import sys
from lib.links import *

links = Links(3)
with Cluster(3, "512m") as c:
    small_shop(c)
    lead = assembler(c); a, b = [n for n in range(3) if n != lead]
    links.split([a], [b]); time.sleep(5)
    say(f"the link between n{a} and n{b} is broken:", watch(c, [lead], 3))
    made = c.call(lead, "PUT", "/fresh", {"settings": {"number_of_shards": 3}}, timeout=40); say("PUT /fresh:", brief(made))
    write = c.call(lead, "PUT", "/fresh/_doc/1", {"k": 1}); say("a write to it:", brief(write, 120))
    say("PUT /fresh again:", brief(c.call(lead, "PUT", "/fresh", {}, timeout=5), 120))
    health = c.call(lead, "GET", "/_cluster/health")[1]; say(health["status"], [p for p in health["problems"] if "no leader" in p])
    if made[0] != 200 or write[0] != 201: print(f"BUG: with one broken link, an index did not open in 40 s, and a write to it gives {write[0]}"); sys.exit(1)
    print("ok")
