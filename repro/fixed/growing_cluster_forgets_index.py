"""An acknowledged write survives a power loss together with one disk (promise 5). A single node grows to three, and an index gets its three replicas
while the metadata is still on the first node's disk alone. After a power cut that disk is an old one, and the index is gone."""
import sys
from lib.by_hand import *

with Nodes(seeds=(0,)) as c:
    c.launch("n0"); c.found(); c.stop(0); shutil.copytree(c.nodes[0]["data"], f"{c.dir}/old")
    metadata, = os.listdir(f"{c.dir}/n0/groups"); c.seeds = (0, 1, 2)
    obstacles = [f"{c.nodes[c.launch(name)]['data']}/groups/{metadata}" for name in ("n1", "n2")]     # they hold back the metadata's new voters
    for obstacle in obstacles:
        while not os.path.isfile(f"{os.path.dirname(obstacle)}/../node"): time.sleep(.1)     # a folder without it must hold no group
        open(obstacle, "w").close()
    c.launch("n0", slot=0); c.listening(0, 1, 2)
    while c.call(0, "GET", "/_cluster/health")[1].get("number_of_nodes") != 3: time.sleep(.3)
    def lift():
        for obstacle in obstacles:
            if os.path.isfile(obstacle): os.remove(obstacle)
    creating = spawn(c.create, "t", 1, {"k": "long"}); creating.join(15)
    if creating.is_alive(): say("the index waits for the metadata's second voter"); lift(); creating.join()
    write = c.call(0, "PUT", "/t/_doc/a", {"k": 1}); say("PUT:", brief(write))
    if write[0] != 201: print("could not stage"); sys.exit(2)
    for n in range(3): c.signal(n, "KILL")
    time.sleep(1); lift()
    for n in range(3): c.launch(f"n{n}", "old" if n == 0 else None, slot=n)
    c.listening(0, 1, 2); c.green(); read = c.call(1, "GET", "/t/_doc/a"); say("after the power cut:", brief(read))
    if read[0] != 200: print("BUG: the write is gone, and health is green"); sys.exit(1)
    print("ok")
