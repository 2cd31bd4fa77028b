"""Promise 6: beside any one faulty node, cuts resume within 5 s.
Now and then one call to one node's disk fails. Each error stops one replica, and if that led, its group is silent until an election.
The node keeps its other leads, so the silences follow one another, and no cut covers all of a query's indices.
With `control` no call fails. Needs root: see promise_lab.py."""
import sys
from lib.promise_lab import *

enter()
lab = Lab(3, "512m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", name="passing-errors"); lab.found(); INDICES = [f"t{i}" for i in range(6)]
for index in INDICES: lab.create(index, 6, {"k": "long"})
if lab.green() is None: print("could not stage:", lab.trouble); sys.exit(2)
bad = lab.aim("leader", None); sound = lab.others(bad)

def write(index):
    c = Http(lab, sound[0])
    while True: c.call("POST", f"/{index}/_bulk", "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"k":1}}\n' for i in range(30))); time.sleep(.1)

def oldest_cut(seconds):
    end, oldest = now() + seconds, 0
    while now() < end:
        status, r = lab.sql(sound[1], " UNION ALL ".join(f"SELECT count(*) FROM {index}" for index in INDICES))
        if status != 200: say(status, r)
        oldest = max(oldest, r["cut"]["age_ms"] if status == 200 else 10 ** 6); time.sleep(.1)
    return oldest

for index in INDICES: spawn(write, index)
oldest_cut(8); say("healthy:", oldest_cut(3), "ms"); ages = []
for chance in (10, 20, 40):
    lab.disk[bad].set(0, 3, 0 if "control" in sys.argv else chance); ages.append(oldest_cut(15)); lab.heal()
    say(f"{chance} in 10,000 changes to the disk of n{bad} fail: the oldest cut was {ages[-1]} ms")
    if ages[-1] > 5000: break
    lab.green(); time.sleep(8)
print(f"BUG: beside one disk with passing errors, a query to another node got a cut of {max(ages)} ms" if max(ages) > 5000 else "ok", flush=True)
os._exit(max(ages) > 5000)
