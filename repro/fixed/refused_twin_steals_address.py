"""A second process with the name of a running node is refused, and exits. That should be all.
But its greeting has given the other nodes its address for that name, and they keep it: with every real node up and reachable, the
cluster stays yellow for good, and SQL on the real node fails."""
import sys
from lib.links import *
from lib.by_hand import Nodes

with Nodes(seeds=(0, 1, 2)) as c:
    for n in range(4): c.launch(f"n{n}")
    c.found(); small_shop(c)
    say("before:", brief(c.sql(3, "SELECT count(*) FROM o JOIN s USING (k)")))
    if sys.argv[1:] != ["empty"]:     # a machine cloned from n3's image; with the argument `empty`, only its unit file was copied
        os.makedirs(f"{c.dir}/twin")
        for name in ("node", "node.spare"): shutil.copy(f"{c.dir}/n3/{name}", f"{c.dir}/twin")
    twin, began = c.launch("n3", "twin"), time.time()
    while c.alive(twin):
        if time.time() > began + 90: print("could not stage: the twin was not refused"); sys.exit(2)
        time.sleep(.3)
    say("the twin has exited:", [line.strip() for line in open(f"{c.dir}/twin.log") if line.startswith("cutline:")])
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=45s")[1]
    say("health", health["status"], health["problems"][:2])
    reply = c.sql(3, "SELECT count(*) FROM o JOIN s USING (k)"); say("on the real n3:", brief(reply))
    if health["status"] != "green" or reply[0] != 200:
        print(f"BUG: 45 s after the twin exited, health is {health['status']} and SQL on the real n3 gives {brief(reply, 160)}"); sys.exit(1)
    print("ok")
