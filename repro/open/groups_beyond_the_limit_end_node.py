"""A rebuild may give a node more groups than its limit, and that must not end it. Moves would take long, so the node
gets its groups with a larger heap, and restarts with one whose limit is 512. Then it is written to and read."""

import os
import sys
import time

from lib import brief, say, spawn
from lib.by_hand import Nodes
from lib.verdict import end, must

GROUPS, INDICES, SECONDS = int(sys.argv[1]) if len(sys.argv) > 1 else 768, 12, 50
HUNGRY = "SELECT count(*) FROM (SELECT DISTINCT n::text || repeat('x', 200) FROM generate_series(1, 2000000) n) d"

with Nodes(seeds=(0,), heap="1g") as c:
    c.env["CUTLINE_JAVA_OPTS"] = "-Dcutline.cores=8"
    c.launch("n0")
    c.found()
    for i in range(INDICES):
        each = GROUPS // INDICES
        settings = {"number_of_shards": each, "number_of_groups": each, "number_of_replicas": 0}
        fields = {"properties": {"k": {"type": "keyword"}}}
        must(f"t{i}", c.call(0, "PUT", f"/t{i}", {"settings": settings, "mappings": fields}))
    c.stop(0, "TERM")
    c.env["CUTLINE_HEAP"] = "256m"
    c.launch("n0", slot=0)
    while c.alive(0) and c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=5s")[0] != 200:
        time.sleep(1)
    say("it has restarted")
    deadline = time.time() + SECONDS
    saved: list[int] = []

    def use(first: int) -> None:
        for turn in range(first, sys.maxsize, 2):
            index = f"t{turn % INDICES}"
            status, reply = c.bulk(0, index, [(f"{turn}.{n}", {"k": os.urandom(1000).hex()}) for n in range(3000)])
            saved.append(status == 200 and not reply["errors"])
            if c.sql(0, f"SELECT count(DISTINCT k) FROM {index}")[0] == 0:
                return

    def fill_the_pool() -> None:
        while c.alive(0):
            say(brief(c.sql(0, HUNGRY), 120))

    for client in range(2):
        spawn(use, client)
        spawn(fill_the_pool)
    while c.alive(0) and time.time() < deadline:
        time.sleep(1)
    say(f"{sum(saved)} of {len(saved)} bulks were saved")
    if not c.alive(0):
        end(f"BUG: a node of 256 MB ended with {GROUPS} groups", 1)
end("ok", 0)
