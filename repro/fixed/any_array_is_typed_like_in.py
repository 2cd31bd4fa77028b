"""`x = ANY(ARRAY[...])` is read as `x IN (...)`. But PostgreSQL gives an array's items one type before it looks at x. PostgreSQL 15 gives the rows shown.

A refusal with 0A000 passes too. With the argument `control` the same lists follow IN.
"""
import sys
from lib import *

REAL, CHAR = 700, 1042
control = "control" in sys.argv
CASES = [  # the operand, the items, the parameter, and the rows with ANY and with IN
    ("rating", "$1, 4.8", (REAL, "1.5"), [["1"]], [["0"], ["1"]]),
    ("country", "$1, 'DE '", (CHAR, "FR"), [["0"], ["1"]], [["1"]]),
    ("at", "DATE '2024-01-01', '2024-01-02 12:00'", None, [["0"]], [["1"]]),
    ("big", "9007199254740992, rating", None, [["0"]], []),
]
DOCS = [{"n": 0, "rating": 4.8, "country": "DE", "at": "2024-01-02T00:00:00Z", "big": 9007199254740993},
        {"n": 1, "rating": 1.5, "country": "FR", "at": "2024-01-02T12:00:00Z", "big": 1}]

def ask(pg, sql, parameter):
    if not parameter: return pg.query(sql)
    oid, text = parameter
    pg.send(b"P", b"\0" + sql.encode() + b"\0" + struct.pack("!HI", 1, oid))
    pg.send(b"B", b"\0\0" + struct.pack("!HHI", 0, 1, len(text)) + text.encode() + bytes(2))
    pg.send(b"E", bytes(5)); pg.send(b"S")
    return pg.read()

wrong = []
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"n": "integer", "rating": "double", "country": "keyword", "at": "date", "big": "long"}, replicas=0)
    c.load("t", len(DOCS), lambda i: DOCS[i])
    for operand, items, parameter, with_any, with_in in CASES:
        test = f"{operand} IN ({items})" if control else f"{operand} = ANY(ARRAY[{items}])"
        got = ask(Pg(c, 0), f"SELECT n FROM t WHERE {test} ORDER BY n", parameter)
        if got != (with_in if control else with_any) and not str(got).startswith("ERROR 0A000"): wrong.append(f"{test} gave {got}")
if wrong: print("BUG: " + "; ".join(wrong)); sys.exit(1)
print("ok")
