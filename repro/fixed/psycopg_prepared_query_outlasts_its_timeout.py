"""Q10: no statement outlasts its timeout. psycopg prepares a query at its sixth use, and ends that Parse with a Sync. On a node without its lease
the Parse waits 4 s, and the run then starts the clock anew. With the argument `control` nothing is prepared."""
import os, sys
# Debian installs psycopg for its own Python.
if sys.executable != "/usr/bin/python3": os.execv("/usr/bin/python3", ["/usr/bin/python3", *sys.argv])
import psycopg
from lib import *

QUERY, TIMEOUT = "SELECT count(*) FROM t WHERE k < %s", 4.2

with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"}); c.green()
    host, port = c.nodes[0]["sql"].split(":")
    pg = psycopg.connect(host=host, port=port, user="cutline", dbname="cutline", autocommit=True)
    if "control" in sys.argv: pg.prepare_threshold = None
    pg.execute(f"SET statement_timeout = {TIMEOUT * 1000:.0f}")
    for _ in range(5): pg.execute(QUERY, (1,))
    for other in (1, 2): c.signal(other, "STOP")
    time.sleep(12)
    began = time.time()
    try: pg.execute(QUERY, (1,))
    except psycopg.Error as e: say(e)
    took = time.time() - began; say(f"{took:.1f} s")
if took > TIMEOUT + 1: print(f"BUG: a statement with a timeout of {TIMEOUT} s took {took:.1f} s"); sys.exit(1)
print("ok")
