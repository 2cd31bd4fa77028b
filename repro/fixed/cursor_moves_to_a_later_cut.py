"""A cursor that was declared at a named cut gives today's rows, with no error, if that cut is deleted before its first FETCH.

Promised (Q17, N4, docs/guides/clients.md): a cursor has the rows of the cut at its DECLARE, WITH HOLD too, and a named cut that cannot be served
is an error. But a cursor's query begins only at its first FETCH. If the shards no longer have the cut by then, the query is run again at
the newest one, unless cutline.cut is still set at that moment. No node fails here.

The rows of the DECLARE pass, and so does any error. `control` does not delete the cut.
"""

import sys
import time
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end, must


def do(pg: Any, sql: str) -> None:
    answer = pg.query(sql)
    if isinstance(answer, str):
        end(f"could not stage: {sql}: {answer}", 2)


with Cluster(3) as c:
    c.create("orders", 3, {"amount": "long"})
    c.green()
    c.load("orders", 10, lambda i: {"amount": 1})
    must("name a cut", c.call(1, "PUT", "/_cuts/month_end", {"indices": ["orders"]}))
    c.load("orders", 10, lambda i: {"amount": 2})
    time.sleep(50)  # Shards keep every young cut anyway.

    held, plain = Pg(c, 0), Pg(c, 2)
    do(
        held,
        "BEGIN; SET LOCAL cutline.cut = 'month_end'; DECLARE report CURSOR WITH HOLD FOR SELECT sum(amount) FROM orders; COMMIT",
    )
    do(
        plain,
        "BEGIN; SET cutline.cut = 'month_end'; DECLARE report CURSOR FOR SELECT sum(amount) FROM orders; RESET cutline.cut",
    )
    if "control" not in sys.argv:
        must("delete the cut", c.call(1, "DELETE", "/_cuts/month_end"))
    time.sleep(10)
    answers = {"WITH HOLD": held.query("FETCH ALL report"), "in a transaction": plain.query("FETCH ALL report")}

for case, answer in answers.items():
    say(f"{case}: FETCH gave {answer}. The sum was 10 at the cut, and is 20 today")
wrong = [case for case, answer in answers.items() if answer != [["10"]] and not isinstance(answer, str)]
if wrong:
    end(f"BUG: a cursor gave the rows of a later cut than that of its DECLARE ({', '.join(wrong)})", 1)
end("ok", 0)
