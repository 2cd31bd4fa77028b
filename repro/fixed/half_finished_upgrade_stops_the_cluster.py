"""O2, U1, U2: one restart from green causes no outage, and the wire level does not rise beside an older node.

n2 dies inside `finish-upgrade`, after the others have stamped their folders. It goes back to the earlier build, and health is green at level 7. The
next restart of n0 puts level 8 in force, which shuts n2 out just as n0 needs it. No group has a leader until n2 is upgraded, and health does not say so.

That was fd08bf64, and the script takes the last release. With `control` nobody runs `finish-upgrade`.
"""

import sys
import time
from pathlib import Path

import lib
from lib import PRODUCT, Cluster, brief, say, spawn
from lib.history import built
from lib.links import Links
from lib.verdict import end

EARLIER = built()


def restart(n: int, signal: str, build: str) -> None:
    c.stop(n, signal)
    lib.PRODUCT = build
    c.start(n)


def begin_to_finish() -> None:
    """Returns once n0 has stamped its folder, while the call to n2 is on its way."""
    identity = Path(c.nodes[0]["data"], "node")
    before = identity.read_bytes()
    links.delay[0, 2] = 0.4
    command = spawn(lambda: say("finish-upgrade:", brief(c.call(0, "POST", "/_cluster/_finish_upgrade"))))
    while identity.read_bytes() == before and command.is_alive():
        time.sleep(0.005)


links = Links(3)
lib.PRODUCT = EARLIER
with Cluster(3, "350m") as c:
    c.create("t", 3, {"n": "long"})
    for node in range(3):
        restart(node, "TERM", PRODUCT)
        c.green()
    if "control" not in sys.argv:
        begin_to_finish()
    restart(2, "KILL", EARLIER)
    links.heal()
    c.green()
    say("green at level", c.call(1, "GET", "/_cluster/health")[1]["wire_level"])
    restart(0, "TERM", PRODUCT)
    health = c.call(1, "GET", "/_cluster/health?wait_for_status=green&timeout=30s")[1]
    say(health["status"], "at level", health["wire_level"], health["problems"])
    write = c.call(1, "PUT", "/t/_doc/1", {"n": 1})
    say("a write:", brief(write))

if write[0] != 201:
    end(f"BUG: one clean restart left the cluster {health['status']} at level {health['wire_level']}", 1)
end("ok", 0)
