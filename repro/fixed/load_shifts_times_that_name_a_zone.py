"""load_shifts_times_that_name_a_zone.py [control]: `load --date-format` stores other instants than the file's, and exits with 0.

Each file has times with the name of a zone, as Go, JavaScript, Java and `date` print them. `load` refuses such a file and asks for its
pattern, which is then given. Every time must be stored as the instant that it names, or its line or the file must be refused.
With `control` the same instants are written with an offset and no name.
"""

import datetime
import os
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, Pg, say
from lib.verdict import end

CONTROL = "control" in sys.argv
REFUSED = None

# The pattern, and each cell with its instant. A name that has several meanings has none.
FILES: dict[str, Any] = {
    "go": (
        "yyyy-MM-dd HH:mm:ss Z z",
        [
            ("2024-07-01 10:00:00 +0800 CST", "2024-07-01T10:00:00+08:00"),
            ("2024-07-01 10:00:00 +0530 IST", "2024-07-01T10:00:00+05:30"),
        ],
    ),
    "javascript": (
        "EEE MMM dd yyyy HH:mm:ss 'GMT'Z (zzzz)",
        [("Mon Jul 01 2024 10:00:00 GMT+0100 (British Summer Time)", "2024-07-01T10:00:00+01:00")],
    ),
    "java": (
        "EEE MMM dd HH:mm:ss zzz yyyy",
        [
            ("Mon Jul 01 10:00:00 BST 2024", "2024-07-01T10:00:00+01:00"),
            ("Mon Jul 01 10:00:00 MST 2024", "2024-07-01T10:00:00-07:00"),
            ("Sun Nov 03 01:30:00 EDT 2024", "2024-11-03T01:30:00-04:00"),
            ("Sun Nov 03 01:30:00 EST 2024", "2024-11-03T01:30:00-05:00"),
            ("Mon Jul 01 10:00:00 IST 2024", REFUSED),
        ],
    ),
    "region": (
        "yyyy-MM-dd'T'HH:mm:ssXXX'['VV']'",
        [("2024-10-27T02:30:00+01:00[Europe/Berlin]", "2024-10-27T02:30:00+01:00")],
    ),
}

wrong = []
with Cluster(1, heap="500m") as cluster:
    session = Pg(cluster, 0)
    session.query("SET cutline.freshness = latest")
    for index, (pattern, cells) in FILES.items():
        if CONTROL:
            pattern, cells = (
                "yyyy-MM-dd HH:mm:ss XXX",
                [(at[:10] + " " + at[11:19] + " " + at[19:], at) for _, at in cells if at],
            )
        path = f"{SCRATCH}/{index}-{PORT}.csv"
        with open(path, "w") as file:
            file.write("n,at\n" + "".join(f"{n},{cell}\n" for n, (cell, _) in enumerate(cells)))
        command = [
            f"{PRODUCT}/bin/cutline",
            "load",
            index,
            path,
            "--http",
            cluster.nodes[0]["http"],
            "--date-format",
            pattern,
        ]
        code = subprocess.run(command, capture_output=True).returncode
        os.remove(path)
        if code not in (0, 1, 4) or (CONTROL and code):
            end(f"could not stage: load exited with {code}", 2)
        rows = [] if code == 4 else session.query(f"SELECT n, extract(epoch FROM at)::bigint FROM {index} ORDER BY n")
        if isinstance(rows, str):
            end(f"could not stage: {rows}", 2)
        for n, seconds in rows:
            cell, instant = cells[int(n)]
            stored = datetime.datetime.fromtimestamp(int(seconds), datetime.timezone.utc)
            if instant is REFUSED or stored != datetime.datetime.fromisoformat(instant):
                say(f"exit {code}: {cell} is stored as {stored}, and means {instant or 'one of several instants'}")
                wrong.append(cell)

if wrong:
    end(f"BUG: load stored {len(wrong)} times as other instants than the file's", 1)
end("ok", 0)
