"""After its founding "a node needs to reach just one" seed, and a node may come back at another address.
Five nodes with three seeds are stopped, and all start again on their own disks at new addresses, with the new seeds. Every node reaches
every seed, but the two voters that are not seeds never learn of each other, so the metadata never gets a leader."""
import sys
from lib import *
from lib.by_hand import Nodes

with Nodes(seeds=(0, 1, 2)) as c:
    for n in range(5): c.launch(f"n{n}")
    c.found(); c.create("t", 1, {"k": "long"}); c.load("t", 100, lambda i: {"k": i})
    time.sleep(10); c.green()
    for n in range(5): c.stop(n, "TERM")
    c.seeds = (5, 6, 7)
    for n in range(5): c.launch(f"n{n}")
    c.listening(*range(5, 10)); say("all five listen at their new addresses")
    health = c.call(5, "GET", "/_cluster/health?wait_for_status=yellow&timeout=60s")[1]; say(health["status"], health["problems"])
    if health["status"] == "red":
        print("BUG: 60 s after all five nodes were back, " + open(f"{c.dir}/n4.log").read().strip().splitlines()[-1].split(" - ")[-1]); sys.exit(1)
    print("ok")
