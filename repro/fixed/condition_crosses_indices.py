"""condition_crosses_indices.py alias|loss|restore|cluster|adopt [control]: a condition on one index's version is met by another's row.

A client reads a balance of 100 under a name. Then another index, whose only write is a balance of 150, gets that
name. The client's conditional write must get 409 (W4). The other index comes by an `alias`, by one after both have
had a `loss` accepted, by a `restore` of its snapshot, by that of another `cluster`, or by `adopt --accept-data-loss`.
With `control` its balance is written twice, so that the numbers differ.
"""

import os
import shutil
import sys
import time

from lib import PORT, SCRATCH, Cluster, brief, say
from lib.adopt import adopt, sources
from lib.verdict import end, must

ROOT = f"{SCRATCH}/copies-{PORT}"
OPTIONS = f"-Dcutline.snapshot_root={ROOT}"
WAY = sys.argv[1]


def make(c: Cluster, index: str, balance: int) -> str:
    """Gives the condition that is to hold only for this version."""
    c.create(index, 1, {"balance": "long"}, replicas=0)
    if WAY == "loss":
        must("loss", c.call(0, "POST", f"/{index}/_accept_data_loss"))
    for _ in range(2 if balance == 150 and "control" in sys.argv else 1):
        status, reply = c.call(0, "PUT", f"/{index}/_doc/1", {"balance": balance})
        if status not in (200, 201):
            end("could not stage: a write failed", 2)
    say(balance, "has", reply["_seq_no"], "in term", reply["_primary_term"])
    return f"if_seq_no={reply['_seq_no']}&if_primary_term={reply['_primary_term']}"


def register(c: Cluster) -> None:
    must("repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))


def save_other(c: Cluster) -> None:
    make(c, "other", 150)
    register(c)
    must("snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {"indices": "other"}))


def by_alias(c: Cluster) -> str:
    stale = make(c, "first", 100)
    must("alias", c.call(0, "PUT", "/first/_alias/t"))
    make(c, "other", 150)
    moves = [{"remove": {"index": "first", "alias": "t"}}, {"add": {"index": "other", "alias": "t"}}]
    must("move", c.call(0, "POST", "/_aliases", {"actions": moves}))
    return stale


def by_restore(c: Cluster) -> str:
    stale = make(c, "t", 100)
    if WAY == "restore":
        save_other(c)
    register(c)
    must("delete", c.call(0, "DELETE", "/t"))
    renamed = {"rename_pattern": "other", "rename_replacement": "t"}
    must("restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", renamed))
    return stale


def by_adoption(c: Cluster) -> str:
    stale = make(c, "t", 100)
    make(c, "other", 150)
    must("delete", c.call(0, "DELETE", "/t"))
    must("delete", c.call(0, "DELETE", "/other"))
    time.sleep(2)
    if adopt(c, 0, *sources(c, 0, "other"), "--as", "t", "--accept-data-loss").returncode:
        end("could not stage: adopt failed", 2)
    return stale


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
if WAY == "cluster":
    with Cluster(1, "700m", OPTIONS) as elsewhere:
        save_other(elsewhere)
with Cluster(1, "700m", OPTIONS) as cluster:
    condition = {"alias": by_alias, "loss": by_alias, "adopt": by_adoption}.get(WAY, by_restore)(cluster)
    answer = cluster.call(0, "PUT", f"/t/_doc/1?{condition}", {"balance": 101})
    say("the stale write gets", brief(answer))
shutil.rmtree(ROOT, ignore_errors=True)

if answer[0] == 200:
    end("BUG: a write on the condition that the balance is still 100 has replaced the acknowledged 150", 1)
elif answer[0] != 409:
    end("could not stage: the stale write failed", 2)
end("ok", 0)
