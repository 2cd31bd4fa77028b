"""An index is created just as a node is paused, and another just as one is killed. The node is still listed as up, so it is given replicas,
and a group's first election needs them all. The groups must be placed afresh."""
import sys
from lib import *

with Cluster(3, "512m", "-Dcutline.cores=1") as c:
    c.green()
    for name in ("STOP", "KILL"):
        index = name.lower(); c.signal(2, name)
        made = c.call(0, "PUT", f"/{index}", {"settings": {"number_of_shards": 3}}, timeout=40); say(f"PUT just after SIG{name}:", brief(made))
        status, reply = c.bulk(1, index, [(i, {"k": i}) for i in range(30)], timeout=20)
        if made[0] != 200 or status != 200 or reply["errors"]: print(f"BUG: an index created just after SIG{name} took no writes"); sys.exit(1)
        if name == "STOP": c.signal(2, "CONT"); c.green()
print("ok")
