"""Promise 6: when one node is killed, no query to another fails, and writes and cuts resume within 5 s.
Nodes go by host names, and the name of the dead one takes 10 s to fail to resolve (a resolver's two tries of 5 s), as when it dies with its
container or its mDNS responder. The others look it up on the threads that carry all their traffic, so they stop hearing each other. Needs gcc."""
import sys
from lib.by_hand import Nodes
from lib.links import *

SHIM = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
  int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || !strstr(name, ".cutline.test")) return real(name, service, hints, found);
  if (!strcmp(name, "n2.cutline.test") && !access(GONE, F_OK)) { sleep(10); return EAI_AGAIN; }
  return real("127.0.0.1", service, hints, found);
}'''
GONE = f"{SCRATCH}/gone-{PORT}"
if os.path.exists(GONE): os.remove(GONE)
subprocess.run(["gcc", "-shared", "-fPIC", "-w", f'-DGONE="{GONE}"', "-xc", "-", "-o", GONE + ".so"], input=SHIM.encode(), check=True)
os.environ["LD_PRELOAD"] = GONE + ".so"

with Nodes(seeds=(0, 1, 2), heap="512m", host=lambda n: f"n{n}.cutline.test") as c:
    for n in range(3): c.launch(f"n{n}", flags=("--bind=127.0.0.1", f"--advertise=n{n}.cutline.test"))
    c.found(); small_shop(c)
    c.stop(2); time.sleep(6)
    say("n2 is dead, and its name still resolves:", watch(c, [0, 1], 5))
    open(GONE, "w").close(); began, worst, failures, asked = time.time(), 0, [], 0
    while time.time() < began + 75:
        asked += 1; reply = c.sql(asked % 2, "SELECT count(*) FROM o JOIN s USING (k)", cache=False)
        if reply[0] == 200: worst = max(worst, reply[1]["cut"]["age_ms"])
        else: failures.append(brief(reply)); say(failures[-1])
        time.sleep(.3)
    os.remove(GONE)
    if failures or worst > 8000: print(f"BUG: while the dead node's name was slow to resolve, cuts aged {worst} ms, and {len(failures)} of {asked} queries to the others failed"); sys.exit(1)
    print("ok")
