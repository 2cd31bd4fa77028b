"""A node that has just been cut off denies an index, a field and a setting that another node has acknowledged (M1, M10, O39, W19).

With `control` no node is cut off.
"""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.links import Links, assembler
from lib.verdict import end, must

links = Links(3)
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    must("index", c.call(0, "PUT", "/t", {"mappings": {"dynamic": True}}))
    c.green()
    near = assembler(c)
    away = (near + 1) % 3
    if "control" not in sys.argv:
        links.split([away], [n for n in range(3) if n != away])
    spawn(c.call, near, "PUT", "/t/_doc/1", {"late": 1})
    must("replicas", c.call(near, "PUT", "/t/_settings", {"number_of_replicas": 3}))
    while "late" not in str(c.call(near, "GET", "/t/_mapping")):
        time.sleep(0.1)
    if c.call(near, "PUT", "/t/_doc/2", {"late": 2})[0] != 201:
        end("could not stage: the second write", 2)
    mapping, settings = (c.call(away, "GET", f"/t/{part}") for part in ("_mapping", "_settings"))
    must("new index", c.call(near, "PUT", "/young", {}))
    shards = c.call(away, "GET", "/_cat/shards/young?format=json")
    for reply in (mapping, settings, shards):
        say(brief(reply))
    stale = {
        "a mapping lacks the field of an acknowledged write": mapping[0] == 200 and "late" not in str(mapping),
        "the settings are the old ones": "'number_of_replicas': '2'" in str(settings),
        "_cat/shards says 404 for an index that exists": shards[0] == 404,
    }
    if any(stale.values()):
        end("BUG: " + "; ".join(what for what, seen in stale.items() if seen), 1)
    end("ok", 0)
