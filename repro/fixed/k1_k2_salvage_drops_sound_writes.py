"""Confirmed data is never lost, and accept-data-loss keeps what is sound of a damaged only replica: its sound segments, and its log up to the flaw (O24, O34).
Two indices without replicas each get one bad byte. In `list` it is in segments_N: every segment and the log are sound, and the shard comes back empty.
In `segment` it is in a small segment: the log is sound, and yet its writes are dropped, so updates are undone and deleted documents return.
A restored index stands in for one whose log has been trimmed. With `control` no byte is changed."""

import glob
import os
import sys

from lib import SCRATCH, Cluster, say
from lib.verdict import end, must

OLD, FLUSHED, NEW, UPDATED, DELETED = range(3000), range(3000, 3020), range(4000, 4050), range(50), range(50, 100)


def write(index: str, ids: range, k: int) -> None:
    status, reply = c.bulk(0, index, [(i, {"k": k}) for i in ids])
    if status != 200 or reply["errors"]:
        end(f"could not stage: a write to {index}", 2)


def folders() -> set[str]:
    return set(glob.glob(c.nodes[0]["data"] + "/groups/*/shards"))


def flip(index: str, pattern: str) -> None:
    with open(min(glob.glob(f"{folder[index]}/*/{pattern}"), key=os.path.getsize), "r+b") as file:
        data = file.read()
        file.seek(len(data) // 2)
        file.write(bytes([data[len(data) // 2] ^ 32]))


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
folder: dict[str, str] = {}
wrong = []
with Cluster(1, "500m", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    must(
        "the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": f"r{os.getpid()}"}})
    )
    c.create("source", 1, {"k": "long"}, replicas=0)
    write("source", OLD, 0)
    (folder["source"],) = folders()
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/first?wait_for_completion"))
    for index in "list", "segment":
        renamed = {"rename_pattern": ".+", "rename_replacement": index}
        must("a restore", c.call(0, "POST", "/_snapshot/r/first/_restore?wait_for_completion", renamed))
        (folder[index],) = folders() - set(folder.values())
        write(index, FLUSHED, 0)
    must("a flush", c.call(0, "PUT", "/_snapshot/r/flush?wait_for_completion"))
    for index in "list", "segment":
        write(index, NEW, 1)
        write(index, UPDATED, 1)
        must(
            "deletes", c.call(0, "POST", f"/{index}/_bulk", "".join(f'{{"delete":{{"_id":"{i}"}}}}\n' for i in DELETED))
        )
    c.stop(0)
    if "control" not in sys.argv:
        flip("list", "segments_*")
        flip("segment", "_*.cfs")
    c.start(0)
    for index in "list", "segment":
        must("accept-data-loss", c.call(0, "POST", f"/{index}/_accept_data_loss", timeout=150))
    c.green()
    for index in "list", "segment":
        must("a query", answer := c.sql(0, f'SELECT _id, k FROM "{index}"', freshness="latest"))
        left = {int(i): k for i, k in answer[1]["rows"]}
        losses = {
            "documents of a sound segment are gone": sum(i not in left for i in OLD if i not in DELETED),
            "logged writes are gone": sum(left.get(i) != 1 for i in (*NEW, *UPDATED)),
            "deleted documents are back": sum(i in left for i in DELETED),
        }
        say(index, losses)
        wrong += [f"in {index}, {count} {what}" for what, count in losses.items() if count]
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
