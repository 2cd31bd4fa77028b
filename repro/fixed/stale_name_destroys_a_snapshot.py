"""O31: a sweep that is told once that a file is missing harms no snapshot (N2).

`b` has borrowed files from `a`, which is deleted. One of `b`'s blobs is then hidden during a cleanup, as by a mount that caches missing names.
It is its end, or with `head` its name.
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
    # An earlier build knows no purge, and needs none.
    if c.call(0, "DELETE", "/_snapshot/r/a?purge")[0] == 400:
        must("the deletion", c.call(0, "DELETE", "/_snapshot/r/a"))
    (hidden,) = Path(root, "r").glob("snapshots/b.*" if "head" in sys.argv else "data/*/ended")
    away = hidden.rename(Path(root, "hidden"))
    say("the cleanup", brief(c.call(0, "POST", "/_snapshot/r/_cleanup")))
    hidden.parent.mkdir(exist_ok=True)
    away.rename(hidden)
    renamed = {"rename_pattern": "t", "rename_replacement": "copy"}
    say("the restore", brief(c.call(0, "POST", f"/_snapshot/r/b/_restore{WAIT}", renamed)))
    count = c.call(0, "GET", "/copy/_count")[1].get("count")

end(*(("ok", 0) if count == 1000 else ("BUG: the cleanup destroyed a snapshot", 1)))
