"""After a new field, postgres.js fails a `SELECT *` for as long as its connection lives (Q30).

It prepares a statement again only if "cached plan must not change result type" answers the Bind, as it does in PostgreSQL.
Here BindComplete comes first. With `control` the second document brings no new field.
"""

import struct
import sys

from lib import Cluster, Pg, say
from lib.verdict import end, must


def run_prepared(client: Pg) -> str:
    """Gives the kinds of the messages that come back."""
    client.send(b"B", b"\0s\0" + b"\0" * 6)
    client.send(b"E", b"\0" * 5)
    client.send(b"S")
    kinds = ""
    while not kinds.endswith("Z"):
        kind, length = struct.unpack("!cI", client.f.read(5))
        client.f.read(length - 4)
        kinds += kind.decode()
    return kinds


with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    must("create", c.call(0, "PUT", "/items", {"mappings": {"dynamic": True}}))
    c.load("items", 1, lambda _: {"n": 1})
    pg = Pg(c, 0)
    pg.send(b"P", b"s\0SELECT * FROM items\0\0\0")
    if "E" in run_prepared(pg):
        end("could not stage: the first run failed", 2)
    c.load("items", 1, lambda _: {"n" if "control" in sys.argv else "colour": 2})
    answer = run_prepared(pg)
say(answer)
if answer.startswith("2E"):
    end("BUG: the error follows BindComplete, so postgres.js keeps the statement", 1)
end("ok", 0)
