"""reshape_of_a_type_moves_dates_to_1970.py [control]: `admin reshape --type at=date_nanos` moves every date to 1970, and exits with 0.

The field has the format `epoch_second`. The command asks only for a finer type. Afterwards each document must have the instant that it
had, or the reshape must be refused or held up. With `control` the field counts milliseconds.
"""

import subprocess
import sys

from lib import PRODUCT, Cluster, Pg, say
from lib.verdict import end, must

FORMAT, UNIT = ("epoch_millis", 1000) if "control" in sys.argv else ("epoch_second", 1)
QUERY = "SELECT min(at), max(at), count(*) FILTER (WHERE at >= '2024-01-01') FROM events"

with Cluster(1, heap="500m") as cluster:
    body = {
        "settings": {"number_of_replicas": 0},
        "mappings": {"properties": {"at": {"type": "date", "format": FORMAT}}},
    }
    must("create", cluster.call(0, "PUT", "/events", body))
    cluster.load("events", 1000, lambda n: {"at": (1704067200 + 3600 * n) * UNIT})
    session = Pg(cluster, 0)
    session.query("SET cutline.freshness = latest")
    before = session.query(QUERY)
    command = [
        f"{PRODUCT}/bin/cutline",
        "admin",
        "--http",
        cluster.nodes[0]["http"],
        "reshape",
        "events",
        "--type",
        "at=date_nanos",
    ]
    run = subprocess.run(command, capture_output=True, text=True, timeout=200)
    say(f"exit {run.returncode}:", (run.stdout + run.stderr).strip().splitlines()[-1])
    after = session.query(QUERY)
    say("before", before, "after", after)

if isinstance(before, str) or isinstance(after, str) or run.returncode == 2:
    end("could not stage", 2)
if after != before:
    end("BUG: the reshape changed every instant, listed no misfit, and switched", 1)
end("ok", 0)
