"""Q1, O37: the `age_ms` of a named cut goes by wall clocks, so a node whose clock is behind calls an old cut fresh.

A cut holds every write acknowledged more than `age_ms` before the query, and wall clocks may be set to anything.
With the argument `control` the clock is left alone. With `restart` the node is started again.
With `reboot` it also loses what it knew by the clock of its boot, and must then give no age. Needs gcc.
"""

import os
import struct
import subprocess
import sys
import time
from pathlib import Path

from lib import PORT, SCRATCH, Cluster
from lib.verdict import end, must

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
static volatile int *behind;
__attribute__((constructor)) static void begin(void) { behind = mmap(0, 4, PROT_READ, MAP_SHARED, open(KNOB, O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, t); if (behind && id == CLOCK_REALTIME) t->tv_sec -= *behind; return result;
}"""
KNOB = f"{SCRATCH}/clock-{PORT}"
knob = os.open(KNOB, os.O_RDWR | os.O_CREAT)
os.pwrite(knob, bytes(4), 0)
command = ["gcc", "-shared", "-fPIC", "-w", f'-DKNOB="{KNOB}"', "-xc", "-", "-o", f"{KNOB}.so"]
subprocess.run(command, input=SHIM.encode(), check=True)
os.environ["LD_PRELOAD"] = f"{KNOB}.so"

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    must("name:", c.call(0, "PUT", "/_cuts/kept", {"indices": ["t"]}))
    must("write:", c.bulk(0, "t", [(1, {"k": 1})]))
    time.sleep(10)
    if "control" not in sys.argv:
        os.pwrite(knob, struct.pack("i", 60), 0)
    if "restart" in sys.argv or "reboot" in sys.argv:
        c.stop(0)
        if "reboot" in sys.argv:
            Path(c.nodes[0]["data"], "sightings").unlink(missing_ok=True)
        c.start(0)
        c.green()
    answer = c.sql(0, "SELECT count(*) FROM t", cut="kept")
    must("10 s later:", answer)
age = answer[1]["cut"]["age_ms"]
if age is None and "reboot" not in sys.argv:
    end("BUG: the age is unknown, though the clock of this boot reaches back to the naming", 1)
if age is not None and age < 10000 and answer[1]["rows"] == [[0]]:
    end(f"BUG: a cut that is said to be {age} ms old lacks a write that was acknowledged 10 s ago", 1)
end("ok", 0)
