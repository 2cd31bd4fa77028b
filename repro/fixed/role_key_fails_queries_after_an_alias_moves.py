"""A role's cut key yields where its cut will not do, so its members get no error from it (C4, Q9, M7). A member polls an alias, which
is moved to a reloaded index, and then reads an index that has just been made. With `control` the role has no key."""

import sys
import time

from lib import brief, say
from lib.secured import PASSWORD, Secured
from lib.verdict import end, must

with Secured() as c:
    for index in "suppliers_1", "suppliers_2":
        c.create(index, 1, {"n": "long"}, replicas=0)
    must("the alias", c.call(0, "PUT", "/suppliers_1/_alias/suppliers"))
    statements = ["CREATE ROLE dashboards", 'GRANT SELECT ON "*" TO dashboards']
    statements += [f"CREATE USER ana PASSWORD '{PASSWORD}' IN ROLE dashboards"]
    statements += ["ALTER ROLE dashboards SET cut_key = 'sales'"] * ("control" not in sys.argv)
    for statement in statements:
        must(statement[:20], c.sql(0, statement))
    time.sleep(6)

    def poll(table: str, seconds: float) -> float:
        """How long after its beginning the last query failed."""
        c.user, began, last = "ana", time.time(), 0.0
        while time.time() < began + seconds:
            reply = c.sql(0, f"SELECT count(*) FROM {table}")
            if reply[0] != 200:
                if not last:
                    say(table, brief(reply, 300))
                last = time.time() - began
            time.sleep(0.2)
        c.user = "admin"
        return round(last, 1)

    if poll("suppliers", 1):
        end("could not stage: a query failed before any change", 2)
    moves = [{"remove": {"index": "suppliers_1", "alias": "suppliers"}}]
    moves += [{"add": {"index": "suppliers_2", "alias": "suppliers"}}]
    must("the move", c.call(0, "POST", "/_aliases", {"actions": moves}))
    moved = poll("suppliers", 17)
    time.sleep(7)
    poll("suppliers", 0.5)
    c.create("fresh", 1, {"n": "long"}, replicas=0)
    made = poll("fresh", 17)
if moved or made:
    end(f"BUG: queries failed for {moved} s after an alias had moved, and for {made} s on a new index", 1)
end("ok", 0)
