"""Q9, Q19: a join on OR computes an equality's side for rows that the AND before it rules out, and fails.

PostgreSQL 15 and fd08bf64 answer. With `control` no row has the value that the guard is there for.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

ODD = -1 if "control" in sys.argv else 7
SIDES = "SELECT count(*) FROM (SELECT * FROM t ORDER BY id LIMIT 200) x JOIN (SELECT * FROM t ORDER BY id LIMIT 250) y"
CASES = [
    (f"{SIDES} ON x.id = y.id OR (y.price <> 'NaN' AND y.price::numeric = x.id)", "200"),
    (f"{SIDES} ON x.id = y.id OR (y.due ~ '^[0-9]{{4}}-' AND y.due::date = date '2020-01-01' + x.id)", "200"),
    ("SELECT count(*) FROM t x LEFT JOIN t y ON x.id = y.id OR (y.price <> 'NaN' AND y.price::numeric = x.id)", "300"),
    ("SELECT count(*) FROM t x JOIN t y ON x.id = y.id OR (y.price <> 'NaN' AND y.price::numeric = x.id)", "300"),
]
failed = 0
with Cluster(1, "1g") as c:
    c.create("t", 2, {"id": "integer", "price": "keyword", "due": "keyword"}, replicas=0)
    odd = {"id": ODD, "price": "NaN", "due": "12/31/2020"}
    c.load("t", 300, lambda i: odd if i == ODD else {"id": i, "price": str(i), "due": "2019-01-01"})
    pg = Pg(c, 0)
    pg.query("SET cutline.max_queue_wait = 0")
    for statement, due in CASES:
        got = pg.query(statement)
        say(statement, "gives", got, "where", due, "is due")
        failed += got != [[due]]
if failed:
    end(f"BUG: {failed} of {len(CASES)} joins failed for a value that their guard rules out", 1)
end("ok", 0)
