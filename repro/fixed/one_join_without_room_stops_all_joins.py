"""One join by another key, whose join index has no room, stops the usual joins for good.

On nodes with the real size's ratios of rows to memory, the usual mix is answered promptly. Then one query joins orders to buyers, and is
answered. A minute later, with nothing else running, the usual mix must be answered as it was before (promise 9).

`control` leaves that query out. `restart` also restarts both nodes after it. It takes about 8 minutes on 8 cores: see scale_model.py.
"""

import sys
import time

from lib import brief, say
from lib.scale_model import Model
from lib.verdict import end

REGIONS = """SELECT b.region, b.tier, count(*), sum(o.amount_cents) FROM orders o JOIN buyers b ON o.buyer_id = b.buyer_id
             WHERE o.created_at >= '2026-07-01' GROUP BY 1, 2 ORDER BY 1, 2"""

with Model() as c:
    c.warm()
    if "control" not in sys.argv:
        say("one join of orders and buyers:", brief(c.sql(0, REGIONS, timeout=300), 60))
    time.sleep(60)
    if "restart" in sys.argv:
        c.cmd("stop")
        c.cmd("start")
        c.green()
        say("both nodes have restarted")
        time.sleep(60)
    c.show()
    say("the usual mix again")
    c.mix(20)  # A first run may have columns to build again.
    share, p50 = c.mix(40)
    c.show()
    if dead := c.out_of_heap():
        end(f"BUG: {dead} ran out of heap", 1)
    if share < 0.9:
        end(f"BUG: after one join by another key, {share:.0%} of the usual joins are answered", 1)
    end("ok", 0)
