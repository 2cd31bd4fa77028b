"""What is left of waiting_accept_data_loss_empties_returned_index.py: the metadata loses its majority while the command's entry is on its way.

A quorum has just confirmed the leader, which is 200 ms from its followers. The operator then lets the hung node return,
against the advice of the 503. With the argument `heeded` that node stays stopped until the metadata is back, and nothing may be lost.
"""
import sys
from lib.links import *

HOLDER = 3
heeded, links, replies = "heeded" in sys.argv, Links(4), []

def give_up(why): print("could not stage:", why); sys.exit(2)

with Cluster(4, "400m") as c:
    c.create("books", 4, {"n": "long"}, replicas=0)
    c.green()
    c.signal(HOLDER, "STOP")
    while c.call(0, "GET", "/_cat/nodes?format=json")[1][HOLDER]["state"] != "down": time.sleep(.5)
    time.sleep(3)
    leader = assembler(c)
    followers = [n for n in range(3) if n != leader]
    command = spawn(lambda: replies.append(c.call(leader, "POST", "/books/_accept_data_loss", timeout=200)))
    # Late in the survey, or a follower would take the lead.
    time.sleep(1.7)
    links.delay = {(leader, n): .2 for n in followers}
    while command.is_alive() and "An operator accepts" not in open(c.nodes[leader]["data"] + ".log").read(): time.sleep(.01)
    for n in followers: c.signal(n, "KILL")
    command.join(); links.heal()
    say("accept-data-loss:", brief(replies[0], 300))
    if "may still take effect" not in str(replies[0]): give_up("the entry was not left waiting")

    def restart_voters():
        for n in followers: c.start(n)
        c.create("sign_of_a_leader", 1, {"n": "long"}, replicas=0, n=leader)

    if heeded: restart_voters()
    c.signal(HOLDER, "CONT")
    if heeded: c.green()
    acknowledged = []
    write = lambda i: c.call(HOLDER, "PUT", f"/books/_doc/{i}", {"n": i}, timeout=5)[0] == 201 and acknowledged.append(i)
    for writer in [spawn(write, i) for i in range(100)]: writer.join()
    say(len(acknowledged), "writes acknowledged since the command ended")
    if not acknowledged: give_up("the writes failed")
    if not heeded: restart_voters()
    time.sleep(5); c.green()
    lost = [i for i in acknowledged if c.call(leader, "GET", f"/books/_doc/{i}")[0] == 404]
if lost:
    print(f"BUG: {len(lost)} of {len(acknowledged)} writes are gone, which were acknowledged after the command had ended"); sys.exit(1)
print("ok")
