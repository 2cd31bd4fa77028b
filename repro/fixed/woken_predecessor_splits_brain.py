"""A 2xx write is never lost, and a node may return on an empty disk with nothing for the operator to do.
Node n1 hangs, and is replaced by a new machine of that name with an empty disk. Then the old machine wakes during a partition. Nothing
tells the two apart, so each gives one side a majority: both sides acknowledge writes to one shard, and one side's are lost. Needs gcc."""
import sys
from lib.links import *
from lib.by_hand import Nodes

links = Links(4)
with Nodes(seeds=(0, 1, 2)) as c:
    for n in range(3): c.launch(f"n{n}")
    c.found(); c.create("t", 1, {"k": "long"}); c.green()
    c.signal(1, "STOP"); time.sleep(4)
    c.env["CUTLINE_JAVA_OPTS"] = "-Dlink=--name=n3 " + c.env.get("CUTLINE_JAVA_OPTS", "")     # tells the relay which machine this is
    new = c.launch("n1", "replacement"); c.listening(new); c.green()
    say("n1 hung, and its replacement has caught up: health is green")
    links.split([0, 1], [2, new]); c.signal(1, "CONT")
    saved, began = {0: [], 2: []}, time.time()
    def write(n):
        for i in range(10):
            while time.time() < began + 25:
                if c.call(n, "PUT", f"/t/_doc/{n}-{i}", {"k": i}, timeout=3)[0] in (200, 201): saved[n].append(f"{n}-{i}"); break
                time.sleep(.2)
    for thread in [spawn(write, n) for n in saved]: thread.join()
    say(f"the old n1 woke beside n0, while n2 is beside the new one. Acknowledged through n0: {len(saved[0])}, through n2: {len(saved[2])}")
    if c.alive(1): c.stop(1)
    links.heal(); time.sleep(15)
    found = {id: c.call(2, "GET", f"/t/_doc/{id}", timeout=25) for id in saved[0] + saved[2]}
    lost = [id for id, (status, _) in found.items() if status == 404]
    say("after the partition:", [brief(c.sql(n, "SELECT count(*) FROM t"), 160) for n in (0, 2)], c.call(2, "GET", "/_cluster/health")[1].get("problems"))
    if lost: print(f"BUG: {len(lost)} of {len(found)} acknowledged writes are gone: {lost}"); sys.exit(1)
    if any(status != 200 for status, _ in found.values()): print("could not stage: the shard does not answer"); sys.exit(2)
    print("ok")
