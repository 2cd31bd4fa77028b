"""REPEATABLE READ gives one answer to one query until COMMIT (Q5), or an error. But each statement looks an alias up afresh, so the transaction
goes on in another index. With `still`, the control, the alias is not moved and its index is rewritten."""

import sys

from lib import Cluster, Pg, brief, say

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    for index, k in ("v1", 1), ("v2", 2):
        c.create(index, 2, {"k": "long"}, replicas=0)
        c.load(index, 100, lambda i: {"k": k})
    if c.call(0, "PUT", "/v1/_alias/suppliers")[0] != 200:
        print("could not stage: no aliases")
        sys.exit(2)
    pg = Pg(c, 0)
    pg.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    first = pg.query("SELECT sum(k) FROM suppliers")
    if first != [["100"]]:
        print("could not stage:", first)
        sys.exit(2)
    if "still" in sys.argv:
        c.load("v1", 100, lambda i: {"k": 2})
    else:
        say(
            brief(
                c.call(
                    0,
                    "POST",
                    "/_aliases",
                    {
                        "actions": [
                            {"remove": {"index": "v1", "alias": "suppliers"}},
                            {"add": {"index": "v2", "alias": "suppliers"}},
                        ]
                    },
                )
            )
        )
    second = pg.query("SELECT sum(k) FROM suppliers")
    say(first, "and then", second)
if isinstance(second, list) and second != first:
    print(f"BUG: one query gave {first[0][0]} and then {second[0][0]} in one REPEATABLE READ transaction")
    sys.exit(1)
print("ok")
