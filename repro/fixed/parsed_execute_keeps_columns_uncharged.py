"""An EXECUTE that a driver has prepared keeps the columns of its statement, uncharged, after that has gone. Enough of them end the node.

One connection repeats: PREPARE a query whose column has a name of 800,000 characters, Parse `EXECUTE p` under a new name, DEALLOCATE p.
It must get an error for lack of memory, or none at all. No query ends a node (P8), and prepared statements take at most three quarters
of the memory for queries (S20). With the argument `control` it parses the query itself under each name, which is charged and in the end refused.
"""

import sys
import time
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end, must

STATEMENTS = 600


def keep(session: Any, number: int) -> Any:
    query = f'SELECT 1 AS "{"x" * 800_000}日{number}"'
    try:
        if failure := session.query(f"PREPARE p AS {query}"):
            return failure
        session.send(b"P", f"s{number}\0{query if 'control' in sys.argv else 'EXECUTE p'}\0\0\0".encode())
        session.send(b"S")
        return session.read() or session.query("DEALLOCATE p")
    except OSError as error:
        return repr(error)


with Cluster(1, heap="500m") as cluster:
    must("a query", cluster.sql(0, "SELECT 1"))
    connection = Pg(cluster, 0)
    kept = 0
    while kept < STATEMENTS and not (answer := keep(connection, kept)):
        kept += 1
    say(f"after {kept} statements:", answer)
    time.sleep(2)
    alive = cluster.alive(0)

if not alive:
    end(f"BUG: the node ended after {kept} prepared statements of the text `EXECUTE p`", 1)
end("ok", 0)
