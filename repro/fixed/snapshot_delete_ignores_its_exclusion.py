"""W20, B6: a request is honoured whole, or refused. `DELETE /_snapshot/r/*,-monthly-*` answers 200 and deletes the monthly snapshots too.

Among indices, the same API lets a minus take names away. Among snapshots, `-monthly-*` is a pattern that matches nothing.
With `control` the exclusion has no star. The request is then refused, and nothing is deleted.
"""

import sys
import tempfile

from lib import SCRATCH, Cluster, brief, say
from lib.verdict import end, must

SPARED = "monthly-1" if "control" in sys.argv else "monthly-*"

with tempfile.TemporaryDirectory(dir=SCRATCH) as root, Cluster(1, "512m", f"-Dcutline.snapshot_root={root}") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 100, lambda i: {"n": i})
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    for name in ("monthly-1", "daily-1"):
        must(name, c.call(0, "PUT", f"/_snapshot/r/{name}?wait_for_completion", {"indices": "*,-scratch-*"}))
    say("the deletion", brief(c.call(0, "DELETE", f"/_snapshot/r/*,-{SPARED}")))
    left = [each["snapshot"] for each in c.call(0, "GET", "/_snapshot/r/*")[1]["snapshots"]]
    say("left:", left)

if "monthly-1" not in left:
    end("BUG: a deletion took the snapshot that it had left out", 1)
end("ok", 0)
