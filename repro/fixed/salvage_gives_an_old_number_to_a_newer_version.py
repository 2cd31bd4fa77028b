"""`if_seq_no` is honoured, no condition on a lost version is met (W4), and no number is used twice (W6).
An only replica gets one bad byte in its log, in the write of one document. Later in that log another document is written twice.
After accept-data-loss its second version has the `_seq_no` and `_primary_term` of its first. So a client that read only the first overwrites the second.
With `control` the bad byte is in a write that comes after both."""

import glob
import sys
from pathlib import Path

from lib import Cluster, brief, say
from lib.verdict import end, must

SPOILED = b"<later>" if "control" in sys.argv else b"<earlier>"

with Cluster(1, "500m") as c:
    c.create("t", 1, {"balance": "long"}, replicas=0)
    c.call(0, "PUT", "/t/_doc/earlier", {"text": "<earlier>"})
    say("the first version", brief(first := c.call(0, "PUT", "/t/_doc/account", {"balance": 100})))
    condition = f"if_seq_no={first[1]['_seq_no']}&if_primary_term={first[1]['_primary_term']}"
    must("the second version", c.call(0, "PUT", f"/t/_doc/account?{condition}", {"balance": 600}))
    c.call(0, "PUT", "/t/_doc/later", {"text": "<later>"})
    c.call(0, "PUT", "/t/_doc/last?refresh=wait_for", {})
    c.stop(0)
    logs = [Path(path) for path in glob.glob(c.nodes[0]["data"] + "/groups/**/log_*", recursive=True)]
    (log,) = (path for path in logs if SPOILED in path.read_bytes())
    with log.open("r+b") as file:
        file.seek(file.read().index(SPOILED))
        file.write(b"!")
    c.start(0)
    must("accept-data-loss", c.call(0, "POST", "/t/_accept_data_loss", timeout=150))
    c.green()
    say("the salvaged document", brief(c.call(0, "GET", "/t/_doc/account")))
    again = c.call(0, "PUT", f"/t/_doc/account?{condition}", {"balance": 101})
    say("a second write on the first version", brief(again))
if again[0] == 200:
    end(f"BUG: two writes with {condition} were acknowledged, and the second undid the first", 1)
end(*(("ok", 0) if again[0] == 409 else ("could not stage: the last write", 2)))
