"""A parameter of type char(n)[] keeps its padding, so `= ANY ($1)` misses rows and `<> ALL ($1)` keeps too many.

A lone char(n) parameter loses its padding as in PostgreSQL, or is refused. The expected counts are PostgreSQL's.
With the argument `control` the elements have no padding.
"""

import struct
import sys

from lib import Cluster, Pg, say
from lib.verdict import end

BPCHAR_ARRAY = 1014
CODES = b"{DE,FR}" if "control" in sys.argv else b'{"DE ","FR "}'
EXPECTED = {"country = ANY ($1)": "20", "country <> ALL ($1)": "10", "country IN (SELECT unnest($1))": "20"}

with Cluster(1, heap="500m") as cluster:
    cluster.create("suppliers", 2, {"country": "keyword"}, replicas=0)
    cluster.load("suppliers", 30, lambda i: {"country": ["DE", "FR", "USA"][i % 3]})
    link = Pg(cluster, 0)
    wrong = []
    for condition, count in EXPECTED.items():
        query = f"SELECT count(*) FROM suppliers WHERE {condition}"
        link.send(b"P", b"\0" + query.encode() + b"\0" + struct.pack("!HI", 1, BPCHAR_ARRAY))
        link.send(b"B", b"\0\0" + struct.pack("!HHI", 0, 1, len(CODES)) + CODES + b"\0\0")
        link.send(b"E", b"\0" * 5)
        link.send(b"S")
        rows = link.read()
        say(condition, rows, "where PostgreSQL counts", count)
        if rows != [[count]] and "0A000" not in rows:
            wrong.append(condition)

if wrong:
    end(f"BUG: {len(wrong)} conditions on a char(n)[] parameter counted other rows than PostgreSQL", 1)
end("ok", 0)
