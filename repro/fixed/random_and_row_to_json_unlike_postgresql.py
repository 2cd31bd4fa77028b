"""Some uses of random() still differ from PostgreSQL, and row_to_json beside a subquery without an alias is now refused (Q9, Q47, Q48).

The expected answers are PostgreSQL 18's. With the argument `control` each query is spelled in a way that works.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

SHUFFLED = (
    "SELECT count(*) FROM (SELECT place, row_number() OVER (ORDER BY r) sorted FROM (SELECT {} FROM t) y) x "
    "WHERE place = sorted"
)
BUCKETS = "SELECT count(*) FROM (SELECT floor(random() * 2){} FROM t GROUP BY ROLLUP (floor(random() * 2))) x"
PERCENTILE = "SELECT percentile_cont({}) WITHIN GROUP (ORDER BY n) >= 0 FROM t"
CASES = [
    (
        SHUFFLED.format("row_number() OVER (ORDER BY random()) place, random() r"),
        SHUFFLED.format("random() r, row_number() OVER (ORDER BY random()) place"),
        "1000",
    ),
    (BUCKETS.format(", grouping(floor(random() * 2))"), BUCKETS.format(""), "3"),
    (PERCENTILE.format("random()"), PERCENTILE.format("0.5"), "t"),
    (
        "SELECT row_to_json(t) FROM t, (SELECT 1) WHERE n = 1",
        "SELECT row_to_json(t) FROM t WHERE n = 1",
        '{"n":1}',
    ),
]

with Cluster(1, heap="500m") as cluster:
    cluster.create("t", 2, {"n": "long"}, replicas=0)
    cluster.load("t", 1000, lambda i: {"n": i})
    session = Pg(cluster, 0)
    wrong = 0
    for query, control, expected in CASES:
        text = control if "control" in sys.argv else query
        answer = session.query(text)
        say(text, "gives", answer, "and PostgreSQL", expected)
        wrong += answer != [[expected]]

if wrong:
    end(f"BUG: {wrong} of {len(CASES)} queries differ from PostgreSQL", 1)
end("ok", 0)
