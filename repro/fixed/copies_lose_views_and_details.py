"""docs/operating/snapshots.md and O11: snapshots and backups both keep documents, mappings and views. These are not kept:

1. A snapshot of everything, with the global state, lacks any view that reads no index, such as a table of rates. Nothing says so.
2. `restore` leaves out a working view whose alias has moved to an index without some column that the view never reads, and ends with 0.
3. `restore` gives a nested table its columns in another order, so `SELECT *` and `COPY` put other values in each place.
4. `restore` changes the digits of a `null_value`, and so the values of a column.
5. A backup cannot be restored at all if a later field has a `null_value`, and an earlier document has null for it in both spellings.

With the argument `control` each has a harmless neighbour in its place."""

import os
import shutil
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]
ROOT = f"{SCRATCH}/snapshots-{PORT}"
LONG = {"type": "long"}
bugs: list[Any] = []


def tool(*args: Any) -> Any:
    r = subprocess.run(
        [f"{PRODUCT}/bin/cutline", *args, "--http", c.nodes[0]["http"], "--sql", c.nodes[0]["sql"]],
        capture_output=True,
        text=True,
    )
    say(args[0], "ends with", r.returncode, r.stderr.strip()[:220])
    return r.returncode


def rows(query: Any) -> Any:
    reply = c.sql(0, query, freshness="latest")[1]
    return reply["rows"] if "rows" in reply else reply["error"]["reason"]


def check(queries: Any, round_trip: Any) -> None:
    before = {what: rows(query) for what, query in queries.items()}
    round_trip()
    for what, query in queries.items():
        after = rows(query)
        say("fine" if after == before[what] else "BAD ", what, "| was", before[what], "| is", after)
        if after != before[what]:
            bugs.append(what)


def by_backup(*indices: Any) -> None:
    if tool("backup", f"{ROOT}/backup-{indices[0]}", *indices):
        end("could not stage: the backup failed", 2)
    must("drop", c.sql(0, "DROP VIEW IF EXISTS amounts"))
    for index in indices:
        must("delete", c.call(0, "DELETE", f"/{index}"))
    tool("restore", f"{ROOT}/backup-{indices[0]}")


def by_snapshot() -> None:
    must("register", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    must("snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {"include_global_state": True}))
    must("drop", c.sql(0, "DROP VIEW rates"))
    must("delete", c.call(0, "DELETE", "/first"))
    must("restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", {"include_global_state": True}))


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
with Cluster(1, "512m", f"-Dcutline.snapshot_root={ROOT}") as c:
    must(
        "create",
        c.call(
            0,
            "PUT",
            "/first",
            {"mappings": {"properties": {"amount": LONG, "legacy": LONG}}, "aliases": {"orders": {}}},
        ),
    )
    must("write", c.bulk(0, "first", [(1, {"amount": 1})]))
    must(
        "view",
        c.sql(0, "CREATE VIEW rates AS SELECT 'EUR' AS currency, 1.1 AS rate" + (" FROM first" if CONTROL else "")),
    )
    check({"a view of constants in a snapshot": "SELECT * FROM rates"}, by_snapshot)

    must("view", c.sql(0, "CREATE VIEW amounts AS SELECT amount FROM orders"))
    lines = {"type": "nested", "properties": {"price": {"properties": {"net": LONG}}, "quantity": LONG}}
    must(
        "create",
        c.call(
            0,
            "PUT",
            "/second",
            {"mappings": {"properties": {"amount": LONG, "lines": lines} | ({"legacy": LONG} if CONTROL else {})}},
        ),
    )
    must(
        "map",
        c.call(0, "PUT", "/second/_mapping", {"properties": {"lines.tax" if CONTROL else "lines.price.tax": LONG}}),
    )
    must(
        "map",
        c.call(
            0,
            "PUT",
            "/second/_mapping",
            '{"properties": {"terms": {"type": "keyword", "null_value": %s}}}' % ('"1.10"' if CONTROL else "1.10"),
        ),
    )
    must(
        "write",
        c.bulk(
            0,
            "second",
            [
                (
                    1,
                    {
                        "amount": 7,
                        "terms": None,
                        "lines": [{"price": {"net": 100, "tax": 19}, "tax": 19, "quantity": 3}],
                    },
                )
            ],
        ),
    )
    must(
        "move",
        c.call(
            0,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {"remove": {"index": "first", "alias": "orders"}},
                    {"add": {"index": "second", "alias": "orders"}},
                ]
            },
        ),
    )
    check(
        {
            "a view over a moved alias": "SELECT * FROM amounts",
            "the order of a nested table's columns": 'SELECT * FROM "second.lines"',
            "a null_value": "SELECT terms FROM second",
        },
        lambda: by_backup("second"),
    )

    c.create("third", 1, {})
    must("write", c.bulk(0, "third", [(1, {"o": {"x": None}} | ({} if CONTROL else {"o.x": None}))]))
    must("map", c.call(0, "PUT", "/third/_mapping", {"properties": {"o.x": {"type": "long", "null_value": 5}}}))
    check({"a document with two nulls": "SELECT _id FROM third"}, lambda: by_backup("third"))
shutil.rmtree(ROOT)
end("BUG: not kept: " + "; ".join(bugs) if bugs else "ok", 1 if bugs else 0)
