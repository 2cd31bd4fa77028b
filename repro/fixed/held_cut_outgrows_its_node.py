"""No query stops writes or ends a node (P8). A transaction holds its cut while a few documents are rewritten flat out,
so the node keeps every version. It may lose the cut, but must live. With `control` no cut is held."""

import sys
import time

from lib import Cluster, Pg, say, spawn
from lib.verdict import end

QUERY, DOCUMENTS, UPDATES, SECONDS = "SELECT sum(v) FROM t", 5000, 15_000_000, 500

with Cluster(1, "256m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"v": "long"}, replicas=0)
    c.load("t", DOCUMENTS, lambda _: {"v": 1})
    pg = Pg(c, 0)
    if "control" not in sys.argv:
        pg.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    held = pg.query(QUERY)
    body = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"v":2}}\n' for i in range(DOCUMENTS))
    saved: list[int] = []
    deadline = time.time() + SECONDS

    def goes_on() -> bool:
        return c.alive(0) and sum(saved) < UPDATES and time.time() < deadline

    def rewrite() -> None:
        while goes_on():
            status, reply = c.call(0, "POST", "/t/_bulk", body)
            saved.append(DOCUMENTS if status == 200 and not reply["errors"] else 0)

    spawn(rewrite)
    spawn(rewrite)
    while goes_on():
        answer = pg.query(QUERY)
        say(sum(saved), "updates:", str(answer)[:150])
        if answer != held and "ERROR" not in answer and "control" not in sys.argv:
            end(f"BUG: the transaction read {held}, and then {answer}", 1)
        time.sleep(15)
    if not c.alive(0):
        end(f"BUG: the node ended after {sum(saved)} updates", 1)
    if c.sql(0, QUERY)[0] != 200:
        end(f"BUG: after {sum(saved)} updates a new query fails", 1)
end("ok", 0)
