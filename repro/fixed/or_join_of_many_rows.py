"""Q9, K41: a join on OR beside a LIMIT still tries every pair once a side has 200,000 narrow rows, with a heap of 1 GB.

With `control` the sides have 100,000 rows, and the join takes a second or two.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

ROWS = 100_000 if "control" in sys.argv else 200_000
SIDE = f"(SELECT * FROM t ORDER BY id LIMIT {ROWS})"
with Cluster(1, "1g") as c:
    c.create("t", 2, {"id": "long", "mail": "keyword", "phone": "keyword"}, replicas=0)
    c.load("t", 200_000, lambda i: {"id": i, "mail": f"user{i}@example.com", "phone": f"{i:010}"})
    pg = Pg(c, 0)
    pg.query("SET statement_timeout = '30s'; SET cutline.max_queue_wait = 0")
    say("loaded")
    got = pg.query(f"SELECT count(*) FROM {SIDE} x JOIN {SIDE} y ON x.mail = y.mail OR x.phone = y.phone")
    say(got)
if got != [[str(ROWS)]]:
    end(f"BUG: a join of {ROWS:,} rows on two equalities gave {got}", 1)
end("ok", 0)
