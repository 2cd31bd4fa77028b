"""O37, M7: when the clock of the metadata's leader jumps forward, it takes other nodes' leases for lapsed while they still use them.

Two of five nodes are cut off from the others, and an alias is moved. That waits 10.5 s for their leases. The leader's
CLOCK_BOOTTIME then jumps 12 s, as when Linux overrates a suspension. The move is acknowledged at once,
and those nodes go on answering through the old alias.
With the argument `control` the clock does not jump. Needs gcc.
"""

import sys
import threading
import time

from lib import Cluster, brief, say
from lib.jumps import prepare, set_ahead
from lib.links import Links, assembler
from lib.verdict import end, must

links = Links(5)
prepare(("BOOTTIME",))
with Cluster(5, "512m", "-Dcutline.cores=2") as c:
    for index in ("a", "b"):
        c.create(index, 1, {"home": "keyword"}, replicas=4)
        c.call(0, "PUT", f"/{index}/_doc/1", {"home": index})
    must("alias:", c.call(0, "PUT", "/a/_alias/present"))
    ahead = [0] * 5
    for old, new in [("a", "b"), ("b", "a")] * 2:
        c.green()
        time.sleep(3)
        leader = assembler(c)
        others = [n for n in range(5) if n != leader]
        must("before:", c.sql(others[3], "SELECT home FROM present"))
        links.split(others[2:], [leader, *others[:2]])
        ahead[leader] += 12
        if "control" not in sys.argv:
            threading.Timer(0.5, set_ahead, (leader, ahead[leader])).start()
        actions = [{"remove": {"index": old, "alias": "present"}}, {"add": {"index": new, "alias": "present"}}]
        must(f"moved to {new}:", c.call(others[0], "POST", "/_aliases", {"actions": actions}))
        answer = c.sql(others[3], "SELECT home FROM present")
        say("afterwards:", brief(answer))
        if answer[0] == 200 and answer[1]["rows"] == [[old]]:
            end("BUG: a query read the old index after the alias's move had been acknowledged", 1)
        links.heal()
end("ok", 0)
