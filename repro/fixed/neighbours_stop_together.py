"""`age_ms` and `max_staleness` hold on nodes whose clocks go wrong while right clocks are in their reach (Q1, Q4, O37; bug 440).

A host suspends its two guests, of five nodes. They are each other's nearest peer, since the other three are 30 ms away, or with
`near` no further. Those go on taking writes. With `four` there are only two others.
With `slow`, one node's clocks run at 2% instead. Needs root, gcc, nftables and iproute2.
"""

import sys
import time

from lib.clocks import Clocks
from lib.promise_lab import Lab, enter, now, say, spawn
from lib.verdict import end

enter()
SLOW, PAUSE = "slow" in sys.argv, 8
lab = Lab(3 if SLOW else 4 if "four" in sys.argv else 5, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1")
clocks = Clocks(lab)
lab.found()
lab.create("t", 1, {"k": "long"})
lab.fill("t", [(0, {"k": 0})])
lab.green()
holders = sorted(lab.placement()["t", 0])
guests = holders[:1] + lab.others(*holders)[:1]
acknowledged = [0.0]
hidden = [0.0]


def write(until: float) -> None:
    while now() < until:
        if lab.call(holders[1], "PUT", "/t/_doc/0", {"k": len(acknowledged)}, 1)[0] == 200:
            acknowledged.append(now())
        time.sleep(0.02)


def ask(node: int) -> None:
    asked = now()
    status, reply = lab.sql(node, "SELECT coalesce(max(k), 0) FROM t", 15)
    if status == 200 and reply["rows"][0][0] + 1 < len(acknowledged):
        hidden.append(asked - acknowledged[reply["rows"][0][0] + 1] - reply["cut"]["age_ms"] / 1000)


def keep_asking(seconds: float) -> None:
    until, askers = now() + seconds, []
    while now() < until:
        askers += [spawn(ask, node) for node in guests]
        time.sleep(0.05)
    for asker in askers:
        asker.join()


if not SLOW and "near" not in sys.argv:
    for far in lab.others(*guests):
        lab.delay(far, 30)
for _ in range(3):
    writer = spawn(write, now() + PAUSE + 6)
    keep_asking(4)
    before = len(acknowledged)
    if SLOW:
        clocks[guests[0]].run_at(0.02)
        keep_asking(PAUSE)
    else:
        since = clocks.freeze(guests)
        time.sleep(PAUSE - 0.2)
        waiting = spawn(keep_asking, 1)
        time.sleep(0.2)
        clocks.thaw(guests, since)
        waiting.join()
    writer.join()
    clocks.mend()
    say(f"{len(acknowledged) - before} writes meanwhile. At most {max(hidden):.3f} s were hidden")
    lab.green()
if max(hidden) > 0.015:
    end(f"BUG: an answer lacks a write that is {max(hidden):.2f} s older than its age_ms allows", 1)
end("ok", 0)
