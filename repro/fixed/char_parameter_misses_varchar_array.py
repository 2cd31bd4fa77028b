"""A char(n) parameter beside an array of varchar is compared as text, so the items keep their padding. PostgreSQL 15 ignores it, and says true.

A refusal with 0A000 passes too. With the argument `control` the item is a text, and PostgreSQL says false.
"""
import sys
from lib import *

TEXT, CHAR, VARCHAR = 25, 1042, 1043
item, expected = (TEXT, "f") if "control" in sys.argv else (VARCHAR, "t")
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    pg = Pg(c, 0)
    pg.send(b"P", b"\0SELECT $1 = ANY(ARRAY[$2, 'x'])\0" + struct.pack("!HII", 2, CHAR, item))
    pg.send(b"B", b"\0\0" + struct.pack("!HH", 0, 2) + b"".join(struct.pack("!I", len(v)) + v for v in (b"DE", b"DE ")) + bytes(2))
    pg.send(b"E", bytes(5)); pg.send(b"S")
    got = pg.read()
if got != [[expected]] and not str(got).startswith("ERROR 0A000"): print(f"BUG: it gave {got}"); sys.exit(1)
print("ok")
