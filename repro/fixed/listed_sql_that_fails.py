"""Statements of only listed SQL that fail, or never end, where PostgreSQL 15 answers at once.

Promised (Q9): the listed SQL is never an error in a healthy cluster. None of these is among the manual's differences.
Each line says whether it gave PostgreSQL's answer. For the last, a driver sends a new, unnamed `SELECT *` each time, in one packet, while an
alias moves between two indices with different fields. `control` writes each statement in a way that works, and leaves the alias alone.
"""

import struct
import sys
import time
from typing import Any

from lib import Cluster, Pg, say, spawn
from lib.verdict import end, must

CONTROL = "control" in sys.argv
TREE = "WITH RECURSIVE t (id, path) AS (SELECT 0::bigint, ARRAY[0::bigint] UNION ALL SELECT s.id, path || s.id FROM t JOIN suppliers s ON s.parent = t.id) "
STEP = "SELECT s.id FROM t JOIN suppliers s ON s.parent = t.id"


def count_of(step: Any) -> str:
    return f"WITH RECURSIVE t (id) AS (SELECT 0::bigint UNION ALL ({step})) SELECT count(*) FROM t"


def first_free(stop: Any) -> str:
    return f"WITH RECURSIVE t (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM t {stop}) SELECT n FROM t WHERE NOT EXISTS (SELECT 1 FROM invoices WHERE number = n) LIMIT 1"


MEAN = "(SELECT avg(rating) FROM suppliers w WHERE w.parent = t.id)"
CASES = [
    (
        "an aggregate ordered by a path",
        TREE + "SELECT string_agg(id::text, ',' ORDER BY path) FROM t",
        TREE + "SELECT string_agg(id::text, ',') FROM (SELECT id FROM t ORDER BY path) sorted",
        "0,1,3,4,2",
    ),
    (
        "ALL of an average, in a recursion",
        count_of(f"{STEP} WHERE s.rating >= ALL {MEAN}"),
        count_of(f"{STEP} WHERE s.rating >= {MEAN}"),
        "2",
    ),
    (
        "a recursion on the right of INTERSECT",
        count_of(f"SELECT id FROM suppliers INTERSECT {STEP}"),
        count_of(f"{STEP} INTERSECT SELECT id FROM suppliers"),
        "5",
    ),
    ("the first free number", first_free(""), first_free("WHERE n < 99"), "5"),
]
failed = []


def star_beside_moves(c: Cluster, pg: Any) -> Any:
    for name, fields in ("v1", {"a": "long"}), ("v2", {"a": "long", "b": "long"}):
        c.create(name, 1, fields, replicas=0)
    c.green()
    must("an alias", c.call(0, "PUT", "/v1/_alias/now"))

    def move() -> None:
        for old, new in [("v1", "v2"), ("v2", "v1")] * 10:
            time.sleep(0.8)
            if not CONTROL:
                c.call(
                    0,
                    "POST",
                    "/_aliases",
                    {"actions": [{"remove": {"index": old, "alias": "now"}}, {"add": {"index": new, "alias": "now"}}]},
                )

    pg.query("RESET statement_timeout; SET cutline.freshness = latest")
    mover, answers = spawn(move), []
    while mover.is_alive():
        messages = (
            (b"P", b"\0SELECT * FROM now\0\0\0"),
            (b"B", b"\0" * 8),
            (b"D", b"P\0"),
            (b"E", b"\0" * 5),
            (b"S", b""),
        )
        pg.s.sendall(b"".join(tag + struct.pack("!I", len(body) + 4) + body for tag, body in messages))
        answers.append(pg.read())
    errors = [answer for answer in answers if isinstance(answer, str)]
    say(f"a new SELECT * beside a moving alias: {len(errors)} of {len(answers)} failed", *errors[:1])
    return errors


with Cluster(1) as c:
    c.create("suppliers", 2, {"id": "long", "parent": "long", "rating": "double"}, replicas=0)
    c.load("suppliers", 5, lambda i: {"id": i, "parent": (i - 1) // 2 if i else None, "rating": i})
    c.create("invoices", 2, {"number": "long"}, replicas=0)
    c.load("invoices", 1000, lambda i: {"number": i + (i >= 5)})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = '10s'")
    for what, query, other, expected in CASES:
        answer = pg.query(other if CONTROL else query)
        say(f"{what}: {answer}, and PostgreSQL {expected}")
        if answer != [[expected]]:
            failed.append(what)
    if star_beside_moves(c, pg):
        failed.append("SELECT * beside a moving alias")

if failed:
    end("BUG: " + "; ".join(failed), 1)
end("ok", 0)
