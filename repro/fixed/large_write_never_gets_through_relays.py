"""A write has 20 s to be saved, but on its way to a relay only 1.5 s. Among 18 sound nodes, a document that takes 2 s to send is saved if its leader is
a neighbour in the grid. If it is not, the document is sent again and again, and the client gets 503, on every try."""
from lib.large import *
entry = 9; links = SomeLinks(entry)
with large_cluster() as c:
    c.green(); near, far = None, None
    for attempt in range(30):
        index = f"i{attempt}"; c.create(index, 1, {"k": "long"}); c.green()
        copies = c.call(0, "GET", f"/_cat/shards/{index}?format=json")[1]
        hosts = {int(copy["node"][1:]) for copy in copies}; leader = next(int(copy["node"][1:]) for copy in copies if "p" in copy.values())
        if entry not in hosts and leader in neighbours(c, entry): near = index
        elif entry not in hosts and in_order(c).index(leader) % 5 < 2: far = index
        if near and far: break
    else: cannot_stage("found no near and far leader")
    def write(index, size):
        began = time.time(); reply = c.call(entry, "PUT", f"/{index}/_doc/1", {"k": 1, "pad": "x" * size})
        say(f"{size} bytes to the {'near' if index == near else 'far'} leader took {time.time() - began:.1f} s:", brief(reply)); return reply[0] in (200, 201)
    if not all(write(index, 2_000_000) for index in (near, far)): cannot_stage("a write failed on full links")
    say(f"each connection from n{entry} now carries 1 MB/s"); links.rate = {(entry, n): 1e6 for n in range(NODES)}
    if not write(near, 2_000_000): cannot_stage("the write that is not relayed failed")
    if not [write(far, 2_000_000) for _ in range(2)].count(True):
        print("BUG: a document that takes 2 s to send is never acknowledged where it is relayed"); sys.exit(1)
    print("ok")
