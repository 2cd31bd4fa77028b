"""A node that returns with an old disk catches up before it answers (promise 7), and an acknowledged write survives a power loss together with
one disk (promise 5). If the cluster grew from one seed, and that seed starts first with a disk from its time alone, it answers from the old data
and acknowledges writes, which are thrown away when the others return. docs/operating/operations.md admits it, and the node only warns in its log."""
import sys
from lib import *

class Manual(Cluster):
    def __init__(self):
        super().__init__(3, opts="-Dcutline.cores=2"); self.env["CUTLINE_HEAP"] = "512m"; self.processes = {}
        self.nodes = [{"name": f"n{n}", "http": f"127.0.0.1:{PORT + 3 * n}", "data": f"{self.dir}/n{n}", "pid": 0} for n in range(3)]
    def __enter__(self):
        shutil.rmtree(self.dir, ignore_errors=True); os.makedirs(self.dir); return self
    def start(self, n):
        self.processes[n] = subprocess.Popen([f"{PRODUCT}/bin/cutline", "node", f"--name=n{n}", f"--data={self.dir}/n{n}", f"--seeds=127.0.0.1:{PORT + 2}",
            f"--http-port={PORT + 3 * n}", f"--sql-port={PORT + 3 * n + 1}", f"--transport-port={PORT + 3 * n + 2}"],
            env=self.env, stdout=open(f"{self.dir}/n{n}.log", "a"), stderr=subprocess.STDOUT)
        self.nodes[n]["pid"] = self.processes[n].pid; until = time.time() + 40
        while time.time() < until and self.alive(n) and self.call(n, "GET", "/", timeout=2)[0] == 0: time.sleep(.2)

with Manual() as c:
    c.start(0); c.call(0, "POST", "/_cluster/_init?timeout=30s"); c.green(); c.create("t", 1, {"k": "long"})
    c.call(0, "PUT", "/t/_doc/a", {"k": 1}); c.stop(0); shutil.copytree(c.nodes[0]["data"], c.dir + "/old"); c.start(0)
    c.start(1); c.start(2)
    s, grown = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    if not c.alive(1) or s != 0 and grown.get("number_of_nodes") == 1: say("no second node is admitted while there is one seed"); print("ok"); sys.exit(0)
    for n in (1, 2, 0): c.green(n)
    if c.call(0, "PUT", "/t/_doc/a", {"k": 2})[0] != 200: print("could not stage"); sys.exit(2)
    for n in range(3): c.stop(n)
    shutil.rmtree(c.nodes[0]["data"]); os.rename(c.dir + "/old", c.nodes[0]["data"]); c.start(0)
    say("the seed alone:", c.call(0, "GET", "/_cluster/health?wait_for_status=yellow&timeout=15s")[1].get("status"))
    read = c.call(0, "GET", "/t/_doc/a", timeout=25); say("GET a, which was last set to 2:", brief(read))
    write = c.call(0, "PUT", "/t/_doc/b", {"k": 3}, timeout=25); say("PUT b:", brief(write))
    c.start(1); c.start(2); health = c.call(1, "GET", "/_cluster/health?wait_for_status=green&timeout=40s")[1]
    after = c.call(1, "GET", "/t/_doc/b"); say("with all three:", health.get("status"), health.get("problems"), "GET b:", brief(after))
    for n in range(3): say(f"through node {n}: a", brief(c.call(n, "GET", "/t/_doc/a", timeout=25), 150), "b", c.call(n, "GET", "/t/_doc/b", timeout=25)[0])
stale, lost = read[0] == 200 and read[1]["_source"]["k"] != 2, write[0] // 100 == 2 and after[0] == 404
if stale or lost: print(f"BUG: the seed answered from its old disk: {stale}; a write that it acknowledged is lost: {lost}"); sys.exit(1)
print("ok")
