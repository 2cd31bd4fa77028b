"""A 2xx write is never lost. Node n3 holds a shard without replicas, and hangs. A new machine takes its name, with a copy of its disk, and an operator goes on with that. Then the old
one wakes. Both lead the shard, and what the old one acknowledges is lost. With `cut-off` it wakes where it can reach nobody. Needs gcc."""
import sys
from lib.links import *
from lib.by_hand import Nodes

links = Links(5)
with Nodes(seeds=(0, 1, 2)) as c:
    for n in range(4): c.launch(f"n{n}")
    c.found(); c.create("t", 4, {"k": "long"}, replicas=0); c.green()
    shards = [int(r["shard"]) for r in c.call(0, "GET", "/_cat/shards?format=json")[1] if r["node"] == "n3"]
    ids = [id for id in range(40) if c.call(3, "PUT", f"/t/_doc/{id}", {"k": 0})[1].get("_shard") in shards]
    if not ids: print("could not stage: n3 holds no document"); sys.exit(2)
    c.signal(3, "STOP"); time.sleep(4)
    shutil.copytree(c.nodes[3]["data"], f"{c.dir}/copy")
    c.env["CUTLINE_JAVA_OPTS"] = "-Dlink=--name=n4 " + c.env.get("CUTLINE_JAVA_OPTS", "")     # tells the relay which machine this is
    new = c.launch("n3", "copy"); c.listening(new)
    while "accept-data-loss" not in str(c.call(0, "GET", "/_cluster/health")[1]["problems"]): time.sleep(.2)
    accepted = c.call(0, "POST", "/t/_accept_data_loss", timeout=120)
    if accepted[0] != 200: print("could not stage:", brief(accepted)); sys.exit(2)
    c.green()
    say("n3 hung, and its replacement leads its shard")
    if "cut-off" in sys.argv: links.split([3], [0, 1, 2, new])
    saved = []
    def write(id, delay):
        time.sleep(delay)
        if c.call(3, "PUT", f"/t/_doc/{id}", {"k": 1}, timeout=20)[0] == 200: saved.append(id)
    writers = [spawn(write, id, 1.5 * i) for i, id in enumerate(ids[:8])]     # the first waits in its socket
    time.sleep(.5); c.signal(3, "CONT")
    for writer in writers: writer.join()
    say(f"the old n3 woke, and acknowledged {len(saved)} of {len(writers)} writes")
    if c.alive(3): c.stop(3)
    found = {id: c.call(0, "GET", f"/t/_doc/{id}", timeout=25) for id in ids}
    if any(status != 200 for status, _ in found.values()): print("could not stage: the shard does not answer"); sys.exit(2)
    lost = [id for id in saved if found[id][1]["_source"]["k"] != 1]
    if lost: print(f"BUG: {len(lost)} of {len(saved)} acknowledged writes are gone"); sys.exit(1)
    print("ok")
