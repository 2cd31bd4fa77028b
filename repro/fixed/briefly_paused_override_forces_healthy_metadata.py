"""accept-metadata-loss is refused while the metadata has a leader (O14). Here it has one throughout, and the other voters are 150 ms away.

The node that runs the command is paused for 4 s while it waits for their reports: longer than it waits, but too short for its survey to be
thrown away. It takes both for silent and goes on alone, without the index that they made meanwhile. With the argument `control` the pause
begins just before the command.
"""
import sys
from lib.by_hand import *
from lib.links import Links, assembler

control, links = "control" in sys.argv, Links(3)

def accept_loss(c, n): return c.call(n, "POST", "/_cluster/_accept_metadata_loss")

def make_index(c, n, name):
    c.create(name, 1, {"n": "long"}, replicas=0, n=n)
    say("a write to a new index:", c.call(n, "PUT", f"/{name}/_doc/1", {"n": 1})[0])

with Nodes(seeds=(0, 1, 2), heap="300m") as c:
    for n in range(3): c.launch(f"n{n}", slot=n)
    c.found()
    for attempt in range(5):
        c.green(); leader = assembler(c); admin, index, replies = (leader + 1) % 3, f"t{attempt}", []
        links.delay = {link: .15 for n in range(3) if n != admin for link in ((admin, n), (n, admin))}
        time.sleep(2)
        if accept_loss(c, admin)[0] != 400:
            print("could not stage: the command was not refused without a pause"); sys.exit(2)
        if control: c.signal(admin, "STOP")
        command = spawn(lambda: replies.append(accept_loss(c, admin)))
        time.sleep(.15); c.signal(admin, "STOP")
        making = spawn(make_index, c, leader, index)
        time.sleep(4); c.signal(admin, "CONT")
        making.join(); command.join(); say("accept-metadata-loss:", brief(replies[0], 150))
        if forced := replies[0][0] == 200: break
    links.heal(); time.sleep(5); c.green()
    count = c.call(leader, "GET", f"/{index}/_count"); say("count:", brief(count, 100))
if forced:
    print("BUG: the metadata was forced though it had a leader" + (", and an acknowledged index is gone" if count[0] == 404 else "")); sys.exit(1)
print("ok")
