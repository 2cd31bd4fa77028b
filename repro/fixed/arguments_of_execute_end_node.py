"""The arguments of an EXECUTE are charged to nothing, so open portals of it fill the heap and end the node.

One connection prepares a statement with a text parameter. In a transaction it then opens named portals of
`EXECUTE p(repeat('x', 10000000))` and reads one row from each, as a driver does with a fetch size. It must get an error for lack of
memory, or all its rows. No query ends a node (P8), and parameters take at most three quarters of the memory for queries (S20).
With the argument `control` the same value is bound as a parameter of the query itself, which is charged and in the end refused.
With the argument `deallocate` the argument is short, but each portal's statement is long, and is deallocated while the portal lives on.
"""

import struct
import sys
import time
from typing import Any

from lib import Cluster, Pg, say
from lib.verdict import end, must

PORTALS = 90
LENGTH = 10_000_000
QUERY = "SELECT i, length($1) FROM generate_series(1, 3) i"


def open_portal(session: Any, name: bytes) -> Any:
    if "control" in sys.argv:
        text, values = QUERY, struct.pack("!HI", 1, LENGTH) + b"x" * LENGTH
    elif "deallocate" in sys.argv:
        text, values = "EXECUTE p('x')", b"\0\0"
    else:
        text, values = f"EXECUTE p(repeat('x', {LENGTH}))", b"\0\0"
    try:
        if "deallocate" in sys.argv and (
            failure := session.query(f"DEALLOCATE p; PREPARE p(text) AS {QUERY} WHERE $1 <> '{'x' * LENGTH}'")
        ):
            return failure
        session.send(b"P", b"\0" + text.encode() + b"\0\0\0")
        session.send(b"B", name + b"\0\0\0\0" + values + b"\0\0")
        session.send(b"E", name + b"\0" + struct.pack("!I", 1))
        session.send(b"S")
        return session.read()
    except OSError as error:
        return repr(error)


with Cluster(1, heap="500m") as cluster:
    must("a query", cluster.sql(0, "SELECT 1"))
    connection = Pg(cluster, 0)
    if connection.query(f"PREPARE p(text) AS {QUERY}") or connection.query("BEGIN"):
        end("could not stage: PREPARE", 2)
    opened = 0
    while opened < PORTALS and isinstance(answer := open_portal(connection, b"c%d" % opened), list):
        opened += 1
    say(f"after {opened} portals:", answer)
    time.sleep(2)
    alive = cluster.alive(0)

if not alive:
    end(f"BUG: the node ended after {opened} open portals of one EXECUTE", 1)
end("ok", 0)
