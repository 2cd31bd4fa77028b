"""load_reads_dates_by_another_columns_format.py [control]: `load` reads a date by a format that was meant for other cells, and exits with 0.

Each file goes into an index with the date fields `at` and `day`.

    counts    `at` counts seconds, so `load` asks for `--date-format epoch_second`. That then reads the day 20240105 as seconds too.
    orders    `at` has the day first and `day` the month, and both formats are given. `day` has 1/31/2024, and yet 2/1/2024 becomes 2 January.
    units     `day` has seconds and milliseconds, and no option is given. One value of 13 digits makes milliseconds of them all.

Every row must have the file's day, or it or the file must be refused. With `control` the column `day` is in ISO 8601.
"""

import os
import subprocess
import sys

from lib import PORT, PRODUCT, SCRATCH, Cluster, Pg, say
from lib.verdict import end

CONTROL = "control" in sys.argv

# The formats, and each row's `at`, its `day`, and what that day means.
FILES = {
    "counts": (["epoch_second"], [("1704448800", "20240105", "2024-01-05"), ("1704535200", "20240106", "2024-01-06")]),
    "orders": (
        ["d/M/yyyy", "M/d/yyyy"],
        [("01/02/2024", "1/31/2024", "2024-01-31"), ("03/02/2024", "2/1/2024", "2024-02-01")],
    ),
    "units": ([], [("2024-01-05", "1704448800", "2024-01-05"), ("2024-01-06", "1704535200123", "2024-01-06")]),
}

wrong = []
with Cluster(1, heap="500m") as cluster:
    session = Pg(cluster, 0)
    session.query("SET cutline.freshness = latest")
    for index, (formats, rows) in FILES.items():
        cluster.create(index, 1, {"n": "long", "at": "date", "day": "date"}, replicas=0)
        path = f"{SCRATCH}/{index}-{PORT}.csv"
        with open(path, "w") as file:
            file.write(
                "n,at,day\n"
                + "".join(f"{n},{at},{meant if CONTROL else day}\n" for n, (at, day, meant) in enumerate(rows))
            )
        command = [f"{PRODUCT}/bin/cutline", "load", index, path, "--http", cluster.nodes[0]["http"]]
        code = subprocess.run(
            command + [f"--date-format={each}" for each in formats[: 1 if CONTROL else None]], capture_output=True
        ).returncode
        os.remove(path)
        if code not in (0, 1, 4) or (CONTROL and code):
            end(f"could not stage: load exited with {code}", 2)
        for n, stored in session.query(f"SELECT n, day::date FROM {index} ORDER BY n"):
            _, cell, meant = rows[int(n)]
            if stored != meant:
                say(f"{index}: exit {code}, and {cell} is stored as {stored}, not {meant}")
                wrong.append(index)

if wrong:
    end("BUG: load stored other days than the file's: " + ", ".join(sorted(set(wrong))), 1)
end("ok", 0)
