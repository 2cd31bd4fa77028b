"""Of four nodes, n0, n1 and n2 vote on the metadata. While n2 is down, an index is created and written to. After a power cut n0 and n1 have old disks.
n3's disk is sound, has every write, and shows that the metadata has gone back. Yet the cluster is green, and says that there is no such index.
That is two bad disks, so a refusal is ok."""

import os
import shutil
import sys
import time

from lib import Cluster, brief, say

with Cluster(4, "400m") as c:
    c.green()
    c.stop(2)
    time.sleep(5)
    for n in 0, 1:
        c.signal(n, "STOP")
        shutil.copytree(c.nodes[n]["data"], f"{c.dir}/old{n}")
        c.signal(n, "CONT")
    c.create("t", 1, {"k": "long"})
    time.sleep(2)
    if c.bulk(3, "t", [(i, {"k": i}) for i in range(50)])[1]["errors"]:
        print("could not stage: no write")
        sys.exit(2)
    time.sleep(2)
    for n in 3, 0, 1:
        c.stop(n)
    for n in 0, 1:
        shutil.rmtree(c.nodes[n]["data"])
        os.rename(f"{c.dir}/old{n}", c.nodes[n]["data"])
    for n in 3, 0, 1, 2:
        c.start(n)
    time.sleep(10)
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=20s")[1]
    count = c.call(3, "GET", "/t/_count")
    say("health:", health["status"], health["problems"], "; _count:", brief(count))
if count[0] == 404 or count[0] == 200 and count[1]["count"] < 50:
    print(f"BUG: an index with 50 acknowledged documents is gone with no override, and health is {health['status']}")
    sys.exit(1)
print("ok")
