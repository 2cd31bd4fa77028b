"""M1, M2: a node that was paused for 3 s, while a field was added, answers without that field after the 200.

`GET /t/_mapping` and `SELECT *` lack it, and a subquery takes its name for the outer table's column, so a count is wrong.
With the argument `control` no node is paused.
"""
import sys
from lib import *

COUNT = "SELECT count(*) FROM orders WHERE code IN (SELECT code FROM banned)"

def send(c, n, method, path, body=None):
    connection = http.client.HTTPConnection(c.nodes[n]["http"], timeout=30)
    connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
    return connection

wrong = set()
with Cluster(3, heap="512m") as c:
    c.create("orders", 1, {"code": "long"}); c.load("orders", 10, lambda i: {"code": i})
    for attempt in range(4):
        c.call(0, "DELETE", "/banned"); c.create("banned", 1, {"why": "keyword"}); c.load("banned", 1, lambda i: {"why": "x", "code": 3}); c.green()
        leader = next(int(row["name"][1:]) for row in c.call(0, "GET", "/_cat/nodes?format=json")[1] if row["cut_assembler"] == "true")
        n = (leader + 1) % 3; c.sql(n, "SELECT * FROM orders, banned")
        if "control" not in sys.argv: c.signal(n, "STOP")
        time.sleep(1)
        if c.call(leader, "PUT", "/banned/_mapping", {"properties": {"code": {"type": "long"}}})[0] != 200: print("could not add the field"); sys.exit(2)
        sent = [send(c, n, "GET", "/banned/_mapping"), send(c, n, "POST", "/_sql", {"query": "SELECT * FROM banned"}), send(c, n, "POST", "/_sql", {"query": COUNT})]
        c.signal(n, "CONT")
        mapping, star, count = (json.loads(connection.getresponse().read()) for connection in sent)
        say(mapping, star.get("rows", star), count.get("rows", count))
        if "banned" in mapping and "code" not in mapping["banned"]["mappings"]["properties"]: wrong.add("the mapping lacks the field")
        if star.get("rows", [["x", 3]]) != [["x", 3]]: wrong.add("SELECT * lacks it")
        if count.get("rows", [[1]]) != [[1]]: wrong.add(f"a count of 1 is {count['rows'][0][0]}")
print("BUG: " + ", ".join(sorted(wrong)) if wrong else "ok"); sys.exit(bool(wrong))
