"""A proxy holds a DELETE back, and passes it on when its client has deleted, created and filled the index through another way (the rest of bug 122).
To the node that is a new request, so this script simply sends it. With `salvage` it asks only that every document can be had back."""

import glob
import subprocess
import sys

from lib import PRODUCT, Cluster
from lib.verdict import end, must

with Cluster(1, "500m") as c:
    c.create("t", 3, {"k": "long"}, replicas=0)
    must("the second try", c.call(0, "DELETE", "/t"))
    c.create("t", 3, {"k": "long"}, replicas=0)
    c.load("t", 1000, lambda i: {"k": i})
    c.call(0, "DELETE", "/t")
    left = c.call(0, "GET", "/t/_count")[1].get("count", 0)
    if "salvage" in sys.argv:
        for replica in glob.glob(c.nodes[0]["data"] + "/deleted/t-*/*"):
            left += subprocess.check_output([f"{PRODUCT}/bin/cutline", "salvage", replica]).count(b'"create"')

if left != 1000:
    end(f"BUG: {left} of the new index's 1000 documents are left", 1)
end("ok", 0)
