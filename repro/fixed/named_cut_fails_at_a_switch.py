"""`PUT /_cuts/NAME` of the present names a cut in a healthy cluster, also when a reshape switches meanwhile (N1, R1, R5). Three clients
name and delete cuts while an index is switched back and forth. With `control` the reshape is kept, and makes no further switch."""

import collections
import re
import sys
import time

from lib import Cluster, say, spawn
from lib.verdict import end, must

outcomes: collections.Counter[str] = collections.Counter()
with Cluster(1, "600m") as c:
    c.create("t", 2, {"n": "long"}, replicas=0)
    c.load("t", 100, lambda n: {"n": n})
    must("the reshape", c.call(0, "POST", "/t/_reshape?wait_for_completion", {"settings": {"number_of_shards": 3}}))
    until = time.time() + 25

    def name_cuts(name: str) -> None:
        while time.time() < until:
            status, reply = c.call(0, "PUT", f"/_cuts/{name}", {"indices": ["t"]})
            outcomes["made" if status == 200 else f"{status} " + re.sub(r"\d+", "N", reply["error"]["reason"])] += 1
            while c.call(0, "DELETE", f"/_cuts/{name}")[0] not in (200, 404):
                time.sleep(0.1)

    clients = [spawn(name_cuts, name) for name in "abc"]
    switches = 0
    while time.time() < until and "control" not in sys.argv:
        way = "_switch" if switches % 2 else "_revert"
        switches += c.call(0, "POST", f"/t/_reshape/{way}?wait_for_completion")[0] == 200
        time.sleep(0.5)
    for client in clients:
        client.join()
say(switches, "switches", dict(outcomes))
if failed := outcomes.total() - outcomes["made"]:
    end(f"BUG: {failed} of {outcomes.total()} named cuts failed beside {switches} switches", 1)
end("ok", 0)
