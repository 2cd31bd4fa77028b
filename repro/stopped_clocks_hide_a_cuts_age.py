"""A cut holds every write acknowledged more than age_ms before the query began (Q1). A hypervisor may stop all of a guest's clocks while it is paused. A node that wakes
from that, before it has heard from any other, gives an old cut a young age. A library stands in for the hypervisor."""
import sys
from lib import *

SOURCE = open(os.path.dirname(os.path.abspath(__file__)) + "/../acceptance/src/test/resources/suspend.c").read() + """
#include <string.h>
/* The node looks the function up in the C library itself. */
void *dlsym(void *in, const char *name) {
    static void *(*real)(void *, const char *);
    if (!real) real = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
    return in != RTLD_NEXT && !strcmp(name, "clock_gettime") ? (void *) clock_gettime : real(in, name);
}"""
library, slept, PAUSE = f"{SCRATCH}/stopped-{PORT}.so", f"{SCRATCH}/slept-{PORT}", 12
subprocess.run(["gcc", "-shared", "-fPIC", "-Wl,-Bsymbolic", "-o", library, "-xc", "-", "-ldl"], check=True, input=SOURCE.replace("if (clock == CLOCK_MONOTONIC)", "if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)").encode())
open(slept, "wb").write(bytes(8))
c = Cluster(2, "400m", "-Dcutline.cores=2"); c.env |= {"LD_PRELOAD": library, "SUSPENDED": slept}
with c:
    c.create("t", 1, {"k": "long"}, replicas=1); c.green()
    while c.sql(0, "SELECT count(*) FROM t")[0] != 200: time.sleep(.2)
    for n in 0, 1: c.signal(n, "STOP")
    time.sleep(PAUSE)
    with open(slept, "r+b") as f: f.write(struct.pack("q", (PAUSE - 1) * 10 ** 9))
    c.signal(0, "CONT"); status, reply = c.sql(0, "SELECT age_ms FROM cutline.cuts"); say(brief((status, reply)))
if status == 200 and reply["rows"] and reply["rows"][0][0] < PAUSE * 1000: print(f"BUG: after a pause of {PAUSE} s the cut is said to be {reply['rows'][0][0]} ms old"); sys.exit(1)
print("ok")
