"""returning_node_slows_the_others.py [shared|slowed] [JOINS_A_SECOND]
Promise 6: with one node in trouble, no query to another fails. Each of three nodes has two cores. One is killed, and the other two get 90% of the joins
that they can answer, beside 3,200 writes a second. The third returns, and is then wiped and rebuilt. Its warm-up and its recovery got their queries refused.
The capacity is measured for 8 s and varies by a fifth, so give a rate to compare two builds.
With `shared`, the third returns on the cores of the other two, and so is sure to slow them.
With `slowed`, they get 60%, and other processes take most of their cores for 7 s as it returns. It is then not wiped."""
import sys; from lib import *
JOINS = [f"SELECT {what} FROM big x JOIN big y ON x.k = y.k AND x.i < y.i WHERE x.k < {keys}" for what, keys in (("count(*)", 20), ("max(x.i)", 4), ("min(x.i)", 8))]
SHARED, SLOWED = "shared" in sys.argv, "slowed" in sys.argv; sys.argv = [word for word in sys.argv if word not in ("shared", "slowed")]
CORES = sorted(os.sched_getaffinity(0))
if len(CORES) < 6: print("could not stage: it needs six cores"); sys.exit(2)
def doc(i): return {"i": i, "t": f"w{i % 977} w{i % 5003} {i:040d}"}
def pin(pid, n): subprocess.run(["taskset", "-apc", ",".join(map(str, CORES[2 * n:2 * n + 2])), str(pid)], capture_output=True)
with Cluster(3, "1g", "-Dcutline.cores=2 -XX:ActiveProcessorCount=2") as c:
    c.create("big", 6, {"i": "long", "k": "long"}); c.create("log", 12, {"i": "long", "t": "text"}); c.green()
    c.load("big", 60000, lambda i: {"i": i, "k": i % 150}); c.load("log", 200000, doc)
    outcomes, written, stop, failed = [], [], threading.Event(), []
    def ask(n):
        began = time.time(); reply = c.sql(n % 2, JOINS[n // 2 % 3], 20, cache=False); outcomes.append((time.time(), time.time() - began, reply))
    def write(n):
        at, due = 200000 + n * 10 ** 7, time.time()
        while not stop.wait(max(0, due - time.time())):
            status, reply = c.bulk(n % 2, "log", [(i, doc(i)) for i in range(at, at + 200)]); at += 200; due = max(due + .25, time.time())
            if status == 200 and not reply["errors"]: written.append(time.time())
    def loop(n):
        while time.time() < began + 40: ask(n); n += 2
    def offer(rate):
        began, n = time.time(), 0
        while not stop.wait(max(0, began + n / rate - time.time())): spawn(ask, n); n += 1
    def phase(name, action):
        began = time.time(); action(); some = [o for o in outcomes if o[0] >= began]; bad = [reply for _, _, reply in some if reply[0] != 200]
        say(f"{name}: {len(bad)} of {len(some)} failed, the slowest took {max(took for _, took, _ in some):.1f} s,",
            f"{200 * sum(at >= began for at in written) / (time.time() - began):.0f} writes/s"); return bad
    def bring_back(): os.sched_setaffinity(0, CORES[:4] if SHARED else CORES[4:6]); c.start(2); os.sched_setaffinity(0, CORES[4:6]); c.green(); time.sleep(6)
    def bring_back_slowed():
        spawn(c.start, 2); time.sleep(4)
        for core in CORES[:4] * 6: subprocess.Popen(["taskset", "-c", str(core), "timeout", "7", "sh", "-c", "while :; do :; done"], start_new_session=True)
        time.sleep(30)
    def wipe(): c.stop(2); shutil.rmtree(c.nodes[2]["data"]); bring_back()
    for n in range(4): spawn(write, n)
    began = time.time(); loops = [spawn(loop, n) for n in range(12)]
    time.sleep(22); c.stop(2); pin(c.nodes[0]["pid"], 0); pin(c.nodes[1]["pid"], 1); os.sched_setaffinity(0, CORES[4:6])      # n2 will inherit these
    for t in loops: t.join()
    capacity = sum(began + 32 <= t < began + 40 and reply[0] == 200 for t, _, reply in outcomes) / 8; say(f"two nodes answer {capacity:.1f}/s")
    spawn(offer, float(sys.argv[1]) if sys.argv[1:] else (.6 if SLOWED else .9) * capacity)
    if phase("away", lambda: time.sleep(20 if SLOWED else 8)): print("could not stage: two nodes do not bear that rate"); sys.exit(2)
    failed = phase("returning", bring_back_slowed) if SLOWED else phase("returning", bring_back) + phase("wiped", wipe); stop.set()
if failed: print(f"BUG: {len(failed)} queries to sound nodes failed: {brief(failed[0], 160)}"); sys.exit(1)
print("ok")
