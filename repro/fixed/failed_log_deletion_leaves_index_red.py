"""One deletion of an old log file fails with EIO, and no byte is harmed. Ratis ignores that, and later deletes the files after it. At the next
start the gap counts as damage, though all of it lies before the checkpoint, so the index stays red with every write on its disk (O3).
Arguments: the number of nodes, 1 or 3, and `control` to leave out the failure."""
import glob, re, sys
from lib import *

FAIL_ONCE = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
int unlink(const char *path) {
  static int failed;
  if (strstr(path, "/log/") && strstr(path, "/current/log_0-") && !failed++) { errno = EIO; return -1; }
  return ((int (*)()) dlsym(RTLD_NEXT, "unlink"))(path);
}'''
nodes, control = 3 if "3" in sys.argv else 1, "control" in sys.argv
os.makedirs(SCRATCH, exist_ok=True); library = f"{SCRATCH}/fail-once-{PORT}.so"
subprocess.run(["gcc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAIL_ONCE.encode(), check=True)
c = Cluster(nodes, "512m", "-Dcutline.cores=2")
if not control: c.env["LD_PRELOAD"] = library

def files(n):
    names = map(os.path.basename, glob.glob(c.nodes[n]["data"] + "/groups/*/log/*/current/log_[0-9]*"))
    return sorted(tuple(map(int, re.findall(r"\d+", name))) for name in names)

with c:
    c.create("t", 1, {"k": "long"}, replicas=nodes - 1); c.green(); c.load("t", 200, lambda i: {"k": i})
    pad = {"doc": {"pad": "x" * 500_000}}                     # an update that finds no document fills only the log
    for _ in range(80): c.call(0, "POST", "/t/_update/none", pad)
    seen, end = [set() for _ in range(nodes)], time.time() + 180
    while not all(seen[n] - set(files(n)) for n in range(nodes)):
        for n in range(nodes): seen[n].update(files(n))
        if time.time() > end: print("could not stage: no log file was dropped"); sys.exit(2)
        c.call(0, "POST", "/t/_update/none", pad); time.sleep(.5)
    say("the log's files:", files(0), "Health:", c.call(0, "GET", "/_cluster/health")[1]["status"])
    c.env.pop("LD_PRELOAD", None); c.cmd("stop"); c.cmd("start")
    wanted = "green" if nodes > 1 else "yellow"
    health = c.call(0, "GET", f"/_cluster/health?wait_for_status={wanted}&timeout=60s")[1]; count = c.call(0, "GET", "/t/_count")
    say("after a restart:", health["status"], health.get("problems")); say("_count:", brief(count))
if count[0] == 200 and count[1]["count"] == 200: print("ok"); sys.exit(0)
print("BUG: one failed deletion of a log file that nothing needs has left the index red"); sys.exit(1)
