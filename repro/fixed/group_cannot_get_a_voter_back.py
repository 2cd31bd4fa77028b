"""Replicas are meant to be filled and rebuilt by themselves. But a leader that was elected in the middle of removing a voter can never add that node
again, and after one try can make no change of voters at all. The group stays short of a replica, on a healthy cluster, until its leader is restarted.
A leader asks the voters before it removes one, so the voter that stays must stall just after it has answered. Needs gcc."""
import glob, sys
from lib.links import *

def holders(c, n, index): return [int(r["node"][1:]) for r in c.call(n, "GET", "/_cat/shards?format=json")[1] if r["index"] == index and r["node"]]
def replicas(c, n, index, count): return c.call(n, "PUT", f"/{index}/_settings?force=true", {"number_of_replicas": count})

def term(c, n, index): return c.call(n, "PUT", f"/{index}/_doc/0", {"v": 0})[1].get("_primary_term")
def logs(c, n): return {file: os.stat(file).st_mtime_ns for file in glob.glob(f"{c.nodes[n]['data']}/groups/*/log/**/log_inprogress_*", recursive=True)}

links = Links(3)
with Cluster(3, "512m") as c:
    for index in "abc": c.create(index, 1, {"v": "long"})
    c.green()
    metadata = int(next(n for n in c.call(0, "GET", "/_cat/nodes?format=json")[1] if "*" in n.values())["name"][1:])
    index = next((i for i in "abc" if holders(c, 0, i)[1] != metadata), None)
    if not index: print("no index is laid out as needed"); sys.exit(2)
    c.load(index, 100, lambda i: {"v": i})
    leader, stayer, leaver = holders(c, 0, index)
    say(f"n{leaver}'s replica is being removed, and n{stayer} stalls for 2.5 s just then")
    first = term(c, leader, index); time.sleep(1); before, began = logs(c, leader), time.time()
    links.delay[leader, stayer] = .2; lowering = spawn(replicas, c, leader, index, 1)
    while logs(c, leader) == before and time.time() < began + 30: time.sleep(.002)
    c.signal(stayer, "STOP"); links.heal(); time.sleep(2.5); c.signal(stayer, "CONT"); lowering.join()
    began = time.time()
    while holders(c, leader, index) != [leader, stayer]:
        if time.time() - began > 30: print("another replica was removed:", holders(c, leader, index)); sys.exit(2)
        time.sleep(.2)
    if term(c, leader, index) == first: print("could not stage: there was no election during the removal"); sys.exit(2)
    say("number_of_replicas back to 2:", brief(replicas(c, leader, index, 2)))
    s, health = c.call(leader, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    say(health["status"], health["problems"])
    for n in range(3):
        for line in [l.strip() for l in open(f"{c.dir}/n{n}.log") if "must wait: java" in l][:2]: say(f"n{n}:", line[line.index("must wait"):][:110])
    if health["status"] != "green": print("BUG: a minute later, with every node up, the index still has two replicas of three"); sys.exit(1)
print("ok")
