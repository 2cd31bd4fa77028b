"""The wide mix, and then the usual one, on nodes with the real size's ratios of rows to memory.

No node may end (promises 8 and 9), and once the wide mix has stopped the usual one must be answered as it was before (promise 9).

`control` leaves the wide mix out. `no-regions` leaves out its one shape that joins by another key. `beside` runs the usual mix beside it.
It takes about 10 minutes on 8 cores: see scale_model.py.
"""

import sys
import time
from typing import Any

from lib import say
from lib.scale_model import Model
from lib.verdict import end

SHAPES = "trend,matrix,overview,leaders,reach,spread,pivot,largest,strays,words,month_end" + (
    "" if "no-regions" in sys.argv else ",regions"
)

with Model() as c:
    c.warm()
    if "control" not in sys.argv:
        say("the wide mix")
        wide = c.bench(
            "--cluster",
            c.dir,
            "--json",
            f"{c.dir}/wide.json",
            "--skip-load",
            "--query",
            SHAPES,
            "--check-seconds",
            0,
            "--join-rate",
            3,
            "--write-rate",
            2000,
            "--connections",
            100,
            "--warmup",
            0,
            "--duration",
            90,
        )
        if "beside" in sys.argv:
            c.finish(
                c.bench(
                    "alone",
                    "--records",
                    f"{c.dir}/bench",
                    "--cluster",
                    f"{c.dir}/cluster.json",
                    "--connections",
                    32,
                    "--duration",
                    80,
                ),
                95,
            )
            c.finish(wide, 10)
        else:
            c.finish(wide, 105)
        c.show()
        time.sleep(15)
    shares: list[Any] = []
    for _ in range(3):
        if not c.out_of_heap() and max(shares, default=0) < 0.95:
            shares.append(c.mix(40)[0])
            c.show()
    if dead := c.out_of_heap():
        end(f"BUG: {dead} ran out of heap", 1)
    if shares[-1] < 0.9:
        end(
            "BUG: after the wide mix, these shares of the usual joins were answered in each 30 s: "
            + ", ".join(f"{s:.0%}" for s in shares),
            1,
        )
    end("ok", 0)
