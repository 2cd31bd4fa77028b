"""The node that runs accept-data-loss is paused while it waits for a hung node's report. That node returns, and takes writes.

The first node then wakes, and on its old survey gives up the intact replica of a node that is up. With the argument `control`
the pause comes before the command is sent.
"""
import socket
import sys
from lib import *

ADMIN, HOLDER = 3, 2
control = "control" in sys.argv

with Cluster(4, "512m") as c:
    c.call(0, "PUT", f"/_nodes/n{ADMIN}/_drain")
    c.create("books", 3, {"n": "long"}, replicas=0)
    c.green()
    # After a crash an only replica would wait for the paused node's word. So it stops cleanly, and a port that never answers stands for its hang.
    c.stop(HOLDER, "TERM")
    host, port = c.nodes[HOLDER]["transport"].split(":")
    hang = socket.create_server((host, int(port)), backlog=4096)
    while "[books]" not in str(c.call(ADMIN, "GET", "/_cluster/health")[1]["problems"]): time.sleep(.5)
    time.sleep(8)
    if control: c.signal(ADMIN, "STOP")
    command = spawn(lambda: say("accept-data-loss:", brief(c.call(ADMIN, "POST", "/books/_accept_data_loss"))))
    # A second for its greeting, and then half of the survey's wait.
    time.sleep(2)
    c.signal(ADMIN, "STOP")
    time.sleep(1.5)
    if not command.is_alive():
        print("could not stage: the pause missed the command"); sys.exit(2)
    hang.close(); c.start(HOLDER)
    c.green()
    status, reply = c.bulk(0, "books", [(i, {"n": i}) for i in range(300)])
    if status != 200 or reply["errors"]:
        print("could not stage: the writes failed"); sys.exit(2)
    say("green, and 300 writes acknowledged. Waking the node")
    c.signal(ADMIN, "CONT")
    command.join(); c.green()
    count = c.call(0, "GET", "/books/_count")[1]["count"]
if count != 300:
    print(f"BUG: {300 - count} of 300 writes are gone, which a green index had acknowledged"); sys.exit(1)
print("ok")
