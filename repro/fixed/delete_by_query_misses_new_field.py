"""W17, Q22, M1: `_delete_by_query` deletes only what matches, and a search is exact at its cut. Here a node with a slow disk deletes
documents that its query spares, after their writes were acknowledged, and answers 200.

The index is dynamic. One node's disk takes 500 ms for a sync. Two writers put documents on hold through another node, with a field
that is new. The first waits until every node knows the field. The second finds it mapped on its own node, and is acknowledged at once.
Then a clean-up goes to the slow node: delete everything that is not on hold. Its cut has the second write, but its mapping lacks the
field, so it takes the condition to be false for every document. A `_count` with `freshness=latest` is short in the same way.

With the argument `control` no disk is slow. Needs gcc.
"""

import os
import subprocess
import sys
import time

from lib import PORT, SCRATCH, Cluster, say, spawn

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* While the file CONTROL names a folder, each sync in that folder takes half a second. */
static void disk(int fd) {
  char folder[512], link[64], target[1024];
  int control = syscall(SYS_openat, AT_FDCWD, CONTROL, O_RDONLY); if (control < 0) return;
  long n = syscall(SYS_read, control, folder, sizeof folder); syscall(SYS_close, control);
  sprintf(link, "/proc/self/fd/%d", fd);
  if (n > 0 && readlink(link, target, sizeof target) >= n && !memcmp(target, folder, n)) usleep(500000);
}
int fsync(int fd) { disk(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { disk(fd); return syscall(SYS_fdatasync, fd); }
"""
CONTROL = f"{SCRATCH}/slow-disk-{PORT}"
open(CONTROL, "w").close()
subprocess.run(
    ["gcc", "-shared", "-fPIC", "-w", f'-DCONTROL="{CONTROL}"', "-xc", "-", "-o", CONTROL + ".so"],
    input=SHIM.encode(),
    check=True,
)
os.environ["LD_PRELOAD"] = CONTROL + ".so"

lost, short, staged = [], 0, 0
with Cluster(3, "512m") as c:
    assert c.call(0, "PUT", "/orders", {"settings": {"number_of_shards": 3}, "mappings": {"dynamic": True}})[0] == 200
    c.load("orders", 10, lambda i: {"n": i})
    c.green()
    sound = next(
        int(row["name"][1:]) for row in c.call(0, "GET", "/_cat/nodes?format=json")[1] if row["cut_assembler"] == "true"
    )
    slow = (sound + 1) % 3
    if "control" not in sys.argv:
        with open(CONTROL, "w") as f:
            f.write(os.path.realpath(c.nodes[slow]["data"]) + "/")
    for attempt in range(25):
        hold = f"hold_{attempt:02}"
        c.bulk(sound, "orders", [(i, {"n": i}) for i in range(10)])
        time.sleep(1)
        first = spawn(c.call, sound, "POST", "/orders/_update/0", {"doc": {hold: True}})
        while first.is_alive() and hold not in str(c.call(sound, "GET", "/orders/_mapping")):
            time.sleep(0.002)
        if c.call(sound, "POST", "/orders/_update/1", {"doc": {hold: True}})[0] != 200:
            continue
        counts = []
        counter = spawn(
            lambda: counts.append(
                c.call(slow, "POST", "/orders/_count?freshness=latest", {"query": {"term": {hold: True}}})
            )
        )
        status, reply = c.call(
            slow,
            "POST",
            "/orders/_delete_by_query?conflicts=proceed",
            {"query": {"bool": {"must_not": {"term": {hold: True}}}}},
        )
        first.join()
        counter.join()
        staged += status == 200
        found = c.call(sound, "GET", "/orders/_doc/1")[0]
        count = counts[0][1].get("count") if counts[0][0] == 200 else None
        say(
            f"{hold}: the clean-up answered {status} and deleted {reply.get('deleted') if status else None} of 10; {count} counted as on hold; GET of the one on hold: {found}"
        )
        short += count == 0
        if found == 404:
            lost.append(hold)
    os.remove(CONTROL)
if not staged:
    print("no clean-up was answered")
    sys.exit(2)
print(
    f"BUG: {len(lost)} of {staged} clean-ups deleted a document whose hold had been acknowledged, and {short} counts missed it"
    if lost or short
    else "ok"
)
sys.exit(bool(lost or short))
