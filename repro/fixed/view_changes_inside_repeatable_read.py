"""One REPEATABLE READ transaction reads a view under two definitions.

Promised (V2, docs/guides/views.md): REPEATABLE READ keeps the views that it began with, and no view has two meanings in one transaction.
The views are held only together with a cut, and only those that exist then.

  rates    A view of VALUES, which is the one way to keep a small table such as exchange rates through SQL, reads no index and so takes no
           cut. The transaction prints the rate, somebody replaces the view, and the transaction's total is at the new rate.
  younger  A view that was created after the transaction began is visible in it, but is not held either.

The first meaning passes, and so does an error. `control` replaces no view.
"""

import sys
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end

CONTROL = "control" in sys.argv
wrong: list[Any] = []


def do(pg: Any, sql: str) -> Any:
    answer = pg.query(sql)
    if isinstance(answer, str):
        end(f"could not stage: {sql}: {answer}", 2)
    return answer


def judge(case: Any, first: Any, second: Any) -> None:
    say(f"{case}: first {first}, then {second}")
    if first != second and not isinstance(first, str) and not isinstance(second, str):
        wrong.append(case)


with Cluster(1) as c:
    c.create("orders", 2, {"amount": "long", "currency": "keyword"}, replicas=0)
    c.load("orders", 10, lambda i: {"amount": 10, "currency": "USD"})
    reader, admin = Pg(c, 0), Pg(c, 0)

    do(admin, "CREATE VIEW rates (currency, rate) AS VALUES ('USD', 0.90)")
    do(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ")
    first = do(reader, "SELECT 100 * rate FROM rates")
    if not CONTROL:
        do(admin, "CREATE OR REPLACE VIEW rates (currency, rate) AS VALUES ('USD', 0.95)")
    judge("rates", first, reader.query("SELECT sum(amount * rate) FROM orders JOIN rates USING (currency)"))

    do(admin, "CREATE VIEW spend AS SELECT sum(amount) AS total FROM orders")
    first = reader.query("TABLE spend")
    if not CONTROL:
        do(admin, "CREATE OR REPLACE VIEW spend AS SELECT 2 * sum(amount) AS total FROM orders")
    judge("younger", first, reader.query("TABLE spend"))

if wrong:
    end(f"BUG: a view had two meanings in one REPEATABLE READ transaction ({', '.join(wrong)})", 1)
end("ok", 0)
