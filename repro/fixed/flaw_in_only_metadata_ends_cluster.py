"""A damaged disk is within the fault model: health names the command that ends the doubt (O3), and accept-metadata-loss "goes on from the newest state on
any node in reach" (docs/operating/failures.md). A single node gets one bad byte in its replica of the metadata. Every index's files are sound, and so is the file
`state`, which holds the whole metadata. Yet health names neither the file nor a command, both overrides and `init` are refused, also with the damaged
replica taken away, and no document can ever be read again. With `control` no byte is changed."""

import glob
import os
import shutil
import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end


def recovers() -> bool:
    c.start(0)
    time.sleep(10)
    say("health:", c.call(0, "GET", "/_cluster/health")[1].get("problems"))
    for command in "/_cluster/_accept_metadata_loss", "/t/_accept_data_loss", "/_cluster/_init":
        if (count := c.call(0, "GET", "/t/_count"))[0] == 200:
            return count[1]["count"] == 1000
        say(command, brief(c.call(0, "POST", command, timeout=150)))
    return False


with Cluster(1, "400m") as c:
    c.create("t", 2, {"k": "long"}, replicas=0)
    c.load("t", 1000, lambda i: {"k": i})
    c.stop(0, "TERM")
    (replica,) = map(os.path.dirname, glob.glob(c.nodes[0]["data"] + "/groups/*/raft"))
    if "control" not in sys.argv:
        with open(max(glob.glob(f"{replica}/raft/*/current/log_inprogress_*")), "r+b") as log:
            data = log.read().rstrip(b"\0")
            log.seek(len(data) // 2)
            log.write(bytes([data[len(data) // 2] ^ 32]))
    if recovers():
        end("ok", 0)
    c.stop(0, "TERM")
    shutil.move(replica, f"{c.dir}/taken-away")
    say("the damaged replica is taken away")
    if recovers():
        end("ok", 0)
end("BUG: one bad byte in the metadata's log, and no command brings back 1000 documents whose files are sound", 1)
