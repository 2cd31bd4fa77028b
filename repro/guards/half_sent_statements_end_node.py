"""Promise 9: no node exits under a flood. A port takes 8,192 connections whatever the heap, and the first 64 KB of the message that
each is sending are charged to nothing."""
import resource, sys
from lib import *

CLIENTS = 6000
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]; resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
if most < CLIENTS + 500:
    print("could not stage: too few file descriptors"); sys.exit(2)

with Cluster(1, "256m", "-Dcutline.cores=2") as c:
    clients = []
    try:
        for _ in range(CLIENTS): clients.append(Pg(c, 0))
    except OSError: pass
    say(f"{len(clients)} clients have logged in")
    for p in clients:
        try: p.s.settimeout(20); p.s.sendall(b"Q" + struct.pack("!I", 65000) + b" " * 64000)
        except OSError: pass
    end = time.time() + 30
    while c.alive(0) and time.time() < end: time.sleep(.2)
    say("each has sent most of a statement of 65,000 bytes:", brief(c.sql(0, "SELECT 1", timeout=10)))
    if not c.alive(0):
        print("BUG: the node ended:", open(c.nodes[0]["log"]).read().strip().splitlines()[-1][:100]); sys.exit(1)
print("ok")
