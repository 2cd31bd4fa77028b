"""A subquery fails for a row that never reaches it, if over 16 MB of the answer come before the error (Q19).

With `control` a thousand rows do.
"""

import sys

from lib import Cluster, Pg
from lib.verdict import end

ROWS = 1_000 if "control" in sys.argv else 200_000
GUARDED = """(SELECT bool_and(CASE WHEN (SELECT n < 9) THEN (SELECT max(n * m) FROM (VALUES (2), (3)) b (m)) > 0 END)
              FROM (VALUES (1), (2000000000)) a (n))"""

with Cluster(1) as c:
    many = f"SELECT generate_series(1, {ROWS}), repeat('x', 100)"
    answer = Pg(c, 0).query(f"{many} UNION ALL SELECT 0, '' WHERE {GUARDED}")

if isinstance(answer, str) or len(answer) != ROWS + 1:
    end(f"BUG: {str(answer)[:200]}, where PostgreSQL gives {ROWS + 1} rows", 1)
end("ok", 0)
