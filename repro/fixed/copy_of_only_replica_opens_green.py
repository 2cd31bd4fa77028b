"""Bug 2 with no overlap, so that no lease or fence can mend it. n3 holds a shard without replicas, and is cut off. Its disk is copied, it acknowledges
more writes, and it is killed. Only then does a new machine take its name, with the copy. That opens green, without the writes, and nothing says so.
The argument is how many seconds pass before the new machine starts. Needs gcc."""

import shutil
import sys
import time

from lib import brief, say
from lib.by_hand import Nodes
from lib.links import Links

links = Links(5)
with Nodes(seeds=(0, 1, 2)) as c:
    for n in range(4):
        c.launch(f"n{n}")
    c.found()
    c.create("t", 4, {"k": "long"}, replicas=0)
    c.green()
    shards = [int(r["shard"]) for r in c.call(0, "GET", "/_cat/shards?format=json")[1] if r["node"] == "n3"]
    ids = [id for id in range(40) if c.call(3, "PUT", f"/t/_doc/{id}", {"k": 0})[1].get("_shard") in shards]
    time.sleep(1)
    links.split([3], [0, 1, 2])
    c.signal(3, "STOP")
    shutil.copytree(c.nodes[3]["data"], f"{c.dir}/copy")
    c.signal(3, "CONT")
    saved = [id for id in ids if c.call(3, "PUT", f"/t/_doc/{id}", {"k": 1}, timeout=20)[0] == 200]
    if not saved:
        print("could not stage: n3 acknowledged nothing")
        sys.exit(2)
    c.stop(3)
    time.sleep(float(sys.argv[1]) if sys.argv[1:] else 12)
    c.env["CUTLINE_JAVA_OPTS"] = "-Dlink=--name=n4 " + c.env.get(
        "CUTLINE_JAVA_OPTS", ""
    )  # tells the relay which machine this is
    c.listening(c.launch("n3", "copy"))
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=80s")[1]["status"]
    say("health:", health, "; SQL:", brief(c.sql(0, "SELECT sum(k) FROM t", freshness="latest")))
    found = [c.call(0, "GET", f"/t/_doc/{id}") for id in (saved if health != "red" else saved[:1])]
lost = [reply for status, reply in found if status == 200 and reply["_source"]["k"] != 1]
if lost:
    print(f"BUG: {len(lost)} of {len(saved)} acknowledged writes are gone with no override, and health is {health}")
    sys.exit(1)
print("ok")
