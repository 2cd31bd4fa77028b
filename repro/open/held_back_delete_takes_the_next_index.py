"""A proxy holds a DELETE back, and passes it on when its client has deleted, created and filled the index through another way (the rest of bug 122).

To the node that is a new request, so this script simply sends it. `adopt` must take every document back. With `uuid` the request names its index, and
must delete nothing. With `earlier` the last release sets the replicas aside, and so leaves no definition beside them,
and no mark that they were serving. Those take `--accept-data-loss` (bug 370). With `unnoticed` nobody runs `adopt`, which shows the loss itself.
"""

import sys

import lib
from lib import Cluster
from lib.adopt import adopt, rows, sources
from lib.history import built
from lib.verdict import end, must

product = lib.PRODUCT
if "earlier" in sys.argv:
    lib.PRODUCT = built()

with Cluster(1, "500m") as c:
    c.create("t", 3, {"k": "long"}, replicas=0)
    first = c.call(0, "GET", "/t/_settings")[1]["t"]["settings"]["index"]["uuid"]
    late = "/t" + f"?uuid={first}" * ("uuid" in sys.argv)
    must("the second try", c.call(0, "DELETE", late))
    c.create("t", 3, {"k": "long"}, replicas=0)
    c.load("t", 1000, lambda i: {"k": i})
    before = rows(c, 0, "t")
    c.call(0, "DELETE", late)
    if "earlier" in sys.argv:
        c.stop(0, "TERM")
        lib.PRODUCT = product
        c.start(0)
        c.green()
        must("the end of the upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    if not {"uuid", "unnoticed"} & set(sys.argv):
        for source in sources(c, 0, "t")[-1:]:
            if adopt(c, 0, source, "--as", "t").returncode == 0 and "earlier" in sys.argv:
                end("BUG: adopt vouched for replicas that have no mark of having served to the end", 1)
            if "earlier" in sys.argv:
                adopt(c, 0, source, "--as", "t", "--accept-data-loss")
    after = rows(c, 0, "t")

if not before or after != before:
    end(f"BUG: {len(after or [])} of the new index's 1000 documents are left", 1)
end("ok", 0)
