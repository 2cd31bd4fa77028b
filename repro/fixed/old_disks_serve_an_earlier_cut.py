"""An answer is exact at its cut, or an error (promise 1). Two voters of a group return with old disks, and the replicas that would have shown that were
paused and lack the last writes. New writes then take the lost ones' numbers. The metadata has no leader just then, so no assembler notices, and a replica that
never restarted answers at the last cut with rows that are not in it. That replica is the third voter, or with the argument `learner`, a learner."""
import glob, sys
from lib import *

learner = sys.argv[1:] == ["learner"]
with Cluster(6 + learner, "300m", "-Dcutline.cores=1 -Dcutline.keep_recent_queries=0s") as c:
    c.green()
    meta = {n for n, node in enumerate(c.nodes) if glob.glob(f"{node['data']}/groups/*")}     # with three of these five away, no old disk would open
    for t in (f"t{i}" for i in range(12)):
        c.create(t, 1, {"v": "long"}, replicas=2 + learner)
        hosts = {int(row["node"][1:]): row for row in c.call(0, "GET", "/_cat/shards?format=json")[1] if row["index"] == t}
        voters = sorted(n for n in hosts if hosts[n]["learner"] == "false")
        spare = sorted({0, 1, 2} - set(hosts))[:2]
        if len(spare) == 2 and len(meta & set(hosts)) <= 2: break
    else: print("could not stage: no group lies beside the metadata's voters"); sys.exit(2)
    old, asker = voters[-2:], min(set(range(len(c.nodes))) - set(hosts) - set(spare)); paused = [n for n in hosts if n not in old]
    say("old disks:", old, "paused:", paused, "the metadata's voters:", sorted(meta))
    def write(n, ids, v):
        while (r := c.bulk(n, t, [(i, {"v": v}) for i in ids], 25))[0] != 200 or r[1]["errors"]: time.sleep(.1)
    write(asker, ["kept"], 1); c.green(asker); time.sleep(1)
    for n in old: c.signal(n, "STOP"); shutil.copytree(c.nodes[n]["data"], f"{c.dir}/old{n}"); c.signal(n, "CONT")
    for n in paused: c.signal(n, "STOP")
    time.sleep(8); write(asker, ["lost"], 10)
    while (right := c.sql(asker, f"SELECT sum(v) FROM {t}", freshness="latest"))[0] != 200: time.sleep(.2)
    for n in old: c.stop(n); shutil.rmtree(c.nodes[n]["data"]); os.rename(f"{c.dir}/old{n}", c.nodes[n]["data"])
    for n in old: c.start(n)
    say("the old disks are back"); began = time.time()
    problems = lambda: [p for p in c.call(asker, "GET", "/_cluster/health")[1]["problems"] if f"[{t}]" in p]
    while sum("has restarted" in p for p in problems()) < 2:
        if time.time() > began + 25: print("could not stage:", problems()); sys.exit(2)
    say("the metadata loses its majority")
    for n in spare: c.signal(n, "STOP")
    for n in paused: c.signal(n, "CONT")
    writer = spawn(write, old[0], ["new"], 1000); wrong, began = None, time.time()
    told = []     # asked from the start, since health names no index once the node's lease has lapsed
    def watch():
        while time.time() < began + 9: told.extend(problems()); time.sleep(.2)
    watcher = spawn(watch)
    while not wrong and time.time() < began + 9:
        r = c.sql(asker, f"SELECT sum(v) FROM {t}", timeout=9, cache=False, max_staleness="5min")
        assert r[0] != 400, r
        if r[0] == 200 and r[1]["rows"] != right[1]["rows"]: wrong = r
    say("before the loss:", brief(right), "; after it:", brief(r))
    if not wrong and not writer.is_alive(): print("BUG: the group took a write before it was checked against the cuts"); sys.exit(1)
    watcher.join()
    if not wrong and not any("has yet to show" in p or "has lost writes" in p for p in told): print("could not stage: the group has no leader:", told); sys.exit(2)
if wrong: print(f"BUG: the sum at the last cut is {right[1]['rows']}, and the answer is {wrong[1]['rows']}"); sys.exit(1)
print("ok")
