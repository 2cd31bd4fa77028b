"""Promise 6: with one node in trouble, no query to another fails, and writes and cuts resume within 5 s. The assembler, one of five nodes, loses 20% of its packets,
in spells of 20 s. It is seldom replaced, and some sound node gets no cut from it for over 5 s. That is a matter of chance, so `ok` proves little unless
SPELLS is 40 or more. Needs root: it uses promise_lab.py, for real packet loss."""
import random, sys; sys.dont_write_bytecode = True
from lib.promise_lab import *
enter(); LOSS, SPELLS, lot = int(os.environ.get("LOSS", 20)), int(os.environ.get("SPELLS", 7)), random.Random(1)
AIM, SECONDS = os.environ.get("AIM", "assembler"), int(os.environ.get("SPELL_SECONDS", 20))
lab = Lab(5, "512m", "-Dcutline.cores=1", name="lossy"); lab.found()
lab.create("o", 6, {"k": "long"}); lab.create("s", 3, {"k": "long"}); lab.green()
lab.fill("o", ((i, {"k": i % 50}) for i in range(500))); lab.fill("s", ((i, {"k": i}) for i in range(50)))

def watch(sound, seconds):
    ages, failures, bulks, threads, end = [0], [], [], [], now() + seconds
    def ask():
        status, r = lab.sql(lot.choice(sound), "SELECT count(*) FROM o JOIN s USING (k)", cache=False)
        ages.append(r["cut"]["age_ms"]) if status == 200 else failures.append(f"{status} {str(r)[:200]}")
    def write():
        t0 = now(); status, r = lab.call(lot.choice(sound), "POST", "/o/_bulk", "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"k":{i % 50}}}\n' for i in lot.sample(range(500), 40)))
        bulks.append((t0, now() if status == 200 and not r["errors"] else 1e9))
    while now() < end: threads += [spawn(ask), spawn(write)]; time.sleep(.2)
    for t in threads: t.join()
    return max(ages), max(min(t1 for later, t1 in bulks if later >= t0) - t0 for t0, _ in bulks), failures

watch(lab.nodes, 10); broken = []
for spell in range(SPELLS):
    v = lab.aim(AIM, lot); lab.split([v], lab.others(v), LOSS); age, stall, failures = watch(lab.others(v), SECONDS); lab.heal()
    line = f"{LOSS}% loss at the {AIM}, n{v}: oldest cut {age} ms, writes stalled {stall:.1f} s, {len(failures)} queries failed {failures[:1] or ''}"; say(line)
    if age > 5000 or stall > 5 or failures: broken.append(line); break
    if lab.green() is None: broken.append("not green again"); break
    watch(lab.nodes, 3)
print(f"BUG: in spell {spell + 1}, {broken[0]}" if broken else "ok", flush=True); os._exit(bool(broken))
