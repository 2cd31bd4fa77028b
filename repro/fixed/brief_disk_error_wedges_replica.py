"""A replica's folder gives errors for 3 s while it replays its log: one read waits that long and then fails, and other calls fail at once. So the replica
is already being closed when the read fails. Ratis's applying thread then spins for ever, the closing waits for it, and the replica is never opened again (O3).
A short lack of open files can do the same. Arguments: the number of nodes, 1 or 3, and `control` to let that read succeed in the end."""
import sys
from lib import *

HICCUP = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <asm/fcntl.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
static volatile int begun, failing;
int open64(const char *path, int flags, int mode) {
  char thread[16]; prctl(PR_GET_NAME, thread);
  if (failing && strstr(path, "/log/")) { errno = EIO; return -1; }
  if (!begun && strstr(thread, "@group") && strstr(path, "/log/") && strstr(path, "/current/log_") && (flags & O_ACCMODE) == O_RDONLY) {
    begun = failing = 1; write(2, "the hiccup begins\n", 18); sleep(3); failing = 0;
    if (READ_FAILS) { errno = EIO; return -1; }
  }
  return ((int (*)()) dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}'''
nodes, control = 3 if "3" in sys.argv else 1, "control" in sys.argv
os.makedirs(SCRATCH, exist_ok=True); library = f"{SCRATCH}/hiccup-{PORT}.so"
subprocess.run(["gcc", "-w", "-shared", "-fPIC", f"-DREAD_FAILS={int(not control)}", "-xc", "-", "-o", library], input=HICCUP.encode(), check=True)

with Cluster(nodes, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"}, replicas=nodes - 1); c.green(); c.load("t", 200, lambda i: {"k": i})
    for _ in range(40): c.call(0, "POST", "/t/_update/none", {"doc": {"pad": "x" * 500_000}})       # an update that finds no document fills only the log
    c.stop(0); c.env["LD_PRELOAD"] = library; c.start(0)
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")[1]; say("health:", health["status"], health.get("problems"))
    c.signal(0, "QUIT"); time.sleep(2); log = open(f"{c.dir}/n0.log").read()
    if "the hiccup begins" not in log: print("could not stage: the log was not replayed"); sys.exit(2)
    for thread in log.split("\n\n"):
        if '-StateMachineUpdater"' in thread and "State: RUNNABLE" in thread: say("running:", thread.split(" tid=")[0])
print("ok" if health["status"] == "green" else "BUG: a replica is still closed a minute after its disk failed for 3 s"); sys.exit(health["status"] != "green")
