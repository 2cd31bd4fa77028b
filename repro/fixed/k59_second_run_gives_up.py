"""A subquery fails for a row that never reaches it, if the statement's second run has over 5 million rows (Q19).

`control` has a thousand.
"""

import sys

from lib import Cluster, Pg
from lib.verdict import end

ROWS = 1_000 if "control" in sys.argv else 6_000_000
GUARDED = """(SELECT bool_and(CASE WHEN (SELECT n < 9) THEN (SELECT max(n * m) FROM (VALUES (2), (3)) b (m)) > 0 END)
              FROM (VALUES (1), (2000000000)) a (n))"""

with Cluster(1) as c:
    answer = Pg(c, 0).query(f"SELECT count(*) FROM generate_series(1, {ROWS}) g WHERE g < 0 OR {GUARDED}")

if answer != [[str(ROWS)]]:
    end(f"BUG: {answer}, where PostgreSQL counts {ROWS}", 1)
end("ok", 0)
