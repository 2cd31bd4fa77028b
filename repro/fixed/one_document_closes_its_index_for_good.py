"""One document that should get 400 fails every replica of its group, again at every start, and no command brings the index back.

Promised (W11, O3, P5; docs/reference/documents.md): a value that does not fit its field fails that document alone, and the cluster recovers.

What happens: any positive scaling_factor is taken. For one under about 5e-290, FieldValues.scaled's bound is infinite, so a whole number
of over 308 digits passes as Infinity, and `new BigDecimal(Infinity)` throws NumberFormatException. Documents are parsed only after they
are logged, and EntryApplier turns nothing but a CutlineException into a refusal. So all three replicas fail on that entry whenever
they open, and the documents that were acknowledged before it cannot be read any more.

With `control` the factor is 100. With `override` it also shows that a restart and accept-data-loss do not help.
"""

import subprocess
import sys

from lib import PRODUCT, Cluster, brief, say

with Cluster(3, "512m") as c:
    field = {"type": "scaled_float", "scaling_factor": 100 if "control" in sys.argv else 1e-300}
    status, reply = c.call(0, "PUT", "/orders", {"mappings": {"properties": {"n": {"type": "long"}, "size": field}}})
    if status == 400:
        print("ok")
        sys.exit(0)
    if status != 200:
        print("could not stage it:", reply)
        sys.exit(2)
    c.load("orders", 1000, lambda i: {"n": i})
    say("the write:", brief(written := c.call(0, "PUT", "/orders/_doc/x", {"size": 10**309})))
    say("GET of an earlier document:", brief(read := c.call(1, "GET", "/orders/_doc/1")))
    health = c.call(1, "GET", "/_cluster/health")[1]
    say(health["status"], health["problems"][:2])
    if "override" in sys.argv:
        c.cmd("stop")
        c.cmd("start", *c.args)
        say("after a restart:", brief(c.call(1, "GET", "/orders/_doc/1")))
        done = subprocess.run(
            [f"{PRODUCT}/bin/cutline", "admin", "accept-data-loss", "orders", "--http", c.nodes[0]["http"]],
            capture_output=True,
            text=True,
        )
        say("accept-data-loss:", done.returncode, (done.stdout + done.stderr)[:400])
        say("then:", brief(c.call(1, "GET", "/orders/_count")))
if written[0] >= 500 or read[0] != 200:
    print(f"BUG: after one document, the index is {health['status']} and a GET of an earlier one gets {read[0]}")
    sys.exit(1)
print("ok")
