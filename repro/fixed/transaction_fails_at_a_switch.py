"""A REPEATABLE READ transaction that begins near a reshape's switch gets 40001 at its first read of that index (R5, R6, Q9).

Each transaction reads another index first. The node is healthy. With `control` the reshape is not switched.
"""

import collections
import sys
import time

from lib import Cluster, Pg, say, spawn
from lib.verdict import end, must

TURNS = 16
outcomes: collections.Counter[str] = collections.Counter()
running = True


def read(c: Cluster, n: int) -> None:
    session = Pg(c, n)
    while running:
        session.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.query("SELECT count(*) FROM other")
        rows = session.query("SELECT count(*) FROM t")
        outcomes[str(rows).rstrip("0123456789")] += 1
        session.query("ROLLBACK")
        time.sleep(0.05)


with Cluster(1, "512m") as c:
    for index in ("t", "other"):
        c.create(index, 2, {"k": "long"}, replicas=0)
        c.load(index, 100, lambda i: {"k": i})
    shape = {"settings": {"number_of_shards": 4}, "switch": "manual"}
    must("reshape", c.call(0, "POST", "/t/_reshape?wait_for_completion", shape))
    readers = [spawn(read, c, 0) for _ in range(2)]
    for turn in range(TURNS):
        if "control" not in sys.argv:
            must("turn", c.call(0, "POST", f"/t/_reshape/{['_switch', '_revert'][turn % 2]}?wait_for_completion"))
        time.sleep(1)
    running = False
    for reader in readers:
        reader.join()
say(dict(outcomes))
failed = outcomes.total() - outcomes["[['100']]"]
if failed:
    end(f"BUG: {failed} of {outcomes.total()} transactions failed beside {TURNS} switches", 1)
end("ok", 0)
