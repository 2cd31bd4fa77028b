"""A new group needs all its voters. One of six nodes reaches only the metadata's leader, so it stays listed as up, as a starved node does in a large cluster."""
from lib.large import *

VICTIM, COUNT = 5, 6
links = SomeLinks(VICTIM, nodes=COUNT)
with large_cluster(COUNT) as c:
    c.green(); leader = assembler(c)
    if leader == VICTIM: cannot_stage("the node that is to be cut off leads the metadata")
    links.split(VICTIM, [n for n in range(COUNT) if n not in (leader, VICTIM)])
    made = c.call(leader, "PUT", "/t", {"settings": {"number_of_shards": COUNT, "number_of_groups": COUNT}}, timeout=150); say("PUT /t:", brief(made))
    if made[0] != 200:
        say("health:", brief(c.call(leader, "GET", "/_cluster/health"), 1000))
        print("BUG: one node kept a new index from opening"); sys.exit(1)
    status, reply = c.bulk(leader, "t", [(i, {}) for i in range(100)])
    if status != 200 or reply["errors"]: print("BUG: the index takes no writes:", brief((status, reply))); sys.exit(1)
print("ok")
