"""Beside 160 indices of 1,000 fields, a node of 512 MB refuses to list one table's columns by the extended protocol, which drivers use.

The metadata is well within its limit, and nothing else runs. The control sends the same text as a simple query, which is answered."""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

INDICES, FIELDS = 160, 1000
QUERY = "SELECT * FROM information_schema.columns WHERE table_name = 'logs-1'"

with Cluster(1, "512m", "-Dcutline.cores=2 -XX:ActiveProcessorCount=2") as c:
    for day in range(INDICES):
        c.create(f"logs-{day}", 1, {f"kubernetes_labels_field_{i}": "keyword" for i in range(FIELDS)}, replicas=0)
    session = Pg(c, 0)
    rows = session.query(QUERY) if "control" in sys.argv else session.first_page(QUERY, 0)
    said = rows if isinstance(rows, str) else f"{len(rows)} rows"
    say(said)
if isinstance(rows, str) or len(rows) != FIELDS:
    end(f"BUG: one table's columns cannot be listed: {said}", 1)
end("ok", 0)
