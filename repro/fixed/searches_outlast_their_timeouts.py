"""Searches outlast their timeouts, and some outlast their clients too.

docs/reference/search.md says that `timeout` fails the search, and that the limits of queries apply. But the time is counted for each statement that a
search is made of. Nothing counts, lists or stops the work before the first of those: matching patterns, and reading the terms. The control sends
small searches of the same kinds."""

import json
import sys
import time
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end, must

bugs: list[Any]
control, bugs = "control" in sys.argv, []


def cores() -> Any:
    def ticks() -> Any:
        return sum(map(int, open(f"/proc/{c.nodes[0]['pid']}/stat").read().rsplit(")", 1)[1].split()[11:13]))

    before = ticks()
    time.sleep(3)
    return (ticks() - before) / 300


def case(name: str, path: str, body: Any, limit: Any) -> None:
    began = time.time()
    reply = c.call(0, "POST", f"{path}?timeout={limit * 1000:.0f}ms", body, timeout=10 * limit)
    took = time.time() - began
    note = ""
    if reply[0] == 0:
        time.sleep(5)
        note = f"| 5 s after its client left, {cores():.1f} cores are busy and the running queries are {c.call(0, 'GET', '/_cat/queries')[1]!r}"
    say(
        "BAD " if took > 2 * limit else "fine",
        name,
        f"| timeout {limit:.1f} s, took {took:.1f} s |",
        brief(reply, 100),
        note,
    )
    if took > 2 * limit:
        bugs.append(name)


with Cluster(1, "1g") as c:
    fields = {"d": {"type": "date"}, "a": {"type": "long", "meta": {"array": "true"}}}
    must(
        "the index",
        c.call(0, "PUT", "/t", {"mappings": {"properties": fields}, "aliases": {f"a{i}": {} for i in range(1000)}}),
    )
    c.load("t", 1500, lambda i: {"d": i, "a": list(range(300))}, batch=500)

    def aggregations(count: Any) -> Any:
        return {
            "size": 0,
            "aggs": {f"x{i}": {"terms": {"field": "a", "size": 300 + i}} for i in range(count)},
        }

    for _ in range(3):
        began = time.time()
        must("8 aggregations", c.call(0, "POST", "/t/_search", aggregations(8)))
        eight = time.time() - began
    case("100 aggregations", "/t/_search", aggregations(1 if control else 100), max(1, 2.5 * eight))
    case("a long pattern", "/_msearch", json.dumps({"index": "*" * (1 if control else 4_000_000) + "zz"}) + "\n{}\n", 2)
end("BUG: these ran for over twice their timeout: " + "; ".join(bugs), 1) if bugs else end("ok", 0)
