"""One byte of the last entry in an only replica's log is damaged. The index is rightly red. But the only way out, accept-data-loss,
starts it empty: it gives up all the sound writes before the flaw too, and those in a checkpoint."""

import glob
import sys
import time

from lib import Cluster, brief, say

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.load("t", 199, lambda i: {"k": i})
    c.stop(0, "TERM")
    c.start(0)
    c.green()  # a checkpoint has those
    last = c.call(0, "PUT", "/t/_doc/last", {"k": 0, "mark": "the-last-document"})
    time.sleep(1)
    c.stop(0)
    logs = [
        f
        for f in glob.glob(c.nodes[0]["data"] + "/groups/**/log_inprogress_*", recursive=True)
        if b"the-last-document" in open(f, "rb").read()
    ]
    if last[0] != 201 or len(logs) != 1:
        print("could not stage:", logs)
        sys.exit(2)
    with open(logs[0], "r+b") as f:
        f.seek(f.read().index(b"the-last-document"))
        f.write(b"T")
    c.start(0)
    say("health:", c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=10s")[1].get("status"))
    accepted = c.call(0, "POST", "/t/_accept_data_loss")
    say("accept-data-loss:", brief(accepted))
    if accepted[0] != 200:
        print("could not stage: the loss was not accepted")
        sys.exit(2)
    c.green()
    count = c.call(0, "GET", "/t/_count")[1]["count"]
if count < 199:
    print(f"BUG: {count} of 199 documents are left, all of which lay before the flaw")
    sys.exit(1)
print("ok")
