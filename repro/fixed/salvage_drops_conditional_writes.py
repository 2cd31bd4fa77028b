"""accept-data-loss keeps a damaged shard's sound segments, and its log up to the flaw (O24, O34). A 4xx means not applied (W2).
An only replica gets one bad byte in a segment of 20 documents. Its log is sound. In it, 100 other documents were made, and then changed or deleted with
`if_seq_no`. Salvage drops those acknowledged changes, because it has let in earlier writes that were refused, and has miscounted the numbers that they take.
By default those are old external versions of the damaged segment's documents, which a feed sent again. With `wide` they are updates of sound documents that
their entry had no room for. The node sends those again, so they take effect twice. A restored index stands in for one whose log has been trimmed. With `control` the refused writes are not sent."""

import glob
import json
import os
import sys
from typing import Any

from lib import SCRATCH, Cluster, say
from lib.verdict import end, must

OLD, FED, NEW, WIDE = range(3000), range(3000, 3020), range(4000, 4100), range(5000, 5300)


def bulk(index: str, actions: list[list[dict[str, Any]]], *statuses: int) -> list[dict[str, Any]]:
    body = "".join(json.dumps(line) + "\n" for action in actions for line in action)
    status, reply = c.call(0, "POST", f"/{index}/_bulk", body)
    items = [result for item in reply["items"] for result in item.values()] if status == 200 else []
    if {item["status"] for item in items} != set(statuses):
        end(f"could not stage: a bulk got {str(reply)[:300]}", 2)
    return items


def feed(version: int, status: int) -> None:
    bulk("t", [[{"index": {"_id": i, "version": version, "version_type": "external"}}, {"k": 0}] for i in FED], status)


def if_still(item: dict[str, Any]) -> dict[str, Any]:
    return {"_id": item["_id"], "if_seq_no": item["_seq_no"], "if_primary_term": item["_primary_term"]}


def folders() -> set[str]:
    return set(glob.glob(c.nodes[0]["data"] + "/groups/*/shards"))


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
with Cluster(1, "1g", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    c.create("source", 1, {"k": "long"}, replicas=0)
    bulk("source", [[{"index": {"_id": i}}, {"k": 0}] for i in OLD], 201)
    if "wide" in sys.argv:
        bulk("source", [[{"index": {"_id": i}}, {"k": 0, "text": "x" * 60_000}] for i in WIDE], 201)
    others = folders()
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/first?wait_for_completion"))
    renamed = {"rename_pattern": ".+", "rename_replacement": "t"}
    must("the restore", c.call(0, "POST", "/_snapshot/r/first/_restore?wait_for_completion", renamed))
    (folder,) = folders() - others
    restored = set(glob.glob(f"{folder}/*/_*.cfs"))
    feed(10, 201)
    must("a flush", c.call(0, "PUT", "/_snapshot/r/flush?wait_for_completion"))
    (small,) = set(glob.glob(f"{folder}/*/_*.cfs")) - restored
    refused: list[dict[str, Any]] = []
    if "control" not in sys.argv and "wide" in sys.argv:
        actions: list[Any] = [[{"update": {"_id": i}}, {"doc": {"k": 429}, "detect_noop": False}] for i in WIDE]
        *updates, last = bulk("t", [*actions, [{"index": {"_id": "last"}}, {"k": 0}]], 200, 201)
        refused = [item for item in updates if item["_seq_no"] > last["_seq_no"]]
        if not refused:
            end("could not stage: no update was refused in the log and sent again", 2)
    elif "control" not in sys.argv:
        feed(8, 409)
        feed(9, 409)
    made = bulk("t", [[{"index": {"_id": i}}, {"k": 1}] for i in NEW], 201)
    changed = bulk("t", [[{"index": if_still(item)}, {"k": 2}] for item in made[:50]], 200)
    deleted = bulk("t", [[{"delete": if_still(item)}] for item in made[50:]], 200)
    c.stop(0)
    with open(small, "r+b") as file:
        data = file.read()
        file.seek(len(data) // 2)
        file.write(bytes([data[len(data) // 2] ^ 32]))
    c.start(0)
    must("accept-data-loss", c.call(0, "POST", "/t/_accept_data_loss", timeout=150))
    c.green()
    must("a query", answer := c.sql(0, "SELECT _id, k FROM t", freshness="latest"))
    versions = [c.call(0, "GET", f"/t/_doc/{item['_id']}")[1].get("_version") for item in refused]
left = dict(answer[1]["rows"])
losses = {
    "documents of a sound segment are gone": sum(str(i) not in left for i in OLD),
    "acknowledged changes in the sound log are undone": sum(left.get(item["_id"]) != 2 for item in changed),
    "deleted documents are back": sum(item["_id"] in left for item in deleted),
    f"of {len(refused)} updates that were sent again are not applied just once": sum(
        version != item["_version"] for item, version in zip(refused, versions, strict=True)
    ),
}
say(losses)
wrong = [f"{count} {what}" for what, count in losses.items() if count]
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
