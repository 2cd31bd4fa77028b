"""O3, O4: a cluster is green within three minutes of a fault's end, or health names the command that it waits for.

Two of five nodes are cut off, and an operator accepts the metadata's loss on them. The other three rebuild their replicas among themselves, and later
`rejoin` the two. Their logs then name a voter whose replica `rejoin` has set aside, and they wait for it for ever. Every node is up, three intact
replicas of each group are open, and health names no command. With `control` the three rebuild nothing.
"""

import sys
import time

from lib import brief, say
from lib.by_hand import Nodes
from lib.links import Links
from lib.verdict import end, must

KEPT, GIVEN_UP = [0, 1], [2, 3, 4]
FLAGS = ["--rebuild-after=" + ("3600s" if "control" in sys.argv else "15s")]

links = Links(5)
with Nodes(range(5), "350m") as c:
    for n in KEPT + GIVEN_UP:
        c.launch(f"n{n}", flags=FLAGS)
    c.found()
    c.create("orders", 5, {"n": "long"})
    c.load("orders", 1000, lambda i: {"n": i})
    c.green()
    links.split(KEPT, GIVEN_UP)
    time.sleep(12)
    must("the override", c.call(0, "POST", "/_cluster/_accept_metadata_loss"))
    time.sleep(20)
    links.heal()
    time.sleep(12)
    for n in GIVEN_UP:
        say(f"rejoin on n{n}:", brief(reply := c.call(n, "POST", "/_cluster/_rejoin")))
        deadline = time.time() + 15
        while reply[0] == 200 and c.alive(n) and time.time() < deadline:
            time.sleep(0.2)
        if not c.alive(n):
            time.sleep(1)
            c.listening(c.launch(f"n{n}", slot=n, flags=FLAGS))
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=190s", timeout=220)[1]
    say(health["status"], health["problems"])
    if "accept-data-loss orders" in str(health["problems"]):
        say("accept-data-loss:", brief(c.call(0, "POST", "/orders/_accept_data_loss", timeout=120)))
        health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=60s", timeout=90)[1]
        say(health["status"], health["problems"])
    say(brief(count := c.call(0, "GET", "/orders/_count")))

if health["number_of_nodes"] < 5:
    end("could not stage: a node has not joined", 2)
if health["status"] != "green":
    end("BUG: not green 190 s after every node has rejoined, and health names no command that ends it", 1)
if count[1].get("count") != 1000:
    end("BUG: documents from before the partition are missing", 1)
end("ok", 0)
