"""U1, U2: a node shares no cluster below wire level 8, says what to do, and leaves its folder to the earlier build.

A cluster of the commit that is named, by default fd08bf64, is upgraded node by node, first to this build, which must
wait. Then it goes to 09c368c4, where this build must wait too, until `finish-upgrade` has run there.
"""

import sys
import time
from pathlib import Path

import lib
from lib import PRODUCT, Cluster, say
from lib.history import built
from lib.verdict import end, must

FIRST, RELEASED = built(sys.argv[1] if sys.argv[1:] else "fd08bf64"), built()


def restart(n: int, build: str) -> None:
    c.stop(n, "TERM")
    lib.PRODUCT = build
    c.start(n)


def stored(n: int) -> dict[Path, bytes]:
    data = Path(c.nodes[n]["data"])
    files = [data / "node", data / "state", *(data / "groups").rglob("*")]
    return {path: path.read_bytes() for path in files if path.is_file()}


def must_wait(n: int) -> None:
    level = c.call(0, "GET", "/_cluster/health")[1].get("wire_level")
    c.stop(n, "TERM")
    before, lib.PRODUCT = stored(n), PRODUCT
    c.start(n)
    # Longer than it waits for a seed that is silent.
    time.sleep(15)
    health = c.call(n, "GET", "/_cluster/health")[1]
    say(health["status"], health["problems"])
    if "09c368c4" not in str(health["problems"]) or "finish-upgrade" not in str(health["problems"]):
        end(f"BUG: beside an earlier build the node is {health['status']}, and does not say what to do", 1)
    if stored(n) != before or c.call(0, "GET", "/_cluster/health")[1].get("wire_level") != level:
        end("BUG: a node that waits has changed its folder, or the level of its cluster", 1)
    must("a write beside it", c.bulk(0, "t", [("beside", {"n": 0})]))


lib.PRODUCT = FIRST
with Cluster(3, "400m") as c:
    c.create("t", 3, {"n": "long"})
    c.load("t", 100, lambda i: {"n": i})
    must_wait(2)
    for node, build in [(2, FIRST), (0, RELEASED), (1, RELEASED), (2, RELEASED)]:
        restart(node, build)
        c.green()
    must_wait(2)
    restart(2, RELEASED)
    c.green()
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    restart(2, PRODUCT)
    c.green(2)
    rows = c.sql(2, "SELECT count(*), sum(n)::bigint FROM t", freshness="latest")[1]["rows"]

end(*(("ok", 0) if rows == [[101, 4950]] else (f"BUG: the upgraded node reads {rows}", 1)))
