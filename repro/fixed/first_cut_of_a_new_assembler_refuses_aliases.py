"""When the assembler stops, transactions on other nodes fail with "an alias has changed", though none ever did (P6, O2, Q5, M8).

A new assembler's first cut can have version 0 of the metadata. With `control` the transactions name the index, and not its alias.
"""

import sys
import time

from lib import Cluster, Pg, spawn
from lib.links import assembler
from lib.verdict import end, must

TABLE = "t" if "control" in sys.argv else "live"
wrong: list[str] = []


def read(n: int, until: float) -> None:
    session = Pg(c, n)
    while time.time() < until:
        session.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        answer = session.query(f"SELECT count(*) FROM {TABLE}")
        if "40001" in answer:
            wrong.append(answer)
        session.query("COMMIT")
        time.sleep(0.01)


with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.create("t", 1, {"k": "long"})
    must("alias", c.call(0, "PUT", "/t/_alias/live"))
    for _ in range(3):
        c.green()
        time.sleep(2)
        victim = assembler(c)
        readers = [spawn(read, n, time.time() + 5) for n in range(3) if n != victim]
        time.sleep(1)
        c.stop(victim, "TERM")
        for reader in readers:
            reader.join()
        if wrong:
            break
        c.start(victim)
end(*((f"BUG: {len(wrong)} like {wrong[0]}", 1) if wrong else ("ok", 0)))
