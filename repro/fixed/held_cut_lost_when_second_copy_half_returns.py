"""A held cut stays readable while one node fails. An index has two copies. One node is killed and returns, but cannot open one of its groups. The others hold
a recovery election, after which the replica that never stopped serves no cut until a new one covers the index. None can, since one group has no leader."""
import glob, sys
from lib import *

with Cluster(3, "400m", "-Dcutline.cores=1") as c:
    groups = lambda: set(glob.glob(f"{c.nodes[1]['data']}/groups/*"))
    c.green(); metadata = groups()
    c.create("t", 3, {"v": "long"}, replicas=1); c.load("t", 100, lambda i: {"v": 1}); c.green()
    if len(groups() - metadata) < 2: print("could not stage: n1 has too few groups"); sys.exit(2)
    reader = Pg(c, 0); reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    read = lambda bound: reader.query(f"SELECT sum(v) FROM t WHERE v < {bound}")
    right = read(2); c.stop(1)
    if read(3) != right: print("BUG: the kill alone lost the cut"); sys.exit(1)
    blocked = min(groups() - metadata); os.rename(blocked, f"{c.dir}/aside"); open(blocked, "w").close()
    c.start(1); say("n1 is back, without one group")
    for bound in range(4, 24):
        if (answer := read(bound)) != right: break
        time.sleep(.5)
    say(answer); say("a stale read:", brief(c.sql(0, "SELECT sum(v) FROM t WHERE v < 99", cache=False, max_staleness="5min")))
if answer != right: print(f"BUG: the cut was readable while n1 was dead, and now: {answer}"); sys.exit(1)
print("ok")
