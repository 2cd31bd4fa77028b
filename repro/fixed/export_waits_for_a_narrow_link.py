"""P6, B10: once a divided export has begun, it never leaves a node whose link has become narrow, and fails at `statement_timeout`.

n0 exports 600,000 rows of a join on a computed key. After a quarter of them, each connection from n2 carries 100 KB a second. n0 and n1 have every shard.
With `control`, n2 is cut off altogether instead.
"""

import hashlib
import struct
import sys
import time
from collections.abc import Callable

from lib import Cluster, Pg, say
from lib.large import SomeLinks
from lib.verdict import end

ROWS = 600_000
TIMEOUT_S = 45
BYTES_A_SECOND = 100_000
QUERY = "SELECT a.n, a.memo, b.memo, upper(a.memo) || b.memo FROM t a JOIN t b ON b.n + 1 = a.parent"


def export(c: Cluster, fault: Callable[[], object]) -> str:
    """The error, if there was one."""
    pg = Pg(c, 0)
    pg.query(f"SET statement_timeout = '{TIMEOUT_S}s'")
    pg.send(b"Q", f"COPY ({QUERY}) TO STDOUT\0".encode())
    began, rows, error = time.time(), 0, ""
    while (head := pg.f.read(5))[:1] != b"Z":
        body = pg.f.read(struct.unpack("!I", head[1:])[0] - 4)
        if head[:1] == b"d":
            rows += 1
            if rows == ROWS // 4:
                fault()
        elif head[:1] == b"E":
            error = " ".join(part[1:].decode() for part in body.split(b"\0") if part[:1] in (b"C", b"M"))
    say(f"{rows:,} rows in {time.time() - began:.1f} s", error)
    return error or ("" if rows == ROWS else f"{rows:,} rows")


links = SomeLinks(2, nodes=3)
with Cluster(3, "1g") as c:
    c.create("t", 6, {"n": "long", "parent": "long", "memo": "keyword"})
    c.green()
    c.load("t", ROWS, lambda i: {"n": i, "parent": i * 7 % ROWS + 1, "memo": hashlib.sha256(b"%d" % i).hexdigest()})
    c.green()
    if "divided among" not in str(c.sql(0, "EXPLAIN " + QUERY, freshness="latest")) or export(c, lambda: None):
        end("could not stage: the join is not divided, or fails with no fault", 2)
    narrow = {(2, 0): BYTES_A_SECOND, (2, 1): BYTES_A_SECOND}
    for _ in range(3):
        error = export(c, lambda: links.split(2, [0, 1]) if "control" in sys.argv else links.rate.update(narrow))
        if error:
            say("The same export from its start, with the link still narrow:")
            export(c, lambda: None)
            end("BUG: the export waited for n2: " + error, 1)
        links.heal()
        c.green()
        time.sleep(6)
end("ok", 0)
