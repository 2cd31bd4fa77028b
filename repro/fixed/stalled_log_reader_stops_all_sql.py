"""Whatever reads one node's log stalls, as a log collector or the disk under a log file may. If that node leads the metadata, the next line that
it logs blocks the thread that answers polls, while Raft keeps it the leader. Every node's lease lapses, and all SQL fails for as long as that lasts (P6).
Here the line comes from an operator's `drain`. The argument `control` leaves the log readable."""
import select, sys
from lib import *

control, stalled = "control" in sys.argv, set()
c = Cluster(); shutil.rmtree(c.dir, ignore_errors=True)
c.nodes = [dict(http=f"127.0.0.1:{PORT + 10 * n + 1}") for n in range(4)]
seeds, pipes = ",".join(f"127.0.0.1:{PORT + 10 * n + 2}" for n in range(3)), [os.pipe() for _ in c.nodes]

def start(n):
    ports = [word for at, name in enumerate(("sql", "http", "transport")) for word in (f"--{name}-port", str(PORT + 10 * n + at))]
    env = dict(c.env, CUTLINE_HEAP="512m", CUTLINE_JAVA_OPTS="-Dcutline.cores=2 " + c.env["CUTLINE_JAVA_OPTS"])
    return subprocess.Popen([f"{PRODUCT}/bin/cutline", "node", "--name", f"n{n}", "--data", f"{c.dir}/n{n}", "--seeds", seeds, *ports], env=env, stdout=pipes[n][1], stderr=pipes[n][1])

def collect(n):
    while True: time.sleep(.1) if n in stalled or not select.select([pipes[n][0]], [], [], .1)[0] else os.read(pipes[n][0], 65536)

def fill(n):
    """Stands for the 64 KB that the node logs before its pipe is full."""
    while True: os.write(pipes[n][1], b"\n")

processes = [start(n) for n in range(4)]
try:
    for n in range(4): spawn(collect, n)
    while any(c.call(n, "GET", "/")[0] == 0 for n in range(3)): time.sleep(.5)
    c.call(0, "POST", "/_cluster/_init?timeout=30s"); c.green()
    while c.call(3, "GET", "/")[0] == 0: time.sleep(.5)
    c.create("t", 4, {"k": "long"}); c.green(); c.load("t", 100, lambda i: {"k": i}); time.sleep(5)
    leader = next(int(row["name"][1:]) for row in c.call(0, "GET", "/_cat/nodes?format=json")[1] if row["cut_assembler"] == "true"); other = (leader + 1) % 3
    if not control: stalled.add(leader); spawn(fill, leader); time.sleep(1)
    say(f"n{leader} leads the metadata. Draining n3:", brief(c.call(other, "PUT", "/_nodes/n3/_drain", timeout=30)))
    failed, end = 0, time.time() + 45
    while time.time() < end:
        reply = c.sql(other, "SELECT count(*) FROM t"); failed += reply[0] != 200; time.sleep(1)
    say(f"{failed} queries to n{other} failed. The last:", brief(reply))
finally:
    for process in processes: process.kill(); process.wait()
    shutil.rmtree(c.dir, ignore_errors=True)
print(f"BUG: one node's stalled log made {failed} queries to another node fail" if failed else "ok"); sys.exit(bool(failed))
