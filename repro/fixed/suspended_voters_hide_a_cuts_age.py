"""A host suspends most of the metadata's voters, and on waking they give old cuts as fresh (Q1, Q4, G4, O37; beside bug 706).

The other nodes run on, stay in reach and acknowledge writes. No link is cut. Queries reach the suspended nodes as they wake.
By default two of four nodes are suspended, and the others are 700 ms away. With `seven` it is three of seven, and 30 ms.
A number gives another distance in milliseconds. With `control` the nodes are paused for as long, but their clocks go on.
Needs root, gcc, nftables and iproute2.
"""

import sys
import time
from typing import Any

from lib.clocks import Clocks
from lib.promise_lab import Http, Lab, enter, now, say, spawn
from lib.verdict import end, must

enter()
NODES = 7 if "seven" in sys.argv else 4
DISTANCE = next((int(word) for word in sys.argv[1:] if word.isdigit()), 30 if NODES == 7 else 700)
lab = Lab(NODES, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", name="voters")
clocks = Clocks(lab)
lab.found()
for each in range(NODES):
    must(f"t{each}", lab.create(f"t{each}", 1, {"k": "long"}))
    lab.fill(f"t{each}", [("a", {"k": 0})])
lab.green()
time.sleep(5)
voters = [n for n in lab.nodes if "\ncutline_shard_replicas" in lab.call(n, "GET", "/metrics")[1]]
placement = lab.placement()


def targets(hosts: list[int]) -> list[tuple[str, int]]:
    """Indices that keep their majority, each with the suspended node that has a replica of it."""
    return [(index, min(on & set(hosts))) for (index, _), on in placement.items() if len(on & set(hosts)) == 1]


most = len(voters) // 2 + 1
guests = max(((voters * 2)[at : at + most] for at in range(len(voters))), key=lambda hosts: len(targets(hosts)))
rest, asked = lab.others(*guests), targets(guests)
say("voters", voters, "suspended", guests, "asked", asked)
if not asked:
    end("could not stage: no index keeps its majority", 2)
connections = [Http(lab, n) for _, n in asked]
replies: dict[int, tuple[float, tuple[int, Any]]] = {}


def ask(at: int) -> None:
    replies[at] = now(), connections[at].call("POST", "/_sql", {"query": f"SELECT k FROM {asked[at][0]}"})


def set_apart() -> None:
    for far in rest:
        lab.delay(far, DISTANCE)


if DISTANCE <= 100:
    # All along, so that the nodes of one host are each other's quickest peers.
    set_apart()
for _ in range(10):
    for at in range(len(asked)):
        ask(at)
    time.sleep(0.2)
since = clocks.freeze(guests)
for index, _ in asked:
    must(f"a write to {index}", lab.call(rest[0], "PUT", f"/{index}/_doc/a", {"k": 1}))
acknowledged = now()
time.sleep(33)
if DISTANCE > 100:
    set_apart()
askers = [spawn(ask, at) for at in range(len(asked))]
time.sleep(0.2)
if "control" in sys.argv:
    for n in guests:
        lab.signal(n, "CONT")
else:
    clocks.thaw(guests, since)
for asker in askers:
    asker.join()

wrong = []
for at, (began, (status, reply)) in replies.items():
    say(asked[at], status, (reply["rows"], reply["cut"]) if status == 200 else str(reply)[:200])
    if status == 200 and reply["rows"] != [[1]] and reply["cut"]["age_ms"] / 1000 < began - acknowledged:
        wrong.append(f"age_ms {reply['cut']['age_ms']} without a write of {began - acknowledged:.0f} s before")
if wrong:
    end(f"BUG: {len(wrong)} of {len(asked)} answers hid their cut's age, such as {wrong[0]}", 1)
end("ok", 0)
