"""Neither override gives up an intact replica on a node that is up (docs/operating/operations.md). Of four nodes, n0, n1 and n2 vote on the metadata. n2 goes down,
the metadata changes, and n0 and n1 are then lost. n3 is up throughout, and knows of the change. n2 returns, and both overrides are run.
They go by n2's old metadata, and drop writes that n3 holds. The argument says what changed:

  lowered    number_of_replicas was lowered to 0
  created    the index was created
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end, must

case = sys.argv[1]

with Cluster(4, "400m", flags=("--rebuild-after", "600s")) as c:  # or n3 would become a voter

    def replicas() -> Any:
        return c.call(3, "GET", "/_cat/shards?format=json")[1]

    if case != "created":
        c.create("t", 4, {"k": "long"})
    c.green()
    c.stop(2)
    time.sleep(5)
    if case == "created":
        c.create("t", 4, {"k": "long"})
    if case == "lowered":
        must("lower", c.call(0, "PUT", "/t/_settings?force=true", {"number_of_replicas": 0}))
    until = time.time() + 90
    while [r["state"] for r in replicas()] != ["STARTED"] * (4 if case == "lowered" else 12):
        if time.time() > until:
            end("could not stage: the replicas did not settle", 2)
        time.sleep(0.5)
    held = {int(r["shard"]) for r in replicas() if r["node"] == "n3"}
    ids = [id for id in range(100) if c.call(3, "PUT", f"/t/_doc/{id}", {"k": id})[1].get("_shard") in held]
    time.sleep(2)
    if not ids or sum(int(r["docs"]) for r in replicas() if r["node"] == "n3") != len(ids):
        end("could not stage: n3 lacks some writes", 2)
    say(f"n3 holds {len(ids)} acknowledged documents")
    c.stop(0)
    c.stop(1)
    c.start(2)
    time.sleep(5)
    must("accept-metadata-loss", c.call(3, "POST", "/_cluster/_accept_metadata_loss"))
    time.sleep(10)
    say("accept-data-loss", brief(c.call(3, "POST", "/t/_accept_data_loss")))
    time.sleep(10)
    found = [c.call(3, "GET", f"/t/_doc/{id}", timeout=25)[0] for id in ids]
    say("health:", brief(c.call(3, "GET", "/_cluster/health"), 120))
    if 404 in found:
        end(
            f"BUG: {found.count(404)} of {len(ids)} acknowledged documents are gone, though a node that never stopped held them",
            1,
        )
    end("ok", 0) if set(found) == {200} else end("could not stage: the index does not answer", 2)
