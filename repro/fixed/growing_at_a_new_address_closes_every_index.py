"""An only replica stays closed if it changes its address without a clean stop, and a cluster of one is exempt (O23, docs/operating/failures.md). A single node is stopped
cleanly and restarted with a newcomer in its seeds, as the manual says, and at an address that the newcomer can reach. A cluster of one notes no stop, and
the move is judged once the newcomer is listed, so every index is red until accept-data-loss. With `control` it keeps its address."""

import sys

from lib import say
from lib.by_hand import Nodes
from lib.verdict import end

with Nodes(seeds=(0,)) as c:
    c.launch("n0")
    c.found()
    c.create("t", 1, {"k": "long"}, replicas=1)
    c.load("t", 100, lambda i: {"k": i})
    c.stop(0, "TERM")
    slot = 0 if "control" in sys.argv else 2
    c.seeds = (1, slot)
    c.listening(c.launch("n1"))
    c.listening(c.launch("n0", slot=slot))
    health = c.call(1, "GET", "/_cluster/health?wait_for_status=green&timeout=75s")[1]
    say(health["status"], health["problems"])
end(
    *(
        ("ok", 0)
        if health["status"] == "green"
        else ("BUG: a single node that stopped cleanly and grew has closed its index", 1)
    )
)
