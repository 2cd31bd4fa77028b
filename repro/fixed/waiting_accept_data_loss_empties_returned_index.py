"""The metadata loses its majority while accept-data-loss waits for a hung node's report, so the command's entry waits in the leader's log.

Two voters crash. The hung node returns and acknowledges writes, but nobody can mark it as up. When the metadata is back the entry is applied, however old,
and gives up the intact replica of a node that has long been serving. With the argument `control` the command is not run.
"""
import glob, sys
from lib import *

HOLDER = 3
control = "control" in sys.argv

def nodes(c): return c.call(0, "GET", "/_cat/nodes?format=json")[1]

with Cluster(4, "512m") as c:
    c.create("books", 4, {"n": "long"}, replicas=0)
    c.green()
    leader = next(int(node["name"][1:]) for node in nodes(c) if node["cut_assembler"] == "true")
    followers = [n for n in range(3) if n != leader]
    c.signal(HOLDER, "STOP")
    while nodes(c)[HOLDER]["state"] != "down": time.sleep(.5)
    time.sleep(3)
    accept = lambda: control or say("accept-data-loss:", brief(c.call(leader, "POST", "/books/_accept_data_loss", timeout=200)))
    command = spawn(accept)
    time.sleep(1.8)
    for n in followers: c.signal(n, "KILL")
    time.sleep(2)
    c.signal(HOLDER, "CONT")
    say("two voters of the metadata have crashed, and the hung node is back")
    command.join()
    acknowledged = []
    write = lambda i: c.call(HOLDER, "PUT", f"/books/_doc/{i}", {"n": i}, timeout=5)[0] == 201 and acknowledged.append(i)
    for writer in [spawn(write, i) for i in range(100)]: writer.join()
    say(len(acknowledged), "writes acknowledged since the command ended. Restarting the voters")
    if not acknowledged:
        print("could not stage: the writes failed"); sys.exit(2)
    for n in followers: c.start(n)
    time.sleep(10); c.green()
    lost = [i for i in acknowledged if c.call(leader, "GET", f"/books/_doc/{i}")[0] == 404]
    say("replicas in forgotten/:", len(glob.glob(c.nodes[HOLDER]["data"] + "/forgotten/*")))
if lost:
    print(f"BUG: {len(lost)} of {len(acknowledged)} writes are gone, which were acknowledged after the command had ended"); sys.exit(1)
print("ok")
