"""A subquery fails for a row that never reaches it, after over 16 MB of rows that come in no fixed order (Q19).

Two runs may happen to begin with the same rows. With `control` the rows are narrow, and so all are held back.
"""

import sys

from lib import Cluster, Pg
from lib.verdict import end

ROWS = 200_000
WIDTH = 1 if "control" in sys.argv else 400
GUARDED = """(SELECT bool_and(CASE WHEN (SELECT n < 9) THEN (SELECT max(n * m) FROM (VALUES (2), (3)) b (m)) > 0 END)
              FROM (VALUES (1), (2000000000)) a (n))"""

with Cluster(1) as c:
    c.create("orders", 16, {"id": "long"}, replicas=0)
    c.load("orders", ROWS, lambda i: {"id": i})
    pg = Pg(c, 0)
    for _ in range(5):
        answer = pg.query(f"SELECT id, repeat('x', {WIDTH}) FROM orders UNION ALL SELECT 0, '' WHERE {GUARDED}")
        if isinstance(answer, str):
            end(f"BUG: {answer[:200]}, where PostgreSQL gives {ROWS + 1} rows", 1)
        elif sorted(int(row[0]) for row in answer) != [0, *range(ROWS)]:
            end("could not stage: the answer has wrong rows, which is another bug", 2)
end("ok", 0)
