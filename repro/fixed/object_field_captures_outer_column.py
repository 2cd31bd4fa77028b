"""In a subquery, `supplier.id` is read as the inner index's field "supplier.id", though an outer table is called `supplier`.

Promised (Q9, P1): correlated subqueries give PostgreSQL's answer. There `supplier.id` is always a column of the table `supplier`, and the
manual says to quote a field whose name has a dot. Here the orders have an object `supplier`, so `o."supplier.id" = supplier.id` compares the
field with itself. The subquery loses its correlation, and the answer is wrong with no error. The last case is a statement that was right,
and goes wrong once such a field is added to the mapping, though it never names that field.

PostgreSQL 15's answer passes, and so does a refusal of the name as ambiguous. `control` calls the outer table `s`.
"""

import sys
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end, must

OUTER = "s" if "control" in sys.argv else "supplier"
CASES = [
    (
        'SELECT name, (SELECT sum(amount) FROM orders o WHERE o."supplier.id" = {0}.id) FROM suppliers {0} ORDER BY 1',
        [["acme", "30"], ["bolt", "5"], ["cobb", None]],
    ),
    (
        'SELECT name FROM suppliers {0} WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o."supplier.id" = {0}.id)',
        [["cobb"]],
    ),
    (
        'SELECT name FROM suppliers {0} WHERE EXISTS (SELECT 1 FROM orders o WHERE o."supplier.id" = {0}.id AND amount > 15) ORDER BY 1',
        [["acme"]],
    ),
    (
        'SELECT name, top.amount FROM suppliers {0}, LATERAL (SELECT amount FROM orders o WHERE o."supplier.id" = {0}.id'
        " ORDER BY amount DESC LIMIT 1) top ORDER BY 1",
        [["acme", "20"], ["bolt", "5"]],
    ),
]
LATER = (
    "SELECT name FROM suppliers {0} WHERE EXISTS (SELECT 1 FROM claims c WHERE c.supplier_id = {0}.id)",
    [["bolt"]],
)
wrong = 0


def check(pg: Any, query: Any, expected: Any) -> None:
    global wrong
    answer = pg.query(query.format(OUTER))
    good = answer == expected or str(answer).startswith(("ERROR 42702", "ERROR 0A000"))
    wrong += not good
    say("right" if good else "WRONG", query.format(OUTER), "gave", answer, "and PostgreSQL", expected)


with Cluster(1) as c:
    c.create("suppliers", 1, {"id": "long", "name": "keyword"}, replicas=0)
    c.create("claims", 1, {"supplier_id": "long"}, replicas=0)
    c.create("orders", 2, {"amount": "long"}, replicas=0)
    supplier = {"properties": {"supplier": {"properties": {"id": {"type": "long"}}}}}
    must("map an object in orders", c.call(0, "PUT", "/orders/_mapping", supplier))
    c.load("suppliers", 3, lambda i: {"id": i, "name": ["acme", "bolt", "cobb"][i]})
    c.load("orders", 3, lambda i: {"supplier": {"id": i // 2}, "amount": [10, 20, 5][i]})
    c.load("claims", 1, lambda i: {"supplier_id": 1})
    pg = Pg(c, 0)
    for case in CASES + [LATER]:
        check(pg, *case)
    must("map an object in claims", c.call(0, "PUT", "/claims/_mapping", supplier))
    check(pg, *LATER)

if wrong:
    end(f"BUG: {wrong} correlated subqueries read an inner field in place of the outer table's column", 1)
end("ok", 0)
