"""An adoption with no doubts lacks no acknowledged write (O59; bug 370). The node with the last writes is down meanwhile.

    old        of the other two voters, one had been down, and one comes back on an old disk
    override   an only replica was given up by accept-data-loss, and its group went on elsewhere

Needs root, nftables and iproute2."""

import sys
import time

from lib import volumes
from lib.promise_lab import Lab, enter, say
from lib.verdict import end, must

enter()
case = sys.argv[1]
lab = Lab(3, "500m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1")
lab.found()
lab.create("t", 1, {"k": "long"}, number_of_replicas=0 if case == "override" else 2)
lab.fill("t", [(0, {"k": 0})])
lab.green()
away = min(lab.placement()["t", 0])
first, second = lab.others(away)
lab.kill(away)
time.sleep(5)
if case == "override":
    say(lab.tool("admin", "accept-data-loss", "t", "--http", lab.http(first)))
    time.sleep(3)
    (last,) = lab.placement()["t", 0]
else:
    volumes.snapshot(lab, first)
    last = second
if any(lab.call(first, "PUT", f"/t/_doc/{i}", {"k": i})[0] != 201 for i in range(1, 8)):
    end("could not stage: a write failed", 2)
must("the deletion", lab.call(first, "DELETE", "/t"))
lab.start(away)
lab.green()
if case == "old":
    volumes.roll_back(lab, first)
    lab.start(first)
    lab.green()
time.sleep(3)
lab.kill(last)
time.sleep(5)
listed = lab.call(away, "GET", "/_adopt")[1]
say(listed)
status, reply = lab.call(
    away, "POST", f"/_adopt/{listed['indices'][0]['source']}?as=back&wait_for_completion", None, 90
)
say(status, reply)
if status == 200 and not reply["doubts"]:
    found = lab.call(away, "POST", "/back/_mget", {"ids": [str(i) for i in range(1, 8)]})[1]["docs"]
    if missing := sum(not each["found"] for each in found):
        end(f"BUG: the adoption had no doubts, and lacks {missing} acknowledged writes", 1)
end("ok", 0)
