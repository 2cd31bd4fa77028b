"""An index is filled, and then an alias is moved to it. No answer may show the move without the writes that were acknowledged before it (promises 2 and 3).
But the alias is read from the newest metadata, and the rows from an older cut. So on one connection, rows that were there all along vanish for a moment.
With `refresh`, the control, the new index is refreshed before the move."""

import sys
import time
from typing import Any

from lib import Cluster, Pg, say

ROWS = 200
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    for i in range(6):
        c.create(f"v{i}", 2, {"k": "long"})
    c.green()
    c.load("v0", ROWS, lambda i: {"k": i})
    if c.call(0, "PUT", "/v0/_alias/suppliers")[0] != 200:
        print("could not stage: no aliases")
        sys.exit(2)
    pg, short = Pg(c, 1), []

    def count() -> Any:
        return pg.query("SELECT count(*) FROM suppliers")

    for i in range(1, 6):
        time.sleep(2)
        before = count()
        s, r = c.bulk(0, f"v{i}", [(k, {"k": k}) for k in range(ROWS)])
        if "refresh" in sys.argv:
            c.call(0, "POST", f"/v{i}/_refresh")
        moved = c.call(
            0,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {"remove": {"index": f"v{i - 1}", "alias": "suppliers"}},
                    {"add": {"index": f"v{i}", "alias": "suppliers"}},
                ]
            },
        )
        if before != [[str(ROWS)]] or s != 200 or r["errors"] or moved[0] != 200:
            print("could not stage:", before, s, moved)
            sys.exit(2)
        after = count()
        say("before the move", before, "and after it", after)
        if isinstance(after, list) and after != before:
            short.append(int(after[0][0]))
if short:
    print(f"BUG: after {len(short)} of 5 moves the alias had {short} rows, though it always named an index of {ROWS}")
    sys.exit(1)
print("ok")
