"""Q10: no statement outlasts its timeout. On a node without its lease, Parse waits 4 s for it and succeeds, and Execute then starts the clock anew.
With the argument `control` the query is sent by the simple protocol."""
import sys
from lib import *

QUERY, TIMEOUT = "SELECT count(*) FROM t", 4.2

def extended(pg, sql):
    pg.send(b"P", b"\0" + sql.encode() + b"\0\0\0"); pg.send(b"B", b"\0" * 8); pg.send(b"E", b"\0" * 5); pg.send(b"S"); return pg.read()

with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"}); c.green()
    for other in (1, 2): c.signal(other, "STOP")
    time.sleep(12)
    pg = Pg(c, 0); pg.query(f"SET statement_timeout = {TIMEOUT * 1000:.0f}")
    began = time.time(); say(pg.query(QUERY) if "control" in sys.argv else extended(pg, QUERY)); took = time.time() - began
if took > TIMEOUT + 1: print(f"BUG: a statement with a timeout of {TIMEOUT} s took {took:.1f} s"); sys.exit(1)
print("ok")
