"""Promise 6: when one node is cut off from some of its peers, no query sent to another node fails, and cuts resume within 5 s.
Among 18 nodes, a relay of cuts loses every link but the one to the assembler. It keeps its branch for as long as that lasts: the sound
nodes below it get no cuts, and if one of them leads a shard, no node gets a cut of that index."""
from lib.large import *
JOIN = "SELECT count(*) FROM o JOIN s USING (k)"
links = SomeLinks(9, 5)
with large_cluster() as c:
    c.green(); c.create("o", 2, {"k": "long"}); c.create("s", 1, {"k": "long"}); c.green()
    c.load("o", 500, lambda i: {"k": i % 50}); c.load("s", 50, lambda i: {"k": i})
    top = assembler(c); groups = {}
    for copy in c.call(0, "GET", "/_cat/shards?format=json")[1]: groups.setdefault((copy["index"], copy["shard"]), set()).add(int(copy["node"][1:]))
    # Like most nodes of a large cluster, it has no other business with the assembler.
    fit = [n for n in links.chosen if top not in [n, *branches(c)[n], *neighbours(c, n)] and not any({n, top} <= hosts for hosts in groups.values())]
    if not fit: cannot_stage("both relays have other business with the assembler")
    relay = fit[0]; sound = [n for n in range(NODES) if n != relay]
    if any(c.sql(n, JOIN)[0] != 200 for n in sound): cannot_stage("a query failed before the fault")
    time.sleep(12)
    say(f"n{relay} relays to {branches(c)[relay]}, and now reaches only the assembler, n{top}")
    links.split(relay, [n for n in sound if n != top])
    began = time.time(); ages, failures, threads = {n: 0 for n in sound}, [], []
    def ask(n):
        s, r = c.sql(n, JOIN, cache=False)
        if s == 200: ages[n] = max(ages[n], r["cut"]["age_ms"])
        else: failures.append((n, brief((s, r), 260)))
    while time.time() < began + 40:
        for n in sound: threads.append(spawn(ask, n)); time.sleep(.15)
    for t in threads: t.join()
    listed = next(n for n in c.call(top, "GET", "/_cat/nodes?format=json")[1] if n["name"] == f"n{relay}")
    say(f"n{relay} is listed as", "up" if "up" in listed.values() else "down")
    late = {n: age for n, age in ages.items() if age > 10000}
    say("oldest cut, by node:", ages)
    if failures: say("first failure:", *failures[0])
    if failures or late:
        print(f"BUG: cuts stopped on sound nodes {sorted(late)}, and {len(failures)} of {len(threads)} queries failed, on nodes {sorted({n for n, _ in failures})}"); sys.exit(1)
    print("ok")
