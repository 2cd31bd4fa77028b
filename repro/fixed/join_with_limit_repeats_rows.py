"""A join with a LIMIT and no ORDER BY gives some rows twice.

Promise 1: an answer is never duplicated. A join index changes no answer, whether it is new or behind (Q25).

Of 8 million order lines, 30 belong to a blocked supplier, and clients ask for up to 100 of those. The candidates for such a LIMIT are
read from the join indices. If one node has given its rows and another then declines, because its index is not ready or lacks a column,
a query over 7.5 million rows waits 50 ms and tries again. But the rows of the first try stay among the candidates.

There is no fault, and all settings are the defaults. Each column that is asked for the first time is another chance. The lines are a
nested table only because that loads quickly. With `control` the query has an ORDER BY.
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say, spawn

SUPPLIERS, BLOCKED, ORDERS, LINES, HITS, COLUMNS = 100_000, 4_000, 8_000, 1_000, 30, 12
ORDER_BY = "ORDER BY l.id" if "control" in sys.argv else ""


def order(i: Any) -> Any:
    lines = [{"s": BLOCKED + (i * LINES + j) % (SUPPLIERS - BLOCKED)} for j in range(LINES)]
    if i < HITS:
        lines[0] = {"s": i, "id": i, **{f"c{k}": i for k in range(COLUMNS)}}
    return {"lines": lines}


with Cluster(3, heap="2g") as c:
    c.create("suppliers", 3, {"id": "integer", "blocked": "boolean"})
    fields = {name: {"type": "integer"} for name in ["s", "id"] + [f"c{k}" for k in range(COLUMNS)]}
    reply = c.call(
        0,
        "PUT",
        "/orders",
        {
            "settings": {"number_of_shards": 3, "number_of_replicas": 1},
            "mappings": {"properties": {"lines": {"type": "nested", "properties": fields}}},
        },
    )
    if reply[0] != 200:
        print("could not stage:", brief(reply))
        sys.exit(2)
    c.green()
    c.load("suppliers", SUPPLIERS, lambda i: {"id": i, "blocked": i < BLOCKED})
    c.load("orders", ORDERS, order, 100)
    say("loaded")
    right: list[Any]
    wrong: list[Any]
    right, wrong = [], []

    def client(n: Any, query: Any, until: Any) -> None:
        while time.time() < until and not wrong:
            status, answer = c.sql(n, query)
            if status == 200:
                (right if sorted(answer["rows"]) == [[i, i] for i in range(HITS)] else wrong).append(answer["rows"])

    for k in range(COLUMNS):
        query = f'SELECT l.id, l.c{k} FROM "orders.lines" l JOIN suppliers s ON s.id = l.s WHERE s.blocked {ORDER_BY} LIMIT 100'
        until = time.time() + (25 if k == 0 else 8)
        for thread in [spawn(client, n % 3, query + " " * n, until) for n in range(6)]:
            thread.join()
        say(f"column c{k}: {len(right)} right and {len(wrong)} wrong so far")
        if "explain" in sys.argv and k < 2:
            print(
                "\n".join(r[0] for r in c.sql(0, "EXPLAIN ANALYZE " + query)[1]["rows"]),
                [c.call(n, "GET", "/_cat/projections")[1] for n in range(3)],
            )
        if wrong:
            break
if wrong:
    ids = sorted(row[0] for row in wrong[0])
    print(f"BUG: {len(ids)} rows for {HITS}, with these twice or more: {sorted({i for i in ids if ids.count(i) > 1})}")
    sys.exit(1)
if len(right) < 100:
    print("could not stage: too few answers")
    sys.exit(2)
print("ok")
