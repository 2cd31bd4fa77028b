"""A deleted snapshot can be restored for a day, though a sweep is told once that its end is missing (O31; bug 441, after 369).

`b` has borrowed files from `a`, whose day is over. With `control` nothing is hidden.
"""

import sys
import tempfile
from pathlib import Path

from lib import SCRATCH, Cluster, brief, say
from lib.verdict import end, must

WAIT = "?wait_for_completion"

with tempfile.TemporaryDirectory(dir=SCRATCH) as root, Cluster(1, "400m", f"-Dcutline.snapshot_root={root}") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.load("t", 1000, lambda i: {"k": i})
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    for name in "ab":
        must(name, c.call(0, "PUT", f"/_snapshot/r/{name}{WAIT}", {}))
    must("the purge", c.call(0, "DELETE", "/_snapshot/r/a?purge"))
    must("the mistake", c.call(0, "DELETE", "/_snapshot/r/b"))
    (hidden,) = Path(root, "r").glob("data/*/ended")
    away = hidden.rename(hidden if "control" in sys.argv else Path(root, "hidden"))
    say("the cleanup", brief(c.call(0, "POST", "/_snapshot/r/_cleanup")))
    away.rename(hidden)
    renamed = {"rename_pattern": "t", "rename_replacement": "copy"}
    say("the restore", brief(c.call(0, "POST", f"/_snapshot/r/b/_restore{WAIT}&deleted={hidden.parent.name}", renamed)))
    count = c.call(0, "GET", "/copy/_count")[1].get("count")

end(*(("ok", 0) if count == 1000 else ("BUG: the cleanup destroyed a deleted snapshot within its day", 1)))
