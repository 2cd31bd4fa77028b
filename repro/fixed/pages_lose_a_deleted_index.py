"""Q21, Q22, Q27: the pages of a search at one cut silently lose the hits of an index that leaves its pattern between two pages.

A cut that is asked for by its id is exactly that cut, a pattern means the indices of its cut, and an index that the cut cannot
give, or an alias that has changed, gets 409. But once an index is deleted, or loses the alias by which a pattern found it, or gains one
by which the search excludes it, the same search at the same cut answers 200, names that cut, and lacks the index's hits.
A refusal is fine. With the argument `control` nothing changes between the pages.
"""

import sys
from typing import Any

from lib import Cluster, say


def page(c: Cluster, target: Any, cut: Any, after: Any) -> Any:
    body = {"size": 10, "sort": ["n", "_id"], "track_total_hits": True, **({"search_after": after} if after else {})}
    return c.call(0, "POST", f"/{target}/_search?" + (f"cut={cut}" if cut else "freshness=latest"), body)


CASES = [
    ("a pattern, and one of its indices is deleted", "{x}-*", "DELETE", "/{x}-1"),
    ("an alias of two, and one is deleted", "all{x}", "DELETE", "/{x}-1"),
    ("an alias of two, and one leaves it", "all{x}", "DELETE", "/{x}-1/_alias/all{x}"),
    ("a pattern of aliases, and one is removed", "own{x}*", "DELETE", "/{x}-1/_alias/own{x}1"),
    ("a pattern less an alias, which one gains", "{x}-*,-old{x}", "PUT", "/{x}-1/_alias/old{x}"),
]
wrong = []
with Cluster(1, heap="512m") as c:
    for at, (what, target, method, change) in enumerate(CASES):
        x = "logs" + "abcde"[at]
        target = target.format(x=x)
        for day in (1, 2):
            made = c.call(
                0,
                "PUT",
                f"/{x}-{day}",
                {"mappings": {"properties": {"n": {"type": "long"}}}, "aliases": {f"all{x}": {}, f"own{x}{day}": {}}},
            )
            if made[0] != 200 or c.bulk(0, f"{x}-{day}", [(n, {"n": n}) for n in range(day, 41, 2)])[0] != 200:
                print("could not load", made)
                sys.exit(2)
        status, first = page(c, target, None, None)
        if status != 200 or first["hits"]["total"]["value"] != 40:
            print("no first page", first)
            sys.exit(2)
        if "control" not in sys.argv and c.call(0, method, change.format(x=x))[0] != 200:
            print("could not", method, change)
            sys.exit(2)
        cut, hits, reply = first["cut"]["id"], list(first["hits"]["hits"]), first
        while status == 200 and reply["hits"]["hits"]:
            status, reply = page(c, target, cut, hits[-1]["sort"])
            hits += reply["hits"]["hits"] if status == 200 else []
        if status != 200:
            say(f"{what}: refused with {status}")
            continue
        say(
            f"{what}: {len(hits)} of 40 hits; the total was 40 at cut {cut}, and then {reply['hits']['total']['value']} at cut {reply['cut']['id']}"
        )
        if [h["_source"]["n"] for h in hits] != list(range(1, 41)):
            wrong.append(f"{len(hits)} of 40 hits with {what}")
print("BUG: pages at one cut gave " + "; ".join(wrong) if wrong else "ok")
sys.exit(bool(wrong))
