"""A DISCARD ALL that shares its Sync with later statements is undone by their rollback or failure.

A first borrower of a connection reads a named cut. The reset goes out in one pipeline with the next borrower's BEGIN, and that borrower
later rolls back. The first one's cutline.cut is then in force again, so counts are those of the old cut, with no error.
PostgreSQL commits DISCARD ALL at once. With the argument `control` the reset has a Sync of its own.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end, must

COUNT = "SELECT count(*) FROM orders"


def pipeline(link: Pg, *statements: str) -> None:
    for statement in statements:
        link.send(b"P", b"\0" + statement.encode() + b"\0\0\0")
        link.send(b"B", b"\0" * 8)
        link.send(b"E", b"\0" * 5)
    link.send(b"S")
    say(statements, link.read())


with Cluster(1, heap="500m") as cluster:
    cluster.create("orders", 2, {"n": "long"}, replicas=0)
    cluster.load("orders", 20, lambda i: {"n": i})
    must("the named cut", cluster.call(0, "PUT", "/_cuts/month_end", {"indices": ["orders"]}))
    cluster.load("orders", 30, lambda i: {"n": i})
    wrong = []
    for first, ending in [("BEGIN", "ROLLBACK"), ("SELECT 1 / 0", "")]:
        link = Pg(cluster, 0)
        link.query("SET cutline.cut = 'month_end'")
        if link.query(COUNT) != [["20"]]:
            end("could not stage: the named cut was not read", 2)
        if "control" in sys.argv:
            pipeline(link, "DISCARD ALL")
            pipeline(link, first)
        else:
            pipeline(link, "DISCARD ALL", first)
        if ending:
            say("in the transaction:", link.query(COUNT))
            link.query(ending)
        count = link.query(COUNT)
        say("afterwards:", count, "at cutline.cut", link.query("SHOW cutline.cut"))
        if count != [["30"]]:
            wrong.append(count)

if wrong:
    end(f"BUG: after DISCARD ALL had succeeded, a connection counted {wrong} of 30 rows, at the discarded cut", 1)
end("ok", 0)
