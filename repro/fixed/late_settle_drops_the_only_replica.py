"""Cutting off a node may cost time, but no acknowledged write, and a drain loses nothing (W1, O6, O14). An only replica is drained to another node, which is
cut off for 30 s just as it tells the metadata that the move has ended. The move is called off. After the partition the group goes back to the first node,
and since that is still draining, the same move begins again. Then the kernel delivers the old message, from a socket that was closed long ago. It fits
the new move, so the metadata takes that for ended: the only whole replica is dropped, and the index is red with a blank. accept-data-loss leaves it empty.

A restored index stands in for one whose log has been trimmed, and a low recovery_rate for a large one. With `control` the partition begins a second
later. Needs root, nftables and iproute2: packets are really dropped, and nothing but TCP delays the message."""

import base64
import glob
import os
import sys
import time
from pathlib import Path
from typing import Any

from lib.promise_lab import Lab, enter, now, say

enter()
DOCUMENTS = 600


def end(verdict: Any, status: Any) -> None:
    print(verdict)
    sys.exit(status)


def must(what: str, reply: Any) -> None:
    if reply[0] != 200:
        end(f"could not stage: {what}: {reply}", 2)


def replicas(index: str = "t") -> Any:
    return {
        row["node"]: row["state"] for row in lab.call(0, "GET", "/_cat/shards?format=json")[1] if row["index"] == index
    }


lab = Lab(3, "500m")
lab.opts = f"-Dcutline.cores=1 -Dcutline.recovery_rate=150kb -Dcutline.snapshot_root={lab.mem}"
lab.found()
must("the index", lab.create("t", 1, {"k": "long"}, number_of_replicas=0))
lab.fill("t", ((i, {"k": i, "pad": base64.b64encode(os.urandom(8000)).decode()}) for i in range(DOCUMENTS)))
must("the repository", lab.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
must("the snapshot", lab.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", timeout=90))
must("the deletion", lab.call(0, "DELETE", "/t"))
must("the restore", lab.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", timeout=90))
lab.green()
source = int(next(iter(replicas()))[1:])
taker = lab.others(source, lab.aim("assembler", None))[0]
# The third node gets another index, so that the planner chooses this taker.
for index in "a", "b":
    must("another index", lab.create(index, 1, {"k": "long"}, number_of_replicas=0))
for index in "a", "b":
    if f"n{taker}" in replicas(index):
        must("its deletion", lab.call(0, "DELETE", f"/{index}"))
(folder,) = glob.glob(f"{lab.data(source)}/groups/*/log")
log = Path(folder.replace(lab.data(source), lab.data(taker)))
lab.disk[taker].set(40)
must("the drain", lab.call(0, "PUT", f"/_nodes/n{source}/_drain"))
say(f"t moves from n{source} to n{taker}")
# Two entries remove the source, and each names the taker once more than the source. With the second, the taker needs nobody to finish.
deadline, lowest = now() + 120, 0
while True:
    try:
        entries = b"".join(file.open("rb").read(16384) for file in log.glob("*/current/log_*"))
    except FileNotFoundError:
        continue
    lead = entries.count(f"\n\x02n{taker}".encode()) - entries.count(f"\n\x02n{source}".encode())
    lowest = min(lowest, lead)
    if entries and lead == lowest + 2:
        break
    if now() > deadline:
        end("could not stage: the move did not end", 2)
    time.sleep(0.001)
if "control" in sys.argv:
    time.sleep(1)
# It is held only for as long as nft takes to start.
lab.signal(taker, "STOP")
lab.split([taker], lab.others(taker))
lab.signal(taker, "CONT")
began = now()
say(f"n{taker} is cut off")
time.sleep(30)
lab.heal()
say("the partition is over")
seen = None
while now() < began + 150 and seen != {f"n{taker}": "STARTED"}:
    if seen != (seen := replicas()):
        say(seen)
    if glob.glob(f"{lab.data(source)}/forgotten/*") and now() > began + 90:
        break
    time.sleep(0.5)
status, reply = lab.call(0, "GET", "/t/_count")
if status == 200 and reply["count"] == DOCUMENTS:
    end("ok", 0)
say(lab.call(0, "GET", "/_cluster/health")[1]["problems"])
say("in the source's forgotten/:", len(glob.glob(f"{lab.data(source)}/forgotten/*")))
say("accept-data-loss:", lab.call(0, "POST", "/t/_accept_data_loss", timeout=120))
left = lab.call(0, "GET", "/t/_count")[1].get("count")
end(
    f"BUG: a drain and a partition of 30 s left the index red with every node up. After accept-data-loss it has {left} of {DOCUMENTS} documents",
    1,
)
