"""W8, W15: jumps of a leader's CLOCK_BOOTTIME end tombstones early, and a deleted document returns in an older version.

A shard takes up to 20 s of each jump. With the argument `control` the clock does not jump. Needs gcc.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.jumps import prepare, set_ahead
from lib.verdict import end, must

prepare(("BOOTTIME",))
with Cluster(1, "512m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1") as c:
    c.create("t", 1, {"v": "long"})
    c.call(0, "PUT", "/t/_doc/1?version=5&version_type=external", {"v": 5})
    must("delete:", c.call(0, "DELETE", "/t/_doc/1?version=9&version_type=external"))
    for step in range(1, 81):
        if "control" not in sys.argv:
            set_ahead(0, 25 * step)
        time.sleep(0.3)
        c.call(0, "PUT", "/t/_doc/other", {"v": step})
    late = c.call(0, "PUT", "/t/_doc/1?version=5&version_type=external", {"v": 5})
    say("the older version:", brief(late))
if late[0] == 201:
    end("BUG: a deleted document returned in an older version within a few minutes", 1)
end("ok", 0)
