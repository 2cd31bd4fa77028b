"""A cut holds every write acknowledged more than age_ms before the query began (Q1). A hypervisor may stop all of a guest's clocks while it is paused. A node that wakes
from that, before it has heard from any other, gives an old cut a young age. With the argument `wall`, the wall clock stops too, and the node can only decline to give an age."""
import sys
from lib import hypervisor
from lib import *

PAUSE = 12
c = Cluster(2, "400m", "-Dcutline.cores=2"); c.env |= hypervisor.environment(wall_clock_too=sys.argv[1:] == ["wall"])
with c:
    c.create("t", 1, {"k": "long"}, replicas=1); c.green()
    while c.sql(0, "SELECT count(*) FROM t")[0] != 200: time.sleep(.2)
    for n in 0, 1: c.signal(n, "STOP")
    time.sleep(PAUSE)
    hypervisor.hide(PAUSE - 1)
    c.signal(0, "CONT"); status, reply = c.sql(0, "SELECT age_ms FROM cutline.cuts"); say(brief((status, reply)))
if status == 200 and reply["rows"] and reply["rows"][0][0] is not None and reply["rows"][0][0] < PAUSE * 1000: print(f"BUG: after a pause of {PAUSE} s the cut is said to be {reply['rows'][0][0]} ms old"); sys.exit(1)
print("ok")
