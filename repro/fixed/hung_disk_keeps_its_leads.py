"""Promise 6: when one node is slowed by any amount, no query to another fails, and writes and cuts resume within 5 s.
One node's disk hangs: syncs and directory listings in its data folder wait, as on a dead network mount. It goes on sending
heartbeats, keeps all that it leads, and commits nothing. Needs gcc."""
import sys
from lib.links import *

SHIM = r'''
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The file CONTROL holds "folder mode milliseconds". While it does, calls on that folder take that long, or wait until it goes. */
static void disk(const char *path, int fd, char kind) {
  char text[600], folder[512], mode[16], link[64], target[1024]; long millis;
  for (;;) {
    int control = syscall(SYS_openat, AT_FDCWD, CONTROL, O_RDONLY); if (control < 0) return;
    long n = syscall(SYS_read, control, text, sizeof text - 1); syscall(SYS_close, control); if (n <= 0) return; text[n] = 0;
    if (sscanf(text, "%511s %15s %ld", folder, mode, &millis) != 3 || !strchr(mode, kind)) return;
    if (!path) { sprintf(link, "/proc/self/fd/%d", fd); n = readlink(link, target, sizeof target - 1); if (n < 0) return; target[n] = 0; path = target; }
    if (strncmp(path, folder, strlen(folder))) return;
    if (millis >= 0) { usleep(millis * 1000); return; }
    usleep(100000);
  }
}
int fsync(int fd) { disk(0, fd, 's'); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { disk(0, fd, 's'); return syscall(SYS_fdatasync, fd); }
DIR *opendir(const char *path) { disk(path, -1, 'd'); return ((DIR *(*)(const char *)) dlsym(RTLD_NEXT, "opendir"))(path); }
DIR *fdopendir(int fd) { disk(0, fd, 'd'); return ((DIR *(*)(int)) dlsym(RTLD_NEXT, "fdopendir"))(fd); }
'''
CONTROL = f"{SCRATCH}/disk-{PORT}"
def sound_disks():
    if os.path.exists(CONTROL): os.remove(CONTROL)
def bad_disk(folder, calls, millis):
    open(CONTROL + ".next", "w").write(f"{os.path.realpath(folder)}/ {calls} {millis}"); os.rename(CONTROL + ".next", CONTROL)
sound_disks()
subprocess.run(["gcc", "-shared", "-fPIC", "-w", f'-DCONTROL="{CONTROL}"', "-xc", "-", "-o", CONTROL + ".so"], input=SHIM.encode(), check=True)
os.environ["LD_PRELOAD"] = CONTROL + ".so"

with Cluster(3, "512m") as c:
    small_shop(c)
    say("healthy:", watch(c, [0, 1, 2], 5))
    bad = assembler(c); sound = [n for n in range(3) if n != bad]
    bad_disk(c.nodes[bad]["data"], "sd", -1); say(f"the disk of n{bad}, which leads the metadata, hangs")
    time.sleep(35)
    query = c.sql(sound[0], "SELECT count(*) FROM o JOIN s USING (k)"); say("35 s later, a query to another node:", brief(query))
    status, bulk = c.bulk(sound[1], "o", [(i, {"k": 1}) for i in range(100)])
    failed = [i["index"] for i in bulk["items"] if i["index"]["status"] >= 300] if status == 200 else [bulk]
    say(f"a bulk to another node: {len(failed)} of 100 failed", failed[:1]); say("the metadata is led by", [n["name"] for n in c.call(sound[0], "GET", "/_cat/nodes?format=json")[1] if n["master"] == "*"])
    sound_disks()
    if query[0] != 200 or query[1]["cut"]["age_ms"] > 10000 or failed:
        print(f"BUG: 35 s after one disk hung, a query to another node gives {brief(query, 140)}, and {len(failed)} of 100 writes fail"); sys.exit(1)
    print("ok")
