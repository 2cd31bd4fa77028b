"""The node that runs accept-metadata-loss is paused while it asks the other voters. They return, elect a leader, and make an index.

When the node wakes it acts on its old survey, although the metadata has had a leader for long. With the argument `control`
the command is not run.
"""
import sys
from lib import *

control = "control" in sys.argv

with Cluster(3, "512m") as c:
    c.green()
    for n in (1, 2): c.signal(n, "STOP")
    time.sleep(5)
    if not control:
        spawn(lambda: say("accept-metadata-loss:", brief(c.call(0, "POST", "/_cluster/_accept_metadata_loss", timeout=200))))
    time.sleep(1.5)
    c.signal(0, "STOP")
    for n in (1, 2): c.signal(n, "CONT")
    time.sleep(10)
    c.create("books", 2, {"n": "long"}, n=1)
    status, reply = c.bulk(1, "books", [(i, {"n": i}) for i in range(100)])
    if status != 200 or reply["errors"]:
        print("could not stage: the writes failed"); sys.exit(2)
    time.sleep(5)
    say("100 writes acknowledged. Waking the node")
    c.signal(0, "CONT")
    time.sleep(20)
    counts = [c.call(n, "GET", "/books/_count") for n in range(3)]
    for n in range(3): say(f"n{n}:", brief(counts[n], 120), c.call(n, "GET", "/_cluster/health")[1]["problems"])
if any(status != 200 or reply["count"] != 100 for status, reply in counts):
    print("BUG: an index that was made while the metadata had a leader is gone"); sys.exit(1)
print("ok")
