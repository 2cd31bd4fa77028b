"""load_keeps_the_usual_json_times_as_text.py [control]: times such as "2024-01-05 10:00:00" in JSON become text, and nothing is asked.

That is how most databases write a time in JSON. The file has one for each hour of ten days. Ranges must then take the rows that they
would take of a date, or fail, or else the file must be refused. With `control` a T stands between the day and the time.
"""

import datetime
import json
import os
import subprocess
import sys

from lib import PORT, PRODUCT, SCRATCH, Cluster, Pg, say
from lib.verdict import end

CONTROL = "control" in sys.argv
TIMES = [datetime.datetime(2024, 1, 1) + datetime.timedelta(hours=n) for n in range(240)]
COUNTS = {
    "at BETWEEN '2024-01-05T06:00:00Z' AND '2024-01-05T18:00:00Z'": 13,
    "at >= '2024-01-10T00:00:00Z'": 24,
    "at BETWEEN '2024-01-02' AND '2024-01-03'": 25,
    "at = '2024-01-05'": 1,
}

wrong = 0
with Cluster(1, heap="500m") as cluster:
    path = f"{SCRATCH}/events-{PORT}.json"
    with open(path, "w") as file:
        file.writelines(
            json.dumps({"n": n, "at": at.isoformat("T" if CONTROL else " ")}) + "\n" for n, at in enumerate(TIMES)
        )
    code = subprocess.run(
        [f"{PRODUCT}/bin/cutline", "load", "events", path, "--http", cluster.nodes[0]["http"]], capture_output=True
    ).returncode
    os.remove(path)
    if code not in (0, 4) or (CONTROL and code):
        end(f"could not stage: load exited with {code}", 2)
    session = Pg(cluster, 0)
    session.query("SET cutline.freshness = latest")
    for condition, count in COUNTS.items() if code == 0 else ():
        rows = session.query(f"SELECT count(*) FROM events WHERE {condition}")
        if not isinstance(rows, str) and rows != [[str(count)]]:
            say(f"{condition}: {rows[0][0]} rows, and not {count}")
            wrong += 1

if wrong:
    end(f"BUG: load made text of the times unasked, and {wrong} ranges take the wrong rows", 1)
end("ok", 0)
