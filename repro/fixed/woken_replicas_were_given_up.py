"""More ways for nodes that accept-data-loss gave up, and that had only hung, to acknowledge writes. The argument says which:

  quorum     two voters of three wake together, while the metadata has no majority
  restarted  every other node has crashed, and one is back
  alone      every other node has crashed, so nobody can tell it
"""
import sys
from lib import *

case = sys.argv[1]
HUNG = (3, 4) if case == "quorum" else (3,)
CRASHED = (1, 2) if case == "quorum" else (0, 1, 2)

with Cluster(3 + len(HUNG), "400m") as c:
    c.create("books", 10 if case == "quorum" else 4, {"n": "long"}, replicas=2 if case == "quorum" else 0)
    c.green()
    for n in HUNG: c.signal(n, "STOP")
    while any(c.call(0, "GET", "/_cat/nodes?format=json")[1][n]["state"] != "down" for n in HUNG): time.sleep(.5)
    reply = c.call(0, "POST", "/books/_accept_data_loss")
    if reply[0] != 200: print("could not stage:", brief(reply)); sys.exit(2)
    time.sleep(5)
    for n in CRASHED: c.stop(n)
    if case == "restarted":
        CRASHED = (1, 2)
        c.start(0)
        while not c.call(0, "GET", "/", timeout=1)[0]: time.sleep(.2)
    acknowledged = []
    write = lambda i: c.call(HUNG[0], "PUT", f"/books/_doc/{i}", {"n": i}, timeout=12)[0] == 201 and acknowledged.append(i)
    writers = [spawn(write, i) for i in range(50)]
    time.sleep(1)
    for n in HUNG: c.signal(n, "CONT")
    for i in range(50, 100): writers.append(spawn(write, i)); time.sleep(.05)
    for writer in writers: writer.join()
    say(len(acknowledged), "writes acknowledged since the command succeeded")
    for n in CRASHED: c.start(n)
    time.sleep(5); c.green()
    lost = [i for i in acknowledged if c.call(0, "GET", f"/books/_doc/{i}")[0] == 404]
    refused = [i for i in range(100, 140) if c.call(HUNG[0], "PUT", f"/books/_doc/{i}", {"n": i})[0] != 201]
if lost:
    print(f"BUG: {len(lost)} of {len(acknowledged)} writes are gone, which were acknowledged after the command had succeeded"); sys.exit(1)
if refused:
    print(f"BUG: {len(refused)} writes failed when all was well again"); sys.exit(1)
print("ok")
