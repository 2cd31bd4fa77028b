"""Inside a transaction, asyncpg with `statement_cache_size=0` still puts values under the wrong names if an alias moves (P1, Q30).

`prepare()` of version 0.31 describes an unnamed statement once. Each `fetch()` parses it again, and decodes by that description.
PostgreSQL's locks keep the columns until COMMIT. Here only the first `fetch()` is held to them. The right values or an error would do.
With `control` both indices have their fields in one order.
"""

import struct
import sys

from lib import Cluster, Pg, say
from lib.verdict import end, must

PARSE = b"\0SELECT * FROM items\0\0\0"
DOCUMENT = {"quantity": 5, "cents": 1999}


def prepare(client: Pg) -> list[str]:
    client.send(b"P", PARSE)
    client.send(b"D", b"S\0")
    client.send(b"H")
    while True:
        kind, length = struct.unpack("!cI", client.f.read(5))
        body = client.f.read(length - 4)
        if kind == b"T":
            return sorted(DOCUMENT, key=lambda name: body.index(name.encode()))
        if kind == b"E":
            end(f"could not stage: {body!r}", 2)


def fetch(client: Pg, names: list[str]) -> dict[str, int] | str:
    client.send(b"P", PARSE)
    client.send(b"B", b"\0" * 8)
    client.send(b"E", b"\0" * 5)
    client.send(b"S")
    rows = client.read()
    return rows if isinstance(rows, str) else dict(zip(names, map(int, rows[0]), strict=True))


with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    for index, fields in (
        ("old", list(DOCUMENT)),
        ("new", list(DOCUMENT) if "control" in sys.argv else sorted(DOCUMENT)),
    ):
        c.create(index, 1, dict.fromkeys(fields, "long"))
        c.load(index, 1, lambda _: DOCUMENT)
    must("alias", c.call(0, "PUT", "/old/_alias/items"))
    pg = Pg(c, 0)
    pg.query("BEGIN")
    described = prepare(pg)
    if fetch(pg, described) != DOCUMENT:
        end("could not stage: the first run failed", 2)
    actions = [{"remove": {"index": "old", "alias": "items"}}, {"add": {"index": "new", "alias": "items"}}]
    must("move", c.call(0, "POST", "/_aliases", {"actions": actions}))
    seen = fetch(pg, described)
say(seen)
if isinstance(seen, dict) and seen != DOCUMENT:
    end(f"BUG: the client reads {seen} for {DOCUMENT}", 1)
end("ok", 0)
