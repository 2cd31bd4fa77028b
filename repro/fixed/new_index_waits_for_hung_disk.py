"""An index is created while the disk of one node of three hangs. A new group needs every voter, and no node could take that one's place,
so the index took no write for about a minute (P6). With the argument `control` the disk is sound. Needs gcc."""
import sys
from lib import *

HUNG = f"{SCRATCH}/hung-{PORT}"
SHIM = r'''
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void await(int fd) {
  char link[64], path[1024] = {0}; sprintf(link, "/proc/self/fd/%d", fd); readlink(link, path, sizeof path - 1);
  while (strstr(path, "/n2/") && !access(HUNG, F_OK)) usleep(100000);
}
int fsync(int fd) { await(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { await(fd); return syscall(SYS_fdatasync, fd); }
'''
os.makedirs(SCRATCH, exist_ok=True)
if os.path.exists(HUNG): os.remove(HUNG)
subprocess.run(["gcc", "-shared", "-fPIC", "-w", f'-DHUNG="{HUNG}"', "-xc", "-", "-o", HUNG + ".so"], input=SHIM.encode(), check=True)
c = Cluster(3, "512m")
c.env["LD_PRELOAD"] = HUNG + ".so"
with c:
    c.green()
    if "control" not in sys.argv: open(HUNG, "w").close()
    time.sleep(10)
    say("creating it:", brief(c.call(0, "PUT", "/t", {}, timeout=20)))
    write = c.call(0, "PUT", "/t/_doc/1", {}, timeout=10)
    if os.path.exists(HUNG): os.remove(HUNG)
if write[0] != 201:
    print(f"BUG: beside one hung disk of three, a write to an index that was created 20 s before gave {brief(write, 140)}"); sys.exit(1)
print("ok")
