"""load_loses_parts_of_a_bulk_file.py [control | types | null | upsert]: three ways in which `load` exits with 0 and has less than the file.

    types     a dump of hits has two mapping types that each count their ids from 1. Half of the documents replace the other half.
    null      `--null NA` is meant for the documents' values. It also takes the `_id` NA out of its action, which gets a made-up id.
    upsert    an update's `doc` and `upsert` both have the object `visits`. The upsert's field in it gets no column.

Each file must be loaded whole, or be refused with another exit code than 0. With `control` each lacks its oddity.
"""

import json
import os
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, Pg, say
from lib.verdict import end

CONTROL = "control" in sys.argv
HITS = [
    {
        "_index": "shop",
        "_type": kind,
        "_id": f"{kind}{n}" if CONTROL else str(n),
        "_score": 1,
        "_source": {"kind": kind, "n": n},
    }
    for kind in ("customer", "order")
    for n in range(1, 51)
]
CODE = "NO" if CONTROL else "NA"
COUNTRIES = [
    {"index": {"_id": "DE"}},
    {"people": 84, "coast": 2389},
    {"index": {"_id": CODE}},
    {"people": 3, "coast": "NA"},
]
UPSERTS = [
    {"update": {"_id": "1"}},
    {"doc": {"latest" if CONTROL else "visits": {"last": 7}}, "upsert": {"visits": {"first": 7}}},
]

# The lines, the options, a query, and its rows.
CASES: dict[str, Any] = {
    "types": (
        HITS,
        [],
        "SELECT kind, count(*) FROM file_types GROUP BY 1 ORDER BY 1",
        [["customer", "50"], ["order", "50"]],
    ),
    "null": (COUNTRIES, ["--null", "NA"], "SELECT _id FROM file_null ORDER BY people DESC", [["DE"], [CODE]]),
    "upsert": (UPSERTS, [], 'SELECT "visits.first" FROM file_upsert', [["7"]]),
}

wrong = []
with Cluster(1, heap="500m") as cluster:
    session = Pg(cluster, 0)
    session.query("SET cutline.freshness = latest")
    for name in [name for name in CASES if name in sys.argv] or CASES:
        lines, options, query, expected = CASES[name]
        path = f"{SCRATCH}/{name}-{PORT}.json"
        with open(path, "w") as file:
            file.writelines(json.dumps(line) + "\n" for line in lines)
        command = [f"{PRODUCT}/bin/cutline", "load", f"file_{name}", path, "--http", cluster.nodes[0]["http"], *options]
        run = subprocess.run(command, capture_output=True, text=True)
        os.remove(path)
        if run.returncode not in (0, 1, 4) or (CONTROL and run.returncode):
            end(f"could not stage: load exited with {run.returncode}", 2)
        if run.returncode == 0 and (rows := session.query(query)) != expected:
            say(f"{name}: '{run.stdout.splitlines()[-1]}', and then {rows} for {expected}")
            wrong.append(name)

if wrong:
    end("BUG: load exited with 0 and has less than the file: " + ", ".join(wrong), 1)
end("ok", 0)
