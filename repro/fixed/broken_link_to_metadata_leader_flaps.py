"""Promise 6: when one node is cut off from some of its peers, no query sent to another node fails. Among 18 nodes, the link between the metadata's leader
and one other node breaks. That node finds a way round, forgets it after 10 s, and so on for ever: it is listed as down every 15 s, and its queries on a new field fail."""
from lib.large import *
links = SomeLinks(9, 5)
with large_cluster() as c:
    c.green(); c.create("o", 1, {"k": "long"}); c.green(); c.load("o", 10, lambda i: {"k": i})
    top = assembler(c); hosts = {int(copy["node"][1:]) for copy in c.call(0, "GET", "/_cat/shards?format=json")[1]}
    # Like most nodes of a large cluster, it has no other business with the leader.
    fit = [n for n in links.chosen if top not in [n, *branches(c)[n], *neighbours(c, n)] and not {n, top} <= hosts]
    if not fit: cannot_stage("both nodes have other business with the leader")
    node = fit[0]
    if c.sql(node, "SELECT count(k) FROM o")[0] != 200: cannot_stage("a query failed before the fault")
    time.sleep(12); say(f"breaking the link between the leader, n{top}, and n{node}"); links.split(node, [top])
    began = time.time(); failures, threads = [], []
    def add_and_ask(i):
        if c.call(top, "PUT", "/o/_mapping", {"properties": {f"f{i}": {"type": "long"}}})[0] == 200:
            reply = c.sql(node, f"SELECT count(f{i}) FROM o")
            if reply[0] != 200: failures.append(i); say(brief(reply, 130))
    times_down = lambda: open(c.nodes[top]["log"]).read().count(f"Node n{node} at {c.nodes[node]['transport']} is down")
    time.sleep(8); at_first = times_down()
    while time.time() < began + 55: threads.append(spawn(add_and_ask, len(threads))); time.sleep(.3)
    for t in threads: t.join()
    again = times_down() - at_first
    if failures or again:
        print(f"BUG: from 8 s after the link broke, n{node} was listed as down {again} more times, and {len(failures)} of {len(threads)} queries to it failed"); sys.exit(1)
    print("ok")
