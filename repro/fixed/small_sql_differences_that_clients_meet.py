"""Statements that get another answer than PostgreSQL 15's, with no error, and a cancel between two fetches that ends a cursor.

PostgreSQL's answer passes, and so does 0A000. The last statement is a control.
"""
import sys
from lib import *

CASES = [
    ('SELECT U&"a" FROM (SELECT 1 AS u, 2 AS a) x', [["2"]]),
    ("SELECT count(*) FROM t WHERE d::text = '9.999999999999999e+22'", [["3"]]),
    ("SELECT 5e-324::float8::text", [["5e-324"]]),
    ("SELECT 1e22::float8::text", [["1e+22"]]),
]

class Cancellable(Pg):
    def __init__(self, cluster):
        self.cluster, self.s = cluster, cluster.socket(0, "sql")
        self.f = self.s.makefile("rb")
        body = struct.pack("!I", 196608) + b"user\0cutline\0database\0cutline\0\0"
        self.s.sendall(struct.pack("!I", len(body) + 4) + body)
        tag = None
        while tag != b"Z":
            tag, size = struct.unpack("!cI", self.f.read(5)); body = self.f.read(size - 4)
            if tag == b"K": self.key = body
    def cancel(self):
        with self.cluster.socket(0, "sql") as s:
            s.sendall(struct.pack("!II", 16, 80877102) + self.key); s.recv(1)

def rest_after_idle_cancel(c):
    pg = Cancellable(c)
    pg.first_page("SELECT id FROM t ORDER BY id", rows=1)
    pg.cancel()
    pg.send(b"E", b"p\0\0\0\0\0"); pg.send(b"S")
    return pg.read()

with Cluster(1) as c:
    c.create("t", 2, {"id": "long", "d": "double"}, replicas=0)
    c.load("t", 3, lambda i: {"id": i, "d": 1e23})
    pg = Pg(c, 0)
    outcomes = [(query, pg.query(query), expected) for query, expected in CASES]
    outcomes.append(("a fetch after a cancel that came while idle", rest_after_idle_cancel(c), [["1"], ["2"]]))

wrong = [case for case in outcomes if case[1] != case[2] and "ERROR 0A000" not in case[1]]
for what, answer, expected in wrong: say(f"{what}: {answer}, PostgreSQL {expected}")
print(f"BUG: {len(wrong)} of {len(outcomes)} cases differ from PostgreSQL" if wrong else "ok")
sys.exit(1 if wrong else 0)
