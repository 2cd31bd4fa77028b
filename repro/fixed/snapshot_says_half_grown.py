"""An index grows from one replica to three. The power fails, and the node that had the only replica loses its disk. The new leader, whose disk is slow,
is replaying the first step of that growth as it sends the snapshot, which so names the joint voters {it} -> {it, another}. Ratis elects the old voter
of such a pair without a vote. The two sound nodes restart just then, the wiped one has the newest term, and wins the recovery election (P5).
With the argument `alone` the leader has replayed one step less, and with `control` all of them. Needs root: see promise_lab.py."""
import glob, re
from lib.promise_lab import *

def files(n, pattern): return glob.glob(f"{lab.data(n)}/groups/*/{pattern}")
def end(code, words): print(words, flush=True); os._exit(code)
def until(what, condition, limit=60):
    began = now()
    while not (result := condition()):
        if now() > began + limit: end(2, f"could not stage: {what}")
        time.sleep(.002)
    return result
def voters(n):
    """The new and the old voters that the node has stored."""
    stored = b"".join(open(file, "rb").read() for file in files(n, "log/voters"))
    return tuple(sorted(map(int, re.findall(tag + rb"\x06\n\x02n(\d)", stored))) for tag in (b"\n", b"\x12"))

enter()
lab = Lab(3, "600m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", name="half-grown"); lab.found()
lab.create("books", 1, {"n": "long", "pad": "keyword"}, number_of_replicas=0); lab.green()
first = next(n for n in lab.nodes if files(n, "log")); sound = lab.others(first)
for _ in range(26): lab.fill("books", [("pad", {"pad": os.urandom(10000).hex()})] * 100)
lab.signal(first, "TERM"); lab.process[first].wait(); lab.start(first); lab.green()
until("the log was not cut", lambda: not files(first, "log/*/current/log_0-*"))
for _ in range(40): lab.fill("books", [("pad", {})])   # Room for its own entries before that of the joint voters. With none, the shard has no leader instead.
lab.call(first, "PUT", "/books/_settings", {"number_of_replicas": 2})
until("no growth", lambda: all(voters(n) == ([0, 1, 2], []) for n in lab.nodes))
lab.fill("books", [(i, {"n": i}) for i in range(100)]); say(f"100 writes acknowledged by three replicas; n{first} had the first")
lab.power_off(*lab.nodes); lab.wipe(first)
for n in lab.nodes: lab.start(n)
until("no new replica", lambda: files(first, "log"))
for n in sound: lab.disk[n].set(150)
leader, = until("no snapshot", lambda: [n for n in sound if files(n, "scratch/*-*-*-*-*")])
lab.signal(first, "STOP"); say(f"n{leader} begins a snapshot, with voters {voters(leader)}")
if "control" in sys.argv: time.sleep(4)
else: until("the leader had checkpointed", lambda: voters(leader) == ([first], []) if "alone" in sys.argv else voters(leader)[1] == [first], 8)
for n in sound: lab.disk[n].set(4000)
lab.signal(first, "CONT"); say(f"its disk stalls, with voters {voters(leader)}")
told = until("nothing was installed", lambda: voters(first)[0] and voters(first))
lab.kill(*sound); lab.heal(); say(f"n{first} was told {told}, and the others are killed")
time.sleep(6)
for n in sound: lab.start(n)
well = lab.green(45); say("green" if well is not None else lab.trouble)
statuses = [lab.call(sound[0], "GET", "/books/_doc/0", timeout=10)[0]]
if statuses[0] in (200, 404): statuses = [lab.call(sound[0], "GET", f"/books/_doc/{i}", timeout=10)[0] for i in range(100)]
say(str(lab.sql(sound[0], "SELECT count(n) FROM books", 15))[:200])
if 404 in statuses: end(1, f"BUG: {statuses.count(404)} of 100 acknowledged writes are gone")
if well is None or set(statuses) != {200}: end(1, f"BUG: the index has not recovered; reads give {set(statuses)}")
end(0, "ok")
