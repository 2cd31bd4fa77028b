"""asyncpg with `statement_cache_size=0` puts values under the wrong names if an alias moves during a query (P1, Q30).

It sends Parse, Describe and Flush, and then Parse, Bind, Execute and Sync, and decodes the rows by the first description.
That is one transaction, in which PostgreSQL's locks keep the columns. The right values or an error would do.
With `control` both indices have their fields in one order.
"""

import struct
import sys

from lib import Cluster, Pg, say
from lib.verdict import end, must

PARSE = b"\0SELECT * FROM items\0\0\0"
DOCUMENT = {"quantity": 5, "cents": 1999}


def described_names(client: Pg) -> list[str]:
    while True:
        kind, length = struct.unpack("!cI", client.f.read(5))
        body = client.f.read(length - 4)
        if kind == b"T":
            return sorted(DOCUMENT, key=lambda name: body.index(name.encode()))
        if kind == b"E":
            end(f"could not stage: {body!r}", 2)


with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    for index, fields in (
        ("old", list(DOCUMENT)),
        ("new", list(DOCUMENT) if "control" in sys.argv else sorted(DOCUMENT)),
    ):
        c.create(index, 1, dict.fromkeys(fields, "long"))
        c.load(index, 1, lambda _: DOCUMENT)
    must("alias", c.call(0, "PUT", "/old/_alias/items"))
    pg = Pg(c, 0)
    pg.send(b"P", PARSE)
    pg.send(b"D", b"S\0")
    pg.send(b"H")
    names = described_names(pg)
    actions = [{"remove": {"index": "old", "alias": "items"}}, {"add": {"index": "new", "alias": "items"}}]
    must("move", c.call(0, "POST", "/_aliases", {"actions": actions}))
    pg.send(b"P", PARSE)
    pg.send(b"B", b"\0" * 8)
    pg.send(b"E", b"\0" * 5)
    pg.send(b"S")
    rows = pg.read()
say(names, rows)
if isinstance(rows, list) and (seen := dict(zip(names, map(int, rows[0]), strict=True))) != DOCUMENT:
    end(f"BUG: the client reads {seen} for {DOCUMENT}", 1)
end("ok", 0)
