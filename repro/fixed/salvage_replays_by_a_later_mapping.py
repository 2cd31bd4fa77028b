"""accept-data-loss keeps a damaged replica's sound shards, and its log up to the flaw (O24). A field that is mapped later is NULL where a value does not fit (M2).
An only replica gets one bad byte in its small file `checkpoint`. Every segment and the whole log are sound. Salvage then replays the log by today's mapping, and
not by that of each entry. So it refuses acknowledged documents that were written before the mapping was tightened: by a new field in `typed`, and by
`"dynamic": "strict"` in `strict`. A restored index stands in for one whose log has been trimmed. With `control` the mappings stay as they are."""

import glob
import os
import sys

from lib import SCRATCH, Cluster
from lib.verdict import end, must

CHANGES = {"typed": {"properties": {"code": {"type": "long"}}}, "strict": {"dynamic": "strict"}}
LATER = range(950, 1050)


def checkpoints() -> set[str]:
    return {f"{folder}/checkpoint" for folder in glob.glob(c.nodes[0]["data"] + "/groups/*/shards")}


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
wrong = []
with Cluster(1, "500m", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    c.create("source", 1, {"k": "long"}, replicas=0)
    c.load("source", 1000, lambda _: {"k": 0})
    others = checkpoints()
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion"))
    for index in CHANGES:
        renamed = {"rename_pattern": ".+", "rename_replacement": index}
        must("a restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", renamed))
    for index, change in CHANGES.items():
        status, reply = c.bulk(0, index, [(i, {"k": 1, "code": "n/a"}) for i in LATER])
        if status != 200 or reply["errors"]:
            end("could not stage: a write", 2)
        if "control" not in sys.argv:
            must("the mapping", c.call(0, "PUT", f"/{index}/_mapping", change))
    c.stop(0)
    for path in checkpoints() - others:
        with open(path, "r+b") as file:
            data = file.read()
            file.seek(len(data) // 2)
            file.write(bytes([data[len(data) // 2] ^ 32]))
    c.start(0)
    for index in CHANGES:
        must("accept-data-loss", c.call(0, "POST", f"/{index}/_accept_data_loss", timeout=150))
    c.green()
    for index in CHANGES:
        must(index, answer := c.sql(0, f'SELECT count(*), sum(k) FROM "{index}"', freshness="latest"))
        if lost := len(LATER) - int(answer[1]["rows"][0][1]):
            wrong.append(f"in {index}, {lost} of {len(LATER)} acknowledged writes in a sound log are gone")
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
