"""W15, W8: a wall clock that jumps to and fro ends tombstones within a minute, and a deleted document returns.

Wall clocks may be set to anything, and a delete holds against older external versions for 10 minutes. But a shard's clock takes up to
20 s of each jump forward, and gives none of it back. Here the leader's clock is by turns right and a minute ahead, for half a second
each, while its shard takes writes. After 33 jumps the tombstone is gone on every replica, and an older version is acknowledged.
With the argument `control` the clock jumps only once. Needs gcc.
"""

import os
import struct
import subprocess
import sys
import time
from typing import Any

from lib import PORT, SCRATCH, Cluster, brief, say

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile int *ahead; static int self;
__attribute__((constructor)) static void begin(void) { int f = open(KNOB, O_RDONLY); self = getpid(); ahead = mmap(0, 4, PROT_READ, MAP_SHARED, f, 0); close(f); }
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, t); if (ahead && id == CLOCK_REALTIME && *ahead == self) t->tv_sec += 60; return result;
}"""
KNOB, LIBRARY = f"{SCRATCH}/clock-{PORT}", f"{SCRATCH}/clock-{PORT}.so"
knob = os.open(KNOB, os.O_RDWR | os.O_CREAT)


def put_ahead(pid: Any) -> Any:
    return os.pwrite(knob, struct.pack("i", pid), 0)


put_ahead(0)
subprocess.run(
    ["gcc", "-shared", "-fPIC", "-w", f'-DKNOB="{KNOB}"', "-xc", "-", "-o", LIBRARY], input=SHIM.encode(), check=True
)
os.environ["LD_PRELOAD"] = LIBRARY

with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    time.sleep(3)

    def older() -> Any:
        return c.call(0, "PUT", "/t/_doc/gone?version=4&version_type=external", {"k": 4})

    if [older()[0], c.call(0, "DELETE", "/t/_doc/gone?version=5&version_type=external")[0], older()[0]] != [
        201,
        200,
        409,
    ]:
        print("could not delete")
        sys.exit(2)
    deleted = time.time()

    def leader() -> Any:
        return next(
            int(row["node"][1:]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1] if row["prirep"] == "p"
        )

    for turn in range(80):
        put_ahead(c.nodes[leader()]["pid"] if turn % 2 == 0 or "control" in sys.argv else 0)
        c.call(0, "PUT", "/t/_doc/other", {"k": turn})
        time.sleep(0.5)
    read, again = c.call(0, "GET", "/t/_doc/gone"), older()
    after = time.time() - deleted
    say("GET:", brief(read))
    say("version 4 again:", brief(again))
    wrong = 200 <= again[0] < 300
print(f"BUG: {after:.0f} s after its delete at version 5, a document came back at version 4" if wrong else "ok")
sys.exit(wrong)
