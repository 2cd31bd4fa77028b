"""An application's own settings, such as app.tenant, read otherwise than in PostgreSQL.

current_setting beside a set_config gives the value from before the statement, which in a pool is the last borrower's. A setting that has
been reset, or was local, is an error or NULL, and not ''. A whole number keeps its leading zeros. The expected values are PostgreSQL's.
With the argument `control` each is spelled in a way that works.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

READ = "SELECT current_setting('app.tenant')"
SET_B = "SELECT set_config('app.tenant', 'b', false)"
ZONE = "SELECT set_config('TimeZone', 'Asia/Tokyo', false)"
DAY = "(timestamptz '2024-01-01 20:00Z')::date"
CASES = [
    (["SET app.tenant = 'a'", f"{SET_B}, current_setting('app.tenant')"], "b"),
    ([f"{ZONE}, {DAY}"], "2024-01-02"),
    (["SET app.tenant = 'a'", "DISCARD ALL", READ], ""),
    (["BEGIN", "SET LOCAL app.tenant = 'a'", "COMMIT", "SELECT current_setting('app.tenant', true)"], ""),
    (["SET app.tenant = 007", READ], "7"),
]
CONTROLS = [
    (["SET app.tenant = 'a'", SET_B, READ], "b"),
    ([ZONE, f"SELECT {DAY}"], "2024-01-02"),
    (["SET app.tenant = 'a'", "RESET app.tenant", READ], ""),
    (["SET app.tenant = 7", READ], "7"),
]

with Cluster(1, heap="500m") as cluster:
    wrong = 0
    for statements, expected in CONTROLS if "control" in sys.argv else CASES:
        link = Pg(cluster, 0)
        rows = [link.query(statement) for statement in statements][-1]
        say("; ".join(statements), "gives", rows, f"where PostgreSQL's last column is {expected!r}")
        wrong += "0A000" not in rows and (isinstance(rows, str) or rows[0][-1] != expected)

if wrong:
    end(f"BUG: {wrong} readings of a setting differ from PostgreSQL's", 1)
end("ok", 0)
