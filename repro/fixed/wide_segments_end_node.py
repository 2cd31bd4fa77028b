"""No write ends a node. But Lucene keeps a description of each field of each segment on the heap, which was charged to nothing.
Here each of 400 shards gets a few documents with all of 1,000 fields. The answers are checked before and after a kill."""
import sys
from lib import *

SHARDS = 400
NAMES = [f"f{i}" for i in range(1000)]
DOCUMENTS = 3 * SHARDS

def right(c):
    c.call(0, "POST", "/_refresh")
    replies = [c.sql(0, q) for q in ("SELECT count(f999), count(DISTINCT f0) FROM t", "SELECT count(*) FROM t WHERE match(f500, 'w7 w1100')")]
    say(*map(brief, replies))
    return [r[0] == 200 and r[1]["rows"] for r in replies] == [[[DOCUMENTS, DOCUMENTS]], [[2]]]

with Cluster(1, "256m", "-Dcutline.cores=2") as c:
    reply = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": SHARDS, "number_of_groups": 1, "number_of_replicas": 0},
                                    "mappings": {"properties": {name: {"type": "text"} for name in NAMES}}})
    assert reply[0] == 200, brief(reply)
    c.green()
    writer = spawn(c.load, "t", DOCUMENTS, lambda i: dict.fromkeys(NAMES, f"w{i}"), 50)
    while c.alive(0) and writer.is_alive(): time.sleep(.5)
    began = time.time()
    while c.alive(0) and time.time() - began < 75: time.sleep(.5)  # Every shard flushes within a minute.
    good = c.alive(0) and right(c)
    if good: c.stop(0); c.start(0); c.green(); good = right(c)
    if not c.alive(0): say(open(c.nodes[0]["log"], errors="replace").read().splitlines()[-1][:100])
print("ok" if good else f"BUG: {DOCUMENTS} documents of 1,000 fields in {SHARDS} shards ended the node, or were not all read"); sys.exit(not good)
