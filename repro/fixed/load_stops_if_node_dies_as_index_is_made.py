"""`load` is given three nodes, and the one through which it creates the index is killed while that opens.

With the argument `control` the node is killed once the first rows are in.
"""
import sys
from lib import *

ROWS = 50_000
control = "control" in sys.argv

with Cluster(3, "512m") as c:
    file = f"{c.dir}/rows.csv"
    open(file, "w").write("n\n" + "".join(f"{i}\n" for i in range(ROWS)))
    load = subprocess.Popen([f"{PRODUCT}/bin/cutline", "load", "rows", file, "--http", ",".join(node["http"] for node in c.nodes)], stdout=subprocess.DEVNULL)
    while True:
        status, reply = c.call(1, "GET", "/rows/_count")
        if (status == 200 and reply["count"]) if control else status != 404: break
        time.sleep(.01)
    if not control and status == 200:
        load.kill(); print("could not stage: the index was open already"); sys.exit(2)
    c.stop(0)
    if load.wait():
        print(f"BUG: load stopped with exit code {load.returncode} for the loss of one of its three nodes"); sys.exit(1)
    count = c.call(1, "GET", "/rows/_count")[1]["count"]
if count != ROWS:
    print(f"BUG: {count} rows of {ROWS}"); sys.exit(1)
print("ok")
