"""An acknowledged write lasts until a later one replaces it (P5, W1), and an acknowledged change of an alias holds (M7). The manual says of a 5xx that
the write "may have been applied", and not that it may yet be. A node is cut off for 30 s. A bulk and a change of an alias that it gets just then are
answered with 503. When the network is back and health is green, the same client sends both again to the same node, and then newer ones, and all are
acknowledged. Some 20 s later the documents and the alias go back: the kernel has gone on resending the failed requests from sockets that the node
closed long ago, and the leaders apply them. With `control` nothing is sent during the partition. Needs root, nftables and iproute2."""

import json
import sys
import time
from typing import Any

from lib.promise_lab import Lab, enter, now, say, spawn

enter()
IDS = range(12)


def end(verdict: Any, status: Any) -> None:
    print(verdict)
    sys.exit(status)


def write(version: Any) -> Any:
    """The statuses of the items."""
    body = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{json.dumps({"k": version})}\n' for i in IDS)
    status, reply = lab.call(node, "POST", "/t/_bulk", body)
    return {item["index"]["status"] for item in reply["items"]} if status == 200 else {status}


def alias(action: Any) -> Any:
    return {lab.call(node, "POST", "/_aliases", {"actions": [{action: {"index": "t", "alias": "live"}}]})[0]}


lab = Lab(3, "500m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1")
lab.found()
lab.create("t", 3, {"k": "long"})
lab.fill("t", ((i, {"k": 0}) for i in IDS))
lab.green()
node = (lab.aim("assembler", None) + 1) % 3
write(0)
time.sleep(1)
lab.split([node], lab.others(node))
began = now()
if "control" not in sys.argv:
    failed = set()
    for request in [spawn(lambda: failed.update(write(1))), spawn(lambda: failed.update(alias("add")))]:
        request.join()
    say(f"n{node} is cut off, and has answered", failed)
    if failed != {503}:
        end("could not stage: the requests did not fail", 2)
time.sleep(max(0, began + 30 - now()))
lab.heal()
if lab.green(60) is None:
    end(f"could not stage: not green after the partition: {getattr(lab, 'trouble', '')}", 2)
later = write(1) | alias("add") | write(2) | alias("remove")
say("the partition is over. The same requests, and then newer ones:", later)
if later != {200}:
    end("could not stage: the later requests failed", 2)
wrong: dict[Any, Any] = {}
while now() < began + (70 if wrong else 115):
    status, reply = lab.sql(node, "SELECT count(*) FROM t WHERE k <> 2", freshness="latest")
    if status == 200 and reply["rows"][0][0]:
        wrong["documents"] = (
            f"{reply['rows'][0][0]} of {len(IDS)} acknowledged writes were undone by a bulk that had failed before they were sent"
        )
    if lab.call(node, "GET", "/live/_count")[0] == 200:
        wrong["alias"] = "a removed alias is back"
    if wrong and now() < began + 70:
        say(*wrong)
    time.sleep(4)
end(*(("BUG: " + "; ".join(wrong.values()), 1) if wrong else ("ok", 0)))
