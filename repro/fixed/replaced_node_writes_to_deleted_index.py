"""Once an index has been deleted, no node takes a write to it. Node n3 hangs, another is cut off, and a new machine takes n3's name. That one says that it has
closed the index, so the deletion ends. Then the old n3 wakes beside the node that is cut off, and the two are a majority. Needs gcc."""
import sys
from lib.links import *
from lib.by_hand import Nodes

links = Links(5)
with Nodes(seeds=(0, 1, 2)) as c:
    for n in range(4): c.launch(f"n{n}")
    c.found(); c.create("t", 4, {"k": "long"}); c.green()
    away = (assembler(c) + 1) % 3; near = (away + 1) % 3
    c.signal(3, "STOP"); links.split([away, 3], [n for n in (0, 1, 2, 4) if n != away]); time.sleep(4)
    c.env["CUTLINE_JAVA_OPTS"] = "-Dlink=--name=n4 " + c.env.get("CUTLINE_JAVA_OPTS", "")     # tells the relay which machine this is
    c.listening(c.launch("n3", "replacement"))
    deleted = c.call(near, "DELETE", "/t"); say("DELETE:", brief(deleted))
    c.signal(3, "CONT"); saved = []
    def write(id):
        if c.call(away, "PUT", f"/t/_doc/{id}", {"k": 1}, timeout=15)[0] == 201: saved.append(id)
    for writer in [spawn(write, id) for id in range(20)]: writer.join()
    if deleted[0] == 200 and saved: print(f"BUG: {len(saved)} of 20 writes to the deleted index were acknowledged"); sys.exit(1)
    if deleted[0] != 200 and not (deleted[0] == 503 and f"waits for nodes [n{away}]" in str(deleted[1])): print("could not stage: the deletion failed for another reason"); sys.exit(2)
    print("ok")
