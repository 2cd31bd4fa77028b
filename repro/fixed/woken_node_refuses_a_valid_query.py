"""M1: a node that was paused while a field was added refuses valid queries of that field after the 200, as the client's fault.

It binds them with the old mapping although its lease has lapsed, and gives that binding's error: 42803 or 42P10, with HTTP 400.
With the argument `control` no node is paused.
"""
import sys
from lib import *

QUERIES = ["SELECT count(*) FROM orders WHERE code = (SELECT max(code) FROM banned)", "SELECT * FROM banned ORDER BY 2"]

def send(c, n, query):
    connection = http.client.HTTPConnection(c.nodes[n]["http"], timeout=30)
    connection.request("POST", "/_sql", json.dumps({"query": query}), {"Content-Type": "application/json"})
    return connection

refusals = set()
with Cluster(3, heap="512m") as c:
    c.create("orders", 1, {"code": "long"}); c.load("orders", 10, lambda i: {"code": i})
    for attempt in range(3):
        c.call(0, "DELETE", "/banned"); c.create("banned", 1, {"why": "keyword"}); c.load("banned", 1, lambda i: {"why": "x", "code": 3}); c.green()
        leader = next(int(row["name"][1:]) for row in c.call(0, "GET", "/_cat/nodes?format=json")[1] if row["cut_assembler"] == "true")
        n = (leader + 1) % 3
        for query in QUERIES: c.sql(n, query)
        if "control" not in sys.argv: c.signal(n, "STOP")
        if c.call(leader, "PUT", "/banned/_mapping", {"properties": {"code": {"type": "long"}}})[0] != 200: print("could not add the field"); sys.exit(2)
        sent = [send(c, n, query) for query in QUERIES]
        c.signal(n, "CONT")
        for connection in sent:
            response = connection.getresponse(); body = json.loads(response.read()); say(brief((response.status, body), 120))
            if response.status == 400: refusals.add(body["error"]["reason"])
print("BUG: " + "; ".join(sorted(refusals)) if refusals else "ok"); sys.exit(bool(refusals))
