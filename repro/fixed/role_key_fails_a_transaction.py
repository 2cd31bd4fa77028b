"""Under a role's cut key, a REPEATABLE READ transaction cannot read an index that was made, or an alias that was moved, before it began.

The member never asked for a key, and a role's key is to yield wherever its cut will not do. It yields only for the transaction's first
statement. So a transaction that reads an older index first is tied to the key's cut, and its next statement gets 40001, on each retry too.
With the argument `control` the role has no cut key.
"""

import sys
import time

from lib import say
from lib.logins import PASSWORD, Login, Secured
from lib.verdict import end, must

with Secured(1, heap="500m") as cluster:
    for name in "orders", "suppliers_1", "suppliers_2":
        cluster.create(name, 1, {"n": "long"}, replicas=0)
        cluster.load(name, 20, lambda i: {"n": i})
    add = {"add": {"index": "suppliers_1", "alias": "suppliers"}}
    must("the alias", cluster.call(0, "POST", "/_aliases", {"actions": [add]}))
    statements = [
        "CREATE ROLE dashboards",
        'GRANT READ ON "*" TO dashboards',
        f"CREATE USER ana PASSWORD $${PASSWORD}$$ IN ROLE dashboards",
    ]
    for statement in statements + ([] if "control" in sys.argv else ["ALTER ROLE dashboards SET cut_key = 'sales'"]):
        must(statement.split(" PASSWORD")[0], cluster.sql(0, statement))
    time.sleep(6)
    session = Login(cluster, 0, "ana")
    if session.query("SELECT count(*) FROM orders") != [["20"]]:
        end("could not stage: the first query", 2)
    move = [
        {"remove": {"index": "suppliers_1", "alias": "suppliers"}},
        {"add": {"index": "suppliers_2", "alias": "suppliers"}},
    ]
    must("the move", cluster.call(0, "POST", "/_aliases", {"actions": move}))
    cluster.create("returns", 1, {"n": "long"}, replicas=0)
    cluster.load("returns", 20, lambda i: {"n": i})
    time.sleep(0.5)
    failed = 0
    for turn in range(20):
        table = ("suppliers", "returns")[turn % 2]
        session.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.query("SELECT count(*) FROM orders")
        answer = session.query(f"SELECT count(*) FROM {table}")
        session.query("ROLLBACK")
        failed += answer != [["20"]]
        if turn in (0, 1, 18, 19):
            say(table, answer)
        time.sleep(0.4)

if failed:
    end(f"BUG: {failed} of 20 transactions failed on an index or an alias that was there before they began", 1)
end("ok", 0)
