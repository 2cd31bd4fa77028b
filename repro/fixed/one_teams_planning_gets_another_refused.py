"""One team's flood of statements that take long to plan gets another team's light queries refused.

Promised (docs/operating/resources.md, "Teams"; promise H3): a team within its share goes first, and is not refused for another's load.
The team `panels` sends 60 small statements a second that are new to the node, and 20 that it has planned before. The team `reports` has
100 connections, each of which sends wide statements one after another. `control` leaves `reports` out.
It needs four cores to itself.
"""

import collections
import itertools
import sys
import time
from collections.abc import Callable

from lib import Cluster, Pg, say, spawn
from lib.verdict import end

SECONDS = 20
KNOWN = "SELECT count(*) FROM t"
names = itertools.count()
outcomes: dict[str, list[tuple[str, float]]] = {"known": [], "new": [], "flood": []}


def session(team: str) -> Pg:
    link = Pg(c, 0)
    link.query(f"SET application_name = '{team}'")
    return link


def extended(link: Pg, query: str) -> object:
    link.send(b"P", b"\0" + query.encode() + b"\0\0\0")
    link.send(b"B", b"\0" * 8)
    link.send(b"E", b"\0" * 5)
    link.send(b"S")
    return link.read()


def small() -> str:
    return f"SELECT count(*) AS a{next(names)} FROM t"


def wide() -> str:
    return f"SELECT n AS a{next(names)} FROM t ORDER BY " + ", ".join(f"n + {i}" for i in range(150))


def loop(kind: str, link: Pg, query: Callable[[], str], every: float, phase: float) -> None:
    time.sleep(every * phase)
    while (began := time.time()) < until:
        reply = extended(link, query())
        outcomes[kind].append((reply[:11] if isinstance(reply, str) else "ok", time.time() - began))
        time.sleep(max(0, began + every - time.time()))


# With 4 processors the node has 2 threads for short planning.
with Cluster(1, "1g", "-XX:ActiveProcessorCount=4 -Dcutline.cores=4") as c:
    c.create("t", 1, {"n": "long"}, replicas=0)
    c.load("t", 100, lambda number: {"n": number})
    first = session("panels")
    for statement in [small] * 600 + [wide] * 30 + [lambda: KNOWN] * 30:
        extended(first, statement())
    clients = [("new", session("panels"), small, 3.0, at / 180) for at in range(180)]
    clients += [("known", session("panels"), lambda: KNOWN, 3.0, at / 60) for at in range(60)]
    if "control" not in sys.argv:
        clients += [("flood", session("reports"), wide, 0.5, at / 100) for at in range(100)]
    for _ in range(2):  # A node's first backlog is excused.
        for each in outcomes.values():
            each.clear()
        until = time.time() + SECONDS
        for thread in [spawn(loop, *client) for client in clients]:
            thread.join()
        for kind, each in outcomes.items():
            times = sorted(took for _, took in each) or [0.0]
            counts = dict(collections.Counter(result for result, _ in each))
            say(f"{kind}: {counts}, median {times[len(times) // 2]:.3f} s, slowest {times[-1]:.1f} s")

known, new = (sum(result != "ok" for result, _ in outcomes[kind]) for kind in ("known", "new"))
if known or new:
    end(f"BUG: `panels` was refused {known} queries that were planned before, and {new} new ones", 1)
end("ok", 0)
