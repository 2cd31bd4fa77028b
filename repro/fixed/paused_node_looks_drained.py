"""A draining node that misses one survey shows 0 replicas in _cat/nodes, which is the manual's sign to stop it.

It still has the only copy of some shards. With the argument `control` it is not paused.
"""
import sys
from lib import *

DOCUMENTS = 8000
control = "control" in sys.argv

def row(c):
    status, nodes = c.call(0, "GET", "/_cat/nodes?format=json&h=name,state,copies")
    return next(node for node in nodes if node["name"] == "n3")

# Of four nodes, the last is no voter of the metadata.
with Cluster(4, "512m") as c:
    c.create("books", 4, {"n": "long"}, replicas=0)
    c.load("books", DOCUMENTS, lambda i: {"n": i, "text": os.urandom(500).hex()}, batch=500)
    c.green()
    if int(row(c)["copies"]) == 0:
        print("could not stage: n3 holds no replica"); sys.exit(2)
    subprocess.run([f"{PRODUCT}/bin/cutline", "admin", "drain", "n3", "--http", c.nodes[0]["http"]], check=True)
    say("draining:", row(c))
    if not control:
        c.signal(3, "STOP"); threading.Timer(2.6, c.signal, (3, "CONT")).start()
    deadline = time.time() + 180
    while int((seen := row(c))["copies"]) > 0:
        if time.time() > deadline:
            print("could not stage: the drain did not end"); sys.exit(2)
        time.sleep(.5)
    say("the sign to stop it:", seen)
    c.stop(3, "TERM")
    time.sleep(5)
    count = c.call(0, "GET", "/books/_count")
    say("health:", c.call(0, "GET", "/_cluster/health")[1]["problems"], "count:", brief(count))
    say("forget-node:", brief(c.call(0, "DELETE", "/_nodes/n3")))
if count[0] != 200 or count[1]["count"] != DOCUMENTS:
    print("BUG: _cat/nodes showed 0 replicas on a node that had the only copy of a shard"); sys.exit(1)
print("ok")
