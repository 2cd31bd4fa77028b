"""docs/reference/sql.md: cutline.idle_cursor_timeout cancels a forgotten cursor, "which frees its cut". It stops only the execution. The lease on
the cut stays for as long as the connection does, so no shard may drop a row that is superseded after it."""
import sys
from lib import *

with Cluster(1, "1g") as c:
    c.create("t", 2, {"k": "keyword"}, replicas=0); c.green(); c.load("t", 20000, lambda i: {"k": f"k{i}"})
    p = Pg(c, 0); p.query("SET cutline.idle_cursor_timeout = '1s'")
    if len(p.first_page("SELECT k FROM t", 10)) != 10 or c.metric(0, "cutline_cut_leases") != 1:
        print("could not stage"); sys.exit(2)
    time.sleep(15)
    leases = c.metric(0, "cutline_cut_leases")
    say(f"14 s after the timeout: cutline_cut_leases is {leases:.0f}, and _cat/queries lists", repr(c.call(0, "GET", "/_cat/queries")[1]))
    p.send(b"E", b"p\0" + struct.pack("!I", 20000)); p.send(b"S"); say("the next fetch:", str(p.read())[:120])
if leases:
    print("BUG: a cursor that has timed out still holds its cut"); sys.exit(1)
print("ok")
