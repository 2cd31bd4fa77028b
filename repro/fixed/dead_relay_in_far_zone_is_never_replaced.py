"""Promise 6: when any one node is killed, no query sent to another node fails, and cuts resume within 5 s. Among 31 nodes, a third are 50 ms from the
assembler there and back, and the cluster is well. A relay of cuts among them is killed. No deputy ever takes its place, and the nodes below it, but for four, get no cut again."""
from lib.large import *
COUNT = 31; links = SomeLinks(0, nodes=COUNT)
with large_cluster(COUNT) as c:
    c.green(); c.create("o", 1, {"k": "long"}); c.green(); c.load("o", 10, lambda i: {"k": i})
    if assembler(c) != 0: cannot_stage("n0 is not the assembler")
    far = in_order(c)[20:]; relay = far[-1]; asked = [0, *branches(c)[relay]]
    def watch(seconds):
        began = time.time(); ages, failures, threads = {n: 0 for n in asked}, [], []
        def ask(n):
            s, r = c.sql(n, "SELECT count(*) FROM o", cache=False)
            if s == 200: ages[n] = max(ages[n], r["cut"]["age_ms"])
            else: failures.append((n, brief((s, r), 200)))
        while time.time() < began + seconds:
            for n in asked: threads.append(spawn(ask, n)); time.sleep(.2)
        for t in threads: t.join()
        say("oldest cut, by node:", ages, *failures[:1]); return {n for n, age in ages.items() if age > 10000}, failures, len(threads)
    links.delay = {link: .025 for n in far for link in ((0, n), (n, 0))}
    late, failures, _ = watch(15)
    if late or failures or assembler(c) != 0: cannot_stage("the cluster is not well before the fault")
    c.green(); say(f"killing n{relay}, which relays to {branches(c)[relay]}"); c.stop(relay)
    late, failures, sent = watch(36)
    say(f"n{relay} is listed as", next(n for n in c.call(0, "GET", "/_cat/nodes?format=json")[1] if n["name"] == f"n{relay}")["state"])
    if late or failures: print(f"BUG: cuts stopped on sound nodes {sorted(late)}, and {len(failures)} of {sent} queries failed"); sys.exit(1)
    print("ok")
