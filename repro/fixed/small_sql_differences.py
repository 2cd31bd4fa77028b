"""Q9: listed SQL gives PostgreSQL 15's answer, and anything else gets 0A000. With the argument `control` each statement loses its oddity."""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

CASES = [  # the statement, its control, PostgreSQL's rows for both, whether 0A000 will do
    (
        "SELECT sum(g) OVER (ORDER BY g ROWS (SELECT 1) PRECEDING) FROM generate_series(1, 3) g",
        "SELECT sum(g) OVER (ORDER BY g ROWS 1 PRECEDING) FROM generate_series(1, 3) g",
        [["1"], ["3"], ["5"]],
        True,
    ),
    ("SELECT ('  {}'::json #> '{}')::text", "SELECT ('{}'::json #> '{}')::text", [["{}"]], False),
    ("SELECT right('crate', -2147483648)", "SELECT right('crate', -2147483647) || 'crate'", [["crate"]], False),
]
wrong = 0
with Cluster(1, "400m") as c:
    pg = Pg(c, 0)
    for statement, control, due, may_refuse in CASES:
        got = pg.query(control if "control" in sys.argv else statement)
        say(statement, "gives", got, "for", due)
        wrong += got != due and not (may_refuse and "0A000" in got)
end(f"BUG: {wrong} of {len(CASES)} statements differ from PostgreSQL" if wrong else "ok", 1 if wrong else 0)
