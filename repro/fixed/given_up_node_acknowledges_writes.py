"""accept-data-loss succeeds, and only then does the metadata lose its majority. The hung node that was given up returns, cannot learn of it,
and acknowledges writes, which are set aside once the metadata is back. With the argument `control` the metadata keeps its majority."""
import sys
from lib import *

HOLDER, CRASHED = 3, () if "control" in sys.argv else (1, 2)

with Cluster(4, "400m") as c:
    c.create("books", 4, {"n": "long"}, replicas=0)
    c.green()
    c.signal(HOLDER, "STOP")
    while c.call(0, "GET", "/_cat/nodes?format=json")[1][HOLDER]["state"] != "down": time.sleep(.5)
    reply = c.call(0, "POST", "/books/_accept_data_loss")
    if reply[0] != 200: print("could not stage:", brief(reply)); sys.exit(2)
    time.sleep(5)
    for n in CRASHED: c.stop(n)
    time.sleep(3); c.signal(HOLDER, "CONT"); time.sleep(3)
    acknowledged = []
    write = lambda i: c.call(HOLDER, "PUT", f"/books/_doc/{i}", {"n": i}, timeout=5)[0] == 201 and acknowledged.append(i)
    for writer in [spawn(write, i) for i in range(100)]: writer.join()
    say(len(acknowledged), "writes acknowledged since the command succeeded")
    for n in CRASHED: c.start(n)
    time.sleep(5); c.green()
    lost = [i for i in acknowledged if c.call(0, "GET", f"/books/_doc/{i}")[0] == 404]
if lost:
    print(f"BUG: {len(lost)} of {len(acknowledged)} writes are gone, which were acknowledged after the command had succeeded"); sys.exit(1)
print("ok")
