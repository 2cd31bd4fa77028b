"""A reshape of the small side of a join stops the usual joins, on nodes that have room for one join index.

On nodes with the real size's ratios of rows to memory, the usual mix runs while `suppliers` is reshaped from 64 shards to 32.
An index can be reshaped while it is queried, and a switch may hold joins for about a second. So joins must go on being answered, and
once the reshape has ended the mix must be answered as it was before.

`control` leaves the reshape out. It takes about 12 minutes on 8 cores: see scale_model.py.
"""

import sys
import time

from lib import brief, say, spawn
from lib.scale_model import Model
from lib.verdict import end

with Model() as c:
    c.warm()
    stage = ["none"]

    def follow() -> None:
        while True:
            s, r = c.call(0, "GET", "/suppliers/_reshape", timeout=10)
            if s == 200 and r.get("stage") != stage[0]:
                stage[0] = r.get("stage")
                say("the reshape is", brief((s, r), 300))
            time.sleep(1)

    if "control" not in sys.argv:
        reply = c.call(0, "POST", "/suppliers/_reshape", {"settings": {"number_of_shards": 32}})
        if reply[0] != 200:
            end(f"could not stage: {brief(reply)}", 2)
        spawn(follow)
    shares, began = [], time.time()
    while (
        time.time() - began < (420 if "control" not in sys.argv else 120)
        and stage[0] != "keeping"
        and not c.out_of_heap()
    ):
        shares.append(c.mix(40, 100)[0])
        c.show()
    for _ in range(3):
        if not c.out_of_heap():
            shares.append(c.mix(40, 100)[0])
            c.show()
    if dead := c.out_of_heap():
        end(f"BUG: {dead} ran out of heap in a reshape, at the stage {stage[0]}", 1)
    if min(shares) < 0.7:
        end(
            f"BUG: beside a reshape, which is now {stage[0]}, these shares of the joins were answered in each 30 s: "
            + ", ".join(f"{s:.0%}" for s in shares),
            1,
        )
    end("ok", 0)
