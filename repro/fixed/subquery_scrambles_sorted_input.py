"""A subquery whose condition reads only the outer row puts the rows that meet it first, so a LIMIT over a sorted view keeps other rows.

Promised (docs/reference/sql.md, "The order of an input"; Q9): the order of a sorted subquery or of an array decides a LIMIT, an aggregate or a window
that has no ORDER BY. Such a subquery becomes a left join to one row. The planner takes that join to keep the order, but it gives the
matched rows before the others.

PostgreSQL 15's answers pass. `control` puts each condition in a CASE around its subquery.
"""

import sys
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end


def only_if(condition: Any, subquery: Any) -> str:
    return (
        f"CASE WHEN {condition} THEN ({subquery}) END" if "control" in sys.argv else f"({subquery} WHERE {condition})"
    )


FEE = only_if("o.status = 'open'", "SELECT max(fee) FROM fees")
CASES = [
    (
        f"SELECT * FROM (SELECT amount, {FEE} FROM largest o LIMIT 3) top ORDER BY 1",
        [["8", None], ["9", "5"], ["10", None]],
    ),
    (
        f"SELECT amount FROM (SELECT amount, row_number() OVER () AS place FROM largest o WHERE amount > coalesce({FEE}, 0)) r WHERE place = 1",
        [["10"]],
    ),
    (
        f"SELECT array_agg(x) FROM unnest(ARRAY[1, 2, 3, 4]) x WHERE coalesce({only_if('x % 2 = 0', 'SELECT 5')}, 1) > 0",
        [["{1,2,3,4}"]],
    ),
]
wrong = 0

with Cluster(1) as c:
    c.create("orders", 2, {"amount": "long", "status": "keyword"}, replicas=0)
    c.create("fees", 1, {"fee": "long"}, replicas=0)
    c.load("orders", 10, lambda i: {"amount": i + 1, "status": "paid" if i % 2 else "open"})
    c.load("fees", 1, lambda i: {"fee": 5})
    pg = Pg(c, 0)
    if pg.query("CREATE VIEW largest AS SELECT * FROM orders ORDER BY amount DESC"):
        end("could not stage: the view", 2)
    for query, expected in CASES:
        answer = pg.query(query)
        say(query, "gave", answer, "and PostgreSQL", expected)
        wrong += answer != expected

if wrong:
    end(f"BUG: {wrong} of {len(CASES)} statements lost the order of their input", 1)
end("ok", 0)
