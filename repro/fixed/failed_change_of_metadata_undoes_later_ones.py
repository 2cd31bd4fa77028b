"""A change of an alias or a template that was answered with 503 is applied after later ones that were acknowledged (M7, B6; the rest of bug 121).

A node reaches the metadata's leader only through a third, which is paused with the requests in its socket, and then loses that link too.
The client gets 503, sends the same again, and then newer ones, and all are acknowledged. The third node wakes and passes the old requests on.
The alias and the template go back, so that acknowledged
documents are no longer found under the alias. With `slow` there is one fault in place of those two: the node's packets are 45 s late.
With `control` nothing is sent during the fault. Needs root, nftables and iproute2.
"""

import sys
import time
from typing import Any

from lib.promise_lab import Lab, enter, now, say, spawn
from lib.verdict import end

enter()
INDICES = ("v0", "v1", "v2")


def point_alias(n: int, to: str) -> int:
    actions = [{"add": {"index": index, "alias": "live"}} for index in INDICES]
    actions += [{"remove": {"index": index, "alias": "live"}} for index in INDICES if index != to]
    return int(lab.call(n, "POST", "/_aliases", {"actions": actions})[0])


def put_template(n: int, to: str) -> int:
    return int(lab.call(n, "PUT", "/_index_template/feed", {"index_patterns": [f"{to}-*"]})[0])


CHANGES = (point_alias, put_template)
lab = Lab(4, "500m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1")
lab.found()
for name in INDICES:
    lab.create(name, 1, {"k": "long"})
if lab.green() is None or {change(0, "v0") for change in CHANGES} != {200}:
    end("could not stage: the first changes failed", 2)
leader = lab.aim("assembler", None)
third, *_, node = lab.others(leader)
if "slow" in sys.argv:
    put_template(node, "v0")
    lab.delay(node, 45_000)
else:
    lab.split([node], lab.others(node, third))
    time.sleep(10)
    if put_template(node, "v0") != 200:
        end("could not stage: the node found no way round", 2)
    lab.signal(third, "STOP")
began = now()
if "control" not in sys.argv:
    failed: list[int] = []
    requests = [spawn(lambda change: failed.append(change(node, "v1")), change) for change in CHANGES]
    time.sleep(0.3)
    if "slow" not in sys.argv:
        lab.split([node], [third])
    for request in requests:
        request.join()
    say(f"n{node} has answered", failed)
    if set(failed) != {503}:
        end("could not stage: the requests did not fail", 2)
if "slow" not in sys.argv:
    lab.heal()
later = [change(leader, to) for to in ("v1", "v2") for change in CHANGES]
later.append(lab.call(leader, "PUT", "/live/_doc/1", {"k": 1})[0])
say("the same requests, then newer ones, and a document:", later)
if set(later) != {200, 201}:
    end("could not stage: the later requests failed", 2)
lab.signal(third, "CONT")
wrong: dict[str, Any] = {}
while now() < began + 55 and len(wrong) < len(CHANGES):
    time.sleep(1)
    status, reply = lab.call(leader, "GET", "/live/_doc/1")
    if status == 404:
        wrong["alias"] = f"the alias went back to {reply.get('_index')}, and an acknowledged document gets 404"
    status, reply = lab.call(leader, "GET", "/_index_template/feed")
    if status == 200 and "v2-*" not in str(reply):
        wrong["template"] = "the template went back"
end(*(("BUG: " + "; ".join(wrong.values()), 1) if wrong else ("ok", 0)))
