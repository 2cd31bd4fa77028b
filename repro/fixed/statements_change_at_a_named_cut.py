"""docs/guides/named-cuts.md, N2, N7 and Q27: a named cut gives the same rows until it is deleted, a query sees the aliases of that time, and a
pattern means the indices of its cut.

1. An alias is replaced by a view of its name, as it must be once it is to stand for two indices in SQL. At the cut, the view then hides the
   alias, but only where no plan is cached. So one query has two answers at one cut, by its spelling or its node, and changes at a restart.
2. A search of `logs-*` at the cut gets 409 for good, as soon as a feed has created the next day's index.

With the argument `control` the alias moves to the other index, and the next index has a name outside the pattern."""

import sys
from typing import Any

from lib import Cluster, say
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]
bugs: list[Any] = []


def expect(what: str, found: Any, wanted: Any) -> None:
    say("fine" if found in wanted else "BAD ", what, "gives", str(found)[:150])
    if found not in wanted:
        bugs.append(what)


with Cluster(1, "512m") as c:

    def total(query: Any) -> Any:
        return (lambda r: r.get("rows") or r["error"]["reason"])(c.sql(0, query, cut="month_end")[1])

    def count() -> Any:
        return (lambda r: r.get("count") or r["error"]["reason"])(c.call(0, "GET", "/logs-*/_count?cut=month_end")[1])

    for name, amount in (("orders_1", 10), ("orders_2", 5), ("logs-01", 1)):
        c.create(name, 1, {"amount": "long"}, replicas=0)
        must("write", c.bulk(0, name, [(1, {"amount": amount})]))
    must("alias", c.call(0, "PUT", "/orders_1/_alias/orders"))
    must("cut", c.call(0, "PUT", "/_cuts/month_end", {"indices": ["orders_1", "orders_2", "logs-01"]}))
    asked = "SELECT sum(amount) FROM orders"
    if (total(asked), count()) != ([[10]], 1):
        end("could not stage: the first answers are wrong", 2)

    must("drop the alias", c.call(0, "DELETE", "/orders_1/_alias/orders"))
    if CONTROL:
        must("move it", c.call(0, "PUT", "/orders_2/_alias/orders"))
    else:
        must("view", c.sql(0, "CREATE VIEW orders AS SELECT * FROM orders_1 UNION ALL SELECT * FROM orders_2"))
    expect("the same query", total(asked), [[[10]]])
    expect("the query with a name for its table", total(asked + " o"), [[[10]]])
    c.stop(0, "TERM")
    c.start(0)
    c.green()
    expect("the same query after a restart", total(asked), [[[10]]])

    c.create("other-02" if CONTROL else "logs-02", 1, {"amount": "long"})
    expect("the search of a pattern", count(), [1])
end("BUG: at a named cut these have changed: " + "; ".join(bugs) if bugs else "ok", 1 if bugs else 0)
