"""One change of aliases, within the limits, stops the metadata for a minute. No index gets a cut meanwhile, and all queries fail.

docs/limits.md allows an index 1,000 fields and 1,000 aliases, and docs/promises.md promises fresh cuts, and writes that go on. But each command
that creates an index, maps a field or changes an alias checks the names of all nested tables of the cluster, under each alias, and each
check searches all fields and all indices. That runs as the metadata's log is applied, on every voter, and again when the log is replayed.
The right `admin` on one prefix of names is enough. In the control the fields are keywords."""

import sys
import time
from typing import Any

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

kind = "keyword" if "control" in sys.argv else "nested"
with Cluster(3, "1g") as c:
    c.create("orders", 1, {"k": "long"})
    c.green()
    must("a write", c.bulk(0, "orders", [(1, {"k": 1})]))
    reply = c.call(
        0, "PUT", "/t", {"mappings": {"properties": {"x" * 240 + f"{i:04}": {"type": kind} for i in range(1000)}}}
    )
    say("an index of 1,000 fields:", brief(reply))
    if 400 <= reply[0] < 500:
        end("ok", 0)
    c.green()
    must("a query", c.sql(0, "SELECT count(*) FROM orders", freshness="latest"))
    spawn(
        lambda: say(
            "1,000 aliases:",
            brief(
                c.call(
                    0,
                    "POST",
                    "/_aliases",
                    {"actions": [{"add": {"index": "t", "aliases": [f"tenant_{i}" for i in range(1000)]}}]},
                )
            ),
        )
    )
    queries: list[Any]
    writes: list[Any]
    began, queries, writes = time.time(), [], []
    while time.time() - began < (100 if queries or writes else 30):
        query, write = (
            c.sql(1, "SELECT count(*) FROM orders", timeout=25),
            c.call(2, "PUT", "/orders/_doc/1", {"k": 2}, timeout=25),
        )
        say("query:", brief(query, 150), "| write:", write[0], "" if write[0] == 200 else brief(write, 150))
        if query[0] != 200 or query[1]["cut"]["age_ms"] > 10_000:
            queries.append(round(time.time() - began))
        if write[0] != 200:
            writes.append(round(time.time() - began))
        time.sleep(3)
end(
    f"BUG: on another index, queries failed or had cuts over 10 s old at {queries} s, and writes failed at {writes} s",
    1,
) if queries or writes else end("ok", 0)
