"""`if_seq_no` is honoured (W4), and no number is used twice (W6). As salvage_gives_an_old_number_to_a_newer_version.py, but the log is sound.
The bad byte is in a segment, so the update of one of its documents takes no number in the replay, and later rows move down by one.
A restored index stands in for one whose log has been trimmed. With `control` that update is not sent."""

import glob
import os
import sys

from lib import SCRATCH, Cluster, brief, say
from lib.verdict import end, must

os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
with Cluster(1, "500m", f"-Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    segments = c.nodes[0]["data"] + "/groups/*/shards/*/_*.cfs"
    must(
        "the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": f"r{os.getpid()}"}})
    )
    c.create("source", 1, {"balance": "long"}, replicas=0)
    c.load("source", 20, lambda i: {"balance": i})
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion"))
    others = set(glob.glob(segments))
    renamed = {"rename_pattern": ".+", "rename_replacement": "t"}
    must("the restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", renamed))
    (segment,) = set(glob.glob(segments)) - others
    if "control" not in sys.argv:
        must("an update", c.call(0, "POST", "/t/_update/0", {"doc": {"balance": 1}}))
    say("the first version", brief(first := c.call(0, "PUT", "/t/_doc/account", {"balance": 100})))
    condition = f"if_seq_no={first[1]['_seq_no']}&if_primary_term={first[1]['_primary_term']}"
    must("the second version", c.call(0, "PUT", f"/t/_doc/account?{condition}", {"balance": 600}))
    c.stop(0)
    with open(segment, "r+b") as file:
        data = file.read()
        file.seek(len(data) // 2)
        file.write(bytes([data[len(data) // 2] ^ 32]))
    c.start(0)
    must("accept-data-loss", c.call(0, "POST", "/t/_accept_data_loss", timeout=150))
    c.green()
    say("the salvaged document", brief(c.call(0, "GET", "/t/_doc/account")))
    again = c.call(0, "PUT", f"/t/_doc/account?{condition}", {"balance": 101})
    say("a second write on the first version", brief(again))
if again[0] == 200:
    end(f"BUG: two writes with {condition} were acknowledged, and the second undid the first", 1)
end(*(("ok", 0) if again[0] == 409 else ("could not stage: the last write", 2)))
