"""A cursor that a driver opens with Bind takes its cut, and the value of cutline.cut, only at its first fetch.

Promised (docs/guides/clients.md, Q17, Q21, N2): a node speaks PostgreSQL 15's protocol, asyncpg works, and a cursor has the rows of the moment at
which it was opened. In PostgreSQL a portal gets its snapshot at Bind. asyncpg's `await connection.cursor(query)` sends Parse, Bind and Sync,
and Execute only at `fetch`. Here the query starts at the first Execute. So

  two cuts  of two cursors that were opened under different values of cutline.cut, both read the later one: a comparison of the month's
            end with today finds no change, and there is no error;
  a write   a cursor shows a write that was sent after it was opened.

The rows of the Bind pass, and so does an error. `control` opens the same cursors with DECLARE.
"""

import struct
import sys
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end, must

CONTROL = "control" in sys.argv
QUERY = "SELECT sum(amount) FROM orders"
wrong: list[Any] = []


def staged(answer: Any) -> None:
    if isinstance(answer, str):
        end(f"could not stage: {answer}", 2)


def open_cursor(pg: Any, name: str) -> Any:
    if CONTROL:
        return staged(pg.query(f"DECLARE {name} CURSOR FOR {QUERY}"))
    pg.send(b"P", b"\0" + QUERY.encode() + b"\0\0\0")
    pg.send(b"B", name.encode() + b"\0\0" + b"\0" * 6)
    pg.send(b"S")
    staged(pg.read())


def judge(case: Any, pg: Any, name: str, expected: Any) -> None:
    pg.send(b"E", name.encode() + b"\0" + struct.pack("!I", 100))
    pg.send(b"S")
    answer = pg.read()
    say(f"{case}: the cursor gave {answer}, and {expected} was so when it was opened")
    if answer != expected and not isinstance(answer, str):
        wrong.append(case)


with Cluster(1) as c:
    c.create("orders", 2, {"amount": "long"}, replicas=0)
    c.load("orders", 10, lambda i: {"amount": 1})
    must("name a cut", c.call(0, "PUT", "/_cuts/month_end", {"indices": ["orders"]}))
    c.load("orders", 10, lambda i: {"amount": 2})
    pg = Pg(c, 0)
    staged(pg.query("BEGIN; SET cutline.cut = 'month_end'"))
    open_cursor(pg, "earlier")
    staged(pg.query("RESET cutline.cut"))
    open_cursor(pg, "today")
    judge("two cuts", pg, "earlier", [["10"]])
    c.load("orders", 10, lambda i: {"amount": 3})
    judge("a write", pg, "today", [["20"]])

if wrong:
    end(f"BUG: a cursor that was opened with Bind read a later cut ({', '.join(wrong)})", 1)
end("ok", 0)
