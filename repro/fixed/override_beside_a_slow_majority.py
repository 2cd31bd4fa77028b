"""`accept-metadata-loss` is refused while the metadata has a leader that serves a node in reach (O14; the rest of K10).

One voter is cut off from the other two, and gets the command. A fourth node reaches both sides, and that voter with a round trip of 1.1 s.
With `control` the round trip is 0.4 s. With `whole` there are three nodes and no partition, and that voter's round trips take 3 s.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.links import Links, assembler
from lib.verdict import end

NODES = 3 if "whole" in sys.argv else 4
links = Links(NODES)

with Cluster(NODES, "400m", "-Dcutline.cores=1") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    leader = assembler(c)
    away = (leader + 1) % 3
    voters = [n for n in range(3) if n != away]
    if "whole" in sys.argv:
        links.delay = {link: 1.5 for n in voters for link in ((away, n), (n, away))}
    else:
        links.split([away], voters)
        links.delay = dict.fromkeys([(away, 3), (3, away)], 0.2 if "control" in sys.argv else 0.55)
    time.sleep(5)
    answer = c.call(away, "POST", "/_cluster/_accept_metadata_loss")
    say("the override:", brief(answer))
    links.heal()
    time.sleep(5)
    for n in (away, leader):
        health = c.call(n, "GET", "/_cluster/health")[1]
        say(f"n{n}", health["status"], str(health["problems"])[:200])

if answer[0] == 200:
    end("BUG: the override began a second history beside a leader that serves", 1)
end(*(("ok", 0) if "has a leader" in str(answer[1]) else ("could not stage: it failed for another reason", 2)))
