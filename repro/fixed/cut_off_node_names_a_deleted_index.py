"""M3: health on a node that is cut off names an index whose deletion was acknowledged.

With `control` no node is cut off.
"""

import sys

from lib import Cluster, brief, say
from lib.links import Links, assembler
from lib.verdict import end, must

links = Links(3)
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    must("index", c.call(0, "PUT", "/doomed", {}))
    c.green()
    near = assembler(c)
    away = (near + 1) % 3
    if "control" not in sys.argv:
        links.split([away], [n for n in range(3) if n != away])
    must("deletion", c.call(near, "DELETE", "/doomed"))
    health = c.call(away, "GET", "/_cluster/health")
    say(brief(health))
    if "doomed" in str(health):
        end("BUG: health names a deleted index", 1)
    end("ok", 0)
