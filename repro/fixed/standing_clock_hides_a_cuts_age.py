"""`age_ms` holds on a node whose clocks stand still while it runs (Q1, O37; bug 371). Its peers' clocks are right.

Each round stops the clocks of one node, writes through another, and reads there. Needs root, gcc, nftables and iproute2."""

import time

from lib.clocks import Clocks
from lib.promise_lab import Lab, enter, now, say, spawn
from lib.verdict import end

enter()
lab = Lab(3, "500m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1")
clocks = Clocks(lab)
lab.found()
lab.create("t", 3, {"k": "long"})
lab.fill("t", [(0, {"k": 0})])
acknowledged = [0.0]
hidden = [0.0]


def write(node: int, until: float) -> None:
    while now() < until:
        if lab.call(node, "PUT", "/t/_doc/0", {"k": len(acknowledged)}, 1)[0] == 200:
            acknowledged.append(now())
        time.sleep(0.02)


def ask(node: int) -> None:
    asked = now()
    status, reply = lab.sql(node, "SELECT max(k) FROM t", 2)
    if status == 200 and reply["rows"][0][0] + 1 < len(acknowledged):
        hidden.append(asked - acknowledged[reply["rows"][0][0] + 1] - reply["cut"]["age_ms"] / 1000)


for still in lab.nodes:
    lab.green()
    writer = spawn(write, lab.others(still)[0], now() + 7)
    began = now()
    while writer.is_alive():
        if clocks[still].rate and now() > began + 2:
            clocks[still].run_at(0)
        spawn(ask, still)
        time.sleep(0.05)
    clocks.mend()
    say(f"after n{still}, at most {max(hidden):.3f} s were hidden")
if max(hidden) > 0.005:
    end(f"BUG: an answer lacks a write that is {max(hidden):.2f} s older than its age_ms allows", 1)
end("ok", 0)
