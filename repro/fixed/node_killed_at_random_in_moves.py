"""Promises 5 and 6 during moves. One node of four is drained at a time, so an index's group moves, and the metadata's too. At a random step the leader,
the newcomer or the leaver is killed. The index must take a write again without that node. The node then returns with its
disk or with none. In the end every replica must have every acknowledged write. Arguments: the number of rounds, and a seed."""
import glob, random, sys
from lib import *

ROUNDS, SEED = int(sys.argv[1]) if sys.argv[1:] else 12, int(sys.argv[2]) if sys.argv[2:] else 1
STUCK = 15
random.seed(SEED)
acknowledged, entry, done = set(), [0], threading.Event()

def write(c, n, ids, timeout):
    s, r = c.bulk(n, "t", [(i, {"v": 1, "note": "x" * 500}) for i in ids], timeout)
    ok = [item["index"]["_id"] for item in r["items"] if item["index"]["status"] in (200, 201)] if s == 200 else []
    acknowledged.update(ok); return len(ok) == len(ids)

def writer(c):
    batch = 0
    while not done.is_set(): batch += 1; write(c, entry[0], [f"w{batch}-{i}" for i in range(20)], 25); time.sleep(.02)

def shards(c, n): return [r for r in c.call(n, "GET", "/_cat/shards?format=json")[1] if r["node"]]
def copies(c, n, of): return int(c.call(n, "GET", "/_cat/nodes?format=json")[1][of]["copies"])

def wait_for(what, condition):
    began = time.time()
    while not condition():
        if time.time() - began > 120: print(f"BUG: {what} within 120 s"); sys.exit(1)
        time.sleep(.2)

def await_changes(c, n, count):
    """A move changes the voters four times, within some milliseconds of each other, so a kill at a random time would seldom meet one."""
    file, = glob.glob(f"{c.nodes[n]['data']}/groups/*/log/voters"); seen, began = open(file, "rb").read(), time.time()
    while count and time.time() - began < 10:
        try: now = open(file, "rb").read()
        except OSError: return
        count -= now != seen; seen = now; time.sleep(.0005)

def drain(c, n, node, method): wait_for("the drain was not taken", lambda: c.call(n, method, f"/_nodes/n{node}/_drain")[0] == 200)

with Cluster(4, "400m") as c:
    spare = 3; drain(c, 0, spare, "PUT"); c.create("t", 1, {"v": "long"}); c.green()
    load, waits = spawn(writer, c), []
    for round_ in range(ROUNDS):
        wait_for("the move did not end", lambda: copies(c, 0, spare) == 0)
        leaver = random.choice([n for n in range(4) if n != spare])
        leader = int(random.choice([r for r in shards(c, 0) if r["prirep"] == "p"])["node"][1:])
        role, victim = random.choice([("leader", leader), ("leader", leader), ("newcomer", spare), ("leaver", leaver)])
        entry[0] = n = random.choice([n for n in range(4) if n != victim])
        drain(c, n, leaver, "PUT"); spawn(drain, c, n, spare, "DELETE")
        step = random.randrange(4); await_changes(c, leader, step); time.sleep(random.uniform(0, .01 if step else 1))
        c.signal(victim, "KILL"); killed = time.time()
        while not write(c, n, [f"p{round_}"], STUCK) and time.time() - killed < STUCK: pass
        waits.append(time.time() - killed); wiped = random.random() < .3
        say(f"n{leaver} to n{spare}: the {role} n{victim} killed after {step} changes; writes resumed after {waits[-1]:.1f} s", "; it is wiped" * wiped)
        if waits[-1] >= STUCK: print("BUG: a group does not go on without that node:", c.call(n, "GET", "/_cluster/health")[1].get("problems")); sys.exit(1)
        if wiped: shutil.rmtree(c.nodes[victim]["data"])
        c.start(victim); c.green(victim); spare = leaver
    done.set(); load.join(); wait_for("the move did not end", lambda: copies(c, 0, spare) == 0); c.green(); c.call(0, "POST", "/_refresh")
    held = {row[0] for row in Pg(c, 0).query("SELECT _id FROM t")}
    if acknowledged - held: print(f"BUG: {len(acknowledged - held)} of {len(acknowledged)} acknowledged writes are gone"); sys.exit(1)
    wait_for("the replicas did not agree", lambda: sum(int(r["docs"]) for r in shards(c, 0)) == 3 * len(held))
    say(f"{len(acknowledged)} acknowledged writes, none lost; the longest wait was {max(waits):.1f} s")
    if max(waits) > 5: print("BUG: writes took more than 5 s to resume"); sys.exit(1)
print("ok")
