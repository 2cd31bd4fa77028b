"""Q5, Q13: a transaction from before `accept-data-loss` keeps its node from leasing any later cut of that index.

The old transaction has read only another index. One that begins after the command, in a green cluster, fails within a minute.
With `control`, the old transaction commits before the new one begins.
"""

import subprocess
import sys
import time

from lib import PRODUCT, Cluster, Pg, say
from lib.verdict import end

QUERY = "SELECT count(*), sum(v) FROM t"

with Cluster(1, "512m") as c:
    for index in ("t", "other"):
        c.create(index, 1, {"v": "long"}, replicas=0)
        c.load(index, 100, lambda i: {"v": 0})
    old = Pg(c, 0)
    old.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    say("the old transaction reads another index:", old.query("SELECT count(*) FROM other"))
    command = [f"{PRODUCT}/bin/cutline", "admin", "accept-data-loss", "t", "--http", c.nodes[0]["http"]]
    subprocess.run(command, check=True)
    c.green()
    time.sleep(3)
    if "control" in sys.argv:
        old.query("COMMIT")

    new = Pg(c, 0)
    new.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    first = new.query(QUERY)
    say("the new transaction:", first)
    if first != [["100", "0"]]:
        end("could not stage: the index is not served", 2)
    for v in range(1, 66):
        c.bulk(0, "t", [(v, {"v": v})])
        time.sleep(1)
    second = new.query(QUERY)
    say("65 s later:", second)

if second != first:
    end(f"BUG: the transaction lost its cut within 65 s: {second}", 1)
end("ok", 0)
