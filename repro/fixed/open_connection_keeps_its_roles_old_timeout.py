"""An open connection keeps the statement_timeout that its role had at the login, after that has been raised or lifted.

A change of a role is to hold from the next statement, on open connections too. A pool's connections live for hours, and neither
RESET ALL nor DISCARD ALL helps. With the argument `control` the role gets its first limit only after the login.
"""

import sys
import time

from lib import say
from lib.logins import PASSWORD, Login, Secured
from lib.verdict import end, must

REPORT = "SELECT count(*) FROM generate_series(1, 2000000) n WHERE md5(n::text) LIKE '0%'"
LOW = "ALTER ROLE analysts SET statement_timeout = '100ms'"

with Secured(1, heap="500m") as cluster:
    for statement in ["CREATE ROLE analysts", f"CREATE USER ana PASSWORD $${PASSWORD}$$ IN ROLE analysts"]:
        must(statement.split(" PASSWORD")[0], cluster.sql(0, statement))
    if "control" not in sys.argv:
        must(LOW, cluster.sql(0, LOW))
    pooled = Login(cluster, 0, "ana")
    must(LOW, cluster.sql(0, LOW))
    if "57014" not in pooled.query(REPORT):
        end("could not stage: the report was not too slow for the low limit", 2)
    failed = []
    for change in ["SET statement_timeout = '2min'", "RESET statement_timeout"]:
        must(change, cluster.sql(0, f"ALTER ROLE analysts {change}"))
        time.sleep(2)
        pooled.query("DISCARD ALL")
        fresh = Login(cluster, 0, "ana")
        old, new = ((each.query("SHOW statement_timeout"), each.query(REPORT)) for each in (pooled, fresh))
        say("the open connection:", old, "and a new one:", new)
        if isinstance(new[1], str):
            end("could not stage: a new connection failed too", 2)
        if old != new:
            failed.append(change)

if failed:
    end(f"BUG: an open connection was still held to 100ms after the role's {' and '.join(failed)}", 1)
end("ok", 0)
