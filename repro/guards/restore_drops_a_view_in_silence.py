"""What a restore cannot bring back is listed as `not_restored` (O51), and a view comes back with its indices if they keep
their names. A view reads an alias, which has moved on to another index since the snapshot. Restoring the whole snapshot
lists the alias. The view is neither restored nor listed.

With `control` the alias is free.
"""

import sys

from lib import PORT, SCRATCH, Cluster
from lib.verdict import end, must

INDEX = {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"n": {"type": "long"}}}}
ALIASED = {**INDEX, "aliases": {"orders": {}}}

with Cluster(1, "400m", f"-Dcutline.snapshot_root={SCRATCH}/cluster-{PORT}") as c:
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    must("the index", c.call(0, "PUT", "/orders_1", ALIASED))
    must("the view", c.sql(0, "CREATE VIEW report AS SELECT n FROM orders"))
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion"))
    must("dropping the view", c.sql(0, "DROP VIEW report"))
    must("the deletion", c.call(0, "DELETE", "/orders_1"))
    must("the next index", c.call(0, "PUT", "/orders_2", INDEX if "control" in sys.argv else ALIASED))
    body = {"include_global_state": True, "partial": True}
    restore = c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", body)
    must("the restore", restore)
    views = c.sql(0, "SELECT view_name FROM cutline.views")[1]["rows"]

listed = restore[1].get("not_restored", [])
if not views and "report" not in listed:
    end(f"BUG: the view is missing, and not_restored has only {listed}", 1)
end("ok", 0)
