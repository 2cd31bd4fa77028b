"""A one-off SELECT * fails with 0A000 if a field is added while it waits for its cut, over HTTP and in the extended protocol.

Neither client has prepared anything, or has been sent the columns yet. With the argument `control` the fields go to another index.
"""
import collections, sys
from lib import *

QUERY = "SELECT * FROM orders LIMIT 1"
outcomes, done = collections.Counter(), threading.Event()

def over_http(c):
    while not done.is_set():
        status, answer = c.sql(1, QUERY, freshness="latest")
        outcomes["HTTP", "ok" if status == 200 else str(answer)] += 1

def over_sql(c, protocol):
    pg = Pg(c, 2)
    pg.query("SET cutline.freshness = latest")
    while not done.is_set():
        if protocol == "simple":
            answer = pg.query(QUERY)
        else:
            pg.send(b"P", b"\0" + QUERY.encode() + b"\0\0\0"); pg.send(b"B", b"\0" * 8); pg.send(b"D", b"P\0")
            pg.send(b"E", b"\0" * 5); pg.send(b"S")
            answer = pg.read()
        outcomes[protocol, answer if isinstance(answer, str) else "ok"] += 1

with Cluster(3) as c:
    for index in ("orders", "other"): c.create(index, 3, {"id": "long"})
    c.load("orders", 10, lambda i: {"id": i})
    c.green()
    clients = [spawn(over_http, c), spawn(over_sql, c, "simple"), spawn(over_sql, c, "extended")]
    for field in range(20):
        time.sleep(.3)
        c.call(0, "PUT", f"/{'other' if 'control' in sys.argv else 'orders'}/_mapping", {"properties": {f"f{field}": {"type": "long"}}})
    done.set()
    for client in clients: client.join()

for outcome, count in sorted(outcomes.items()): say(count, *outcome)
failed = sum(count for (_, outcome), count in outcomes.items() if outcome != "ok")
print(f"BUG: 20 new fields failed {failed} queries in a healthy cluster" if failed else "ok")
sys.exit(1 if failed else 0)
