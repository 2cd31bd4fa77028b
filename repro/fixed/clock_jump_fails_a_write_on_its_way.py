"""B6, W1: a node whose clock jumps forward fails a write that is still on its way, and that then replaces a later, acknowledged one.

The node's packets take 1.2 s, and its monotonic clock jumps 30 s just after it has sent the write. No proxy is involved.
With the argument `control` the clock does not jump. Needs root, as promise_lab.py does.
"""

import os
import sys
import threading
import time

from lib import brief, say
from lib.jumps import prepare, set_ahead
from lib.promise_lab import Lab, enter
from lib.verdict import end, must

enter()
prepare()
lab = Lab(3, "512m", "-Dcutline.cores=2")
lab.extra = {n: {"LD_PRELOAD": os.environ["LD_PRELOAD"]} for n in lab.nodes}
lab.found()
must("create:", lab.create("t", 1, {"v": "keyword"}))
lab.green()
time.sleep(4)
leader = next(int(row["node"][1:]) for row in lab.table("shards") if row["prirep"] == "p")
sender = lab.others(leader, lab.aim("assembler", None))[0]
lab.call(sender, "PUT", "/t/_doc/1", {"v": "first"})
lab.delay(sender, 1200)
if "control" not in sys.argv:
    threading.Timer(0.2, set_ahead, (sender, 30)).start()
say("through the slow node:", brief(lab.call(sender, "PUT", "/t/_doc/1", {"v": "earlier"})))
must("through the leader:", lab.call(leader, "PUT", "/t/_doc/1", {"v": "later"}))
time.sleep(3)
last = lab.call(leader, "GET", "/t/_doc/1")
must("GET:", last)
if last[1]["_source"]["v"] != "later":
    end("BUG: a write that had failed replaced one that was sent and acknowledged afterwards", 1)
end("ok", 0)
