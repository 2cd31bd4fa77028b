"""replay_from_an_unfinished_upgrade_refuses_a_date.py [control]: what 5ab525a0 took at level 8 is refused later.

09c368c4 founds a node, and 5ab525a0 runs it without `finish-upgrade`. That acknowledges a date which 09c368c4 refuses,
in a format with two optional zones. The node is killed, and started with this build, which must have the document.
With `control` that upgrade was finished. EARLIER and PREVIOUS may name built checkouts of the two releases.
"""

import os
import sys

import lib
from lib import PRODUCT, Cluster, brief, say
from lib.history import built
from lib.verdict import end, must

lib.PRODUCT = built()
with Cluster(1, "700m") as c:
    field = {"type": "date", "format": "yyyy-MM-dd HH:mm [z][zzzz]"}
    must(
        "create",
        c.call(0, "PUT", "/t", {"mappings": {"properties": {"at": field}}, "settings": {"number_of_replicas": 0}}),
    )
    c.stop(0, "TERM")
    lib.PRODUCT = os.environ.get("PREVIOUS") or built("5ab525a0")
    c.start(0)
    c.green()
    if "control" in sys.argv:
        must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    if c.call(0, "PUT", "/t/_doc/1", {"at": "2024-01-15 10:00 Japan Standard Time"})[0] != 201:
        end("could not stage: 5ab525a0 refused the date", 2)
    c.stop(0)
    lib.PRODUCT = PRODUCT
    c.start(0)
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=30s")[1]
    found = c.call(0, "GET", "/t/_doc/1")
    say("health is", health["status"], "and the document:", brief(found))

if found[0] != 200:
    end(f"BUG: an acknowledged document gets {found[0]} after the upgrade", 1)
end("ok", 0)
