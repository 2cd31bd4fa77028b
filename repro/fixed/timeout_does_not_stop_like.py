"""statement_timeout ends a statement, and no query harms another's (promises 8 and 9). docs/reference/sql.md admits that `translate`, and LIKE with
a `_` after a `%`, take the product of two lengths and cannot be stopped. A few such statements of 100 bytes, long timed out and from clients
that have gone, keep the nodes' cores for hours, and later queries hang or are refused."""
import glob, sys
from lib import *

SLOW = "SELECT count(*) FROM t WHERE repeat('x', 2000000 + k::int) LIKE '%' || repeat('x_', 500000) || 'y%xx'"

def seconds(stat): return sum(map(int, stat.rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")

def cpu(pid):
    """The process's seconds, and by thread those of the JVM's compilers, which on a few cores are busy for half a minute after a start."""
    compilers = {}
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        try: stat = open(path).read()
        except OSError: continue
        if "(C1 CompilerThre)" in stat or "(C2 CompilerThre)" in stat: compilers[path] = seconds(stat)
    return seconds(open(f"/proc/{pid}/stat").read()), compilers

def seconds_since(pid, total, compilers):
    total_now, compilers_now = cpu(pid)
    return total_now - total - sum(now - compilers.get(thread, 0) for thread, now in compilers_now.items())

with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 6, {"k": "long"}); c.green(); c.load("t", 60, lambda i: {"k": i})
    def light(n): began = time.time(); reply = c.sql(n, "SELECT count(*) FROM t", timeout=15, cache=False); return reply, round(time.time() - began, 1)
    if any(light(n)[0][0] != 200 for n in range(3)): print("could not stage: no answer from a healthy cluster"); sys.exit(2)
    outcomes = set()
    def ask(n):
        p = Pg(c, n); p.s.settimeout(8); p.query("SET statement_timeout = '1s'")
        try: outcome = p.query(SLOW)
        except OSError: outcome = "no reply"
        outcomes.add(str(outcome)[:90]); p.s.close()
    for _ in range(6):
        for t in [spawn(ask, n) for n in range(3)]: t.join()
    say("18 statements with a timeout of 1 s:", outcomes); time.sleep(15)
    before = [cpu(n["pid"]) for n in c.nodes]; time.sleep(5)
    cores = [round(seconds_since(n["pid"], *earlier) / 5, 1) for n, earlier in zip(c.nodes, before)]
    say("cores in use on each node, 15 s after the last client left:", cores)
    failed = 0
    for n in range(3):
        reply, took = light(n); failed += reply[0] != 200
        say(f"SELECT count(*) on node {n}, after {took} s: {brief(reply, 160)}")
    say("health:", c.call(0, "GET", "/_cluster/health")[1].get("status"))
if failed or max(cores) > .5: print(f"BUG: statements that had timed out still hold {cores} cores, and a query fails or hangs on {failed} of 3 nodes"); sys.exit(1)
print("ok")
