"""A parameter of type real (JDBC's setFloat) or char(n) is taken for a double or a text, so answers differ from PostgreSQL's in silence.

The manual says that both types get 0A000. Either that or PostgreSQL 15's answer passes. The last two cases are controls.
"""
import sys
from lib import *

REAL, DOUBLE, CHAR, VARCHAR = 700, 701, 1042, 1043
CASES = [
    ("SELECT count(*) FROM suppliers WHERE rating >= $1::numeric", REAL, "4.8", "1"),
    ("SELECT count(*) FROM suppliers WHERE name = 'v' || $1", REAL, "4.8", "1"),
    ("SELECT $1", REAL, "4.8", "4.8"),
    ("SELECT count(*) FROM suppliers WHERE country = $1", CHAR, "DE ", "1"),
    ("SELECT length($1)", CHAR, "DE ", "2"),
    ("SELECT count(*) FROM suppliers WHERE rating >= $1::numeric", DOUBLE, "4.8", "1"),
    ("SELECT count(*) FROM suppliers WHERE country = $1", VARCHAR, "DE ", "0"),
]

def ask(pg, query, oid, value):
    pg.send(b"P", b"\0" + query.encode() + b"\0" + struct.pack("!hI", 1, oid))
    pg.send(b"B", b"\0\0" + struct.pack("!hhI", 0, 1, len(value)) + value.encode() + b"\0\0")
    pg.send(b"E", b"\0" * 5); pg.send(b"S")
    return pg.read()

wrong = 0
with Cluster(1) as c:
    c.create("suppliers", 2, {"name": "keyword", "country": "keyword", "rating": "double"}, replicas=0)
    c.load("suppliers", 1, lambda _: {"name": "v4.8", "country": "DE", "rating": 4.8})
    pg = Pg(c, 0)
    for query, oid, value, expected in CASES:
        answer = ask(pg, query, oid, value)
        right = answer == [[expected]] or (oid in (REAL, CHAR) and "ERROR 0A000" in answer)
        wrong += not right
        say("right" if right else "WRONG", f"{query} with {value!r} of type {oid}: {answer}, PostgreSQL {expected}")
print(f"BUG: {wrong} answers differ from PostgreSQL's" if wrong else "ok")
sys.exit(1 if wrong else 0)
