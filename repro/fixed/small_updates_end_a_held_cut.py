"""REPEATABLE READ holds its cut for 10 minutes (Q5). A few megabytes of small updates end it, in an index that also has large documents.

The node prices each superseded row at the average of its segments, and concludes that the cut would fill the disk.
With `control` the large documents are in another index.
"""

import base64
import os
import shutil
import sys
import time

from lib import SCRATCH, Cluster, Pg, say
from lib.verdict import end, must

QUERY = "SELECT count(*), sum(v) FROM files"
LARGE_BYTES = 1_000_000
BATCH = 2_000

with Cluster(1, "1g", "-Dcutline.cores=2") as c:
    for index in ("files", "other"):
        c.create(index, 1, {"v": "long"}, replicas=0)
    large = "other" if "control" in sys.argv else "files"
    c.load(large, 60, lambda _: {"v": 0, "body": base64.b64encode(os.urandom(LARGE_BYTES)).decode()}, batch=2)
    must("counters", c.bulk(0, "files", [(f"counter-{n}", {"v": 1}) for n in range(10)]))
    must("refresh", c.call(0, "POST", "/_refresh"))
    pg = Pg(c, 0)
    pg.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    held = pg.query(QUERY)
    must("one update", c.call(0, "PUT", "/files/_doc/counter-0", {"v": 2}))
    time.sleep(75)  # Every replica keeps about a minute of history.
    free = shutil.disk_usage(SCRATCH).free
    bulks = 2 * free // LARGE_BYTES // BATCH + 1
    for _ in range(bulks):
        c.bulk(0, "files", [(f"counter-{n % 10}", {"v": 2}) for n in range(BATCH)])
        time.sleep(0.1)
    say(f"{bulks * BATCH} updates of 8 bytes each, beside {free >> 30} GB of free disk")
    time.sleep(10)
    answer = pg.query(QUERY)
    say(held, answer)
if answer != held:
    end(f"BUG: the transaction read {held}, and then {answer}", 1)
end("ok", 0)
