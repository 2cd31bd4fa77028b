"""V2, Q5: one REPEATABLE READ transaction gets two answers to one statement, at one cut, if a view takes the name meanwhile.

Such a transaction keeps the views and aliases that it began with. But it also sees every view that has been created since, as that is
now. So a new view changes its meaning when it is replaced, and so does the name of an index that has become a view.
An error is fine. With the argument `control` nothing changes between the two statements.
"""

import sys
from typing import Any

from lib import Cluster, Pg, brief, say

wrong = []
with Cluster(1, heap="512m") as c:

    def do(*steps: Any) -> None:
        for step in steps:
            reply = c.sql(0, step) if isinstance(step, str) else c.call(0, *step)
            if reply[0] != 200:
                print("could not do", step, brief(reply))
                sys.exit(2)

    for name, count in (("a", 1), ("b", 2), ("plain", 1)):
        c.create(name, 1, {"k": "long"})
        c.load(name, count, lambda i: {"k": i})
    do(("PUT", "/a/_alias/aliased"), ("POST", "/_refresh"))
    for name, before, between in (
        ("young", ["CREATE VIEW young AS SELECT k FROM a"], ["CREATE OR REPLACE VIEW young AS SELECT k FROM b"]),
        ("aliased", [], [("DELETE", "/a/_alias/aliased"), "CREATE VIEW aliased AS SELECT k FROM b"]),
        ("plain", [], [("DELETE", "/plain"), "CREATE VIEW plain AS SELECT k FROM b"]),
    ):
        session = Pg(c, 0)
        session.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.query("SELECT count(*) FROM a")
        do(*before)
        first = session.query(f"SELECT count(*) FROM {name}")
        if "control" not in sys.argv:
            do(*between)
        second = session.query(f"SELECT count(*) FROM {name}")
        say(name, first, "and then", second)
        if isinstance(first, list) and isinstance(second, list) and first != second:
            wrong.append(name)
print("BUG: one transaction counted 1 and then 2 rows in " + ", ".join(wrong) if wrong else "ok")
sys.exit(bool(wrong))
