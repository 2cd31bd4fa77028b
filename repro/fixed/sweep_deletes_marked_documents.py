"""W17, Q22, M1: a node that has new cuts and an old mapping takes a new dynamic field for one that no document has.

Its `_search` and `_count` then miss every document that has the field, at a cut that holds them and even with freshness=latest.
Its `_delete_by_query` of the documents that lack the field deletes those that have it, and answers 200.

Here one node's own connections to the metadata's leader stall for a few seconds, as behind a firewall's rule. The leader's to it go on.
Two clients mark documents with `"keep": true`. One's bulk brings the field, and is held until every node knows it. The other's finds it
mapped, and is acknowledged at once. That client then sweeps what it has not marked, and loses the documents that it has marked.
A refusal is fine. With the argument `control` no connection stalls. Needs gcc.
"""

import asyncio
import sys
import time
from typing import Any

from lib import PORT, Cluster, brief, say, spawn
from lib.links import Links, assembler


class Calls(Links):
    """Here `cut` holds both directions of the connections that the first node of a pair has opened."""

    async def join(self, r: Any, w: Any, a: int, b: int) -> None:
        try:
            r2, w2 = await asyncio.open_connection("127.0.0.1", PORT + 3 * b + 2)
        except OSError:
            return w.close()
        await asyncio.gather(self.pipe(r, w2, (a, b)), self.pipe(r2, w, (a, b)))


SHOP, KEPT = {"term": {"shop": 1}}, {"term": {"keep": True}}


def mark(c: Cluster, n: Any, index: str, ids: Any) -> Any:
    return c.call(
        n, "POST", f"/{index}/_bulk", "".join(f'{{"update":{{"_id":"{i}"}}}}\n{{"doc":{{"keep":true}}}}\n' for i in ids)
    )


links, wrong, staged = Calls(3), [], 0
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    for attempt in range(5):
        index, got = f"items{attempt}", {}
        if c.call(0, "PUT", f"/{index}", {"mappings": {"dynamic": True}})[0] != 200:
            print("could not create an index")
            sys.exit(2)
        c.load(index, 200, lambda i: {"shop": i // 100})
        c.green()
        time.sleep(5)
        leader = assembler(c)
        lone, other = (leader + 1) % 3, (leader + 2) % 3
        requests = {
            "count": (f"/{index}/_count?freshness=latest", {"query": {"bool": {"filter": [SHOP, KEPT]}}}),
            "star": ("/_sql", {"query": f"SELECT * FROM {index} WHERE _id = '100'", "freshness": "latest"}),
            "sweep": (f"/{index}/_delete_by_query", {"query": {"bool": {"filter": SHOP, "must_not": KEPT}}}),
        }
        for name in ("count", "star"):
            c.call(lone, "POST", *requests[name])
        if "control" not in sys.argv:
            links.cut = {(lone, leader)}
        first = spawn(mark, c, other, index, range(100))  # shop 0's client
        while first.is_alive() and "keep" not in str(c.call(other, "GET", f"/{index}/_mapping")):
            time.sleep(0.01)
        status, reply = mark(c, other, index, range(100, 190))  # shop 1's keeps 90 of its 100
        if status == 200 and not reply["errors"]:
            say("90 marks were acknowledged")
            staged += 1
            for thread in [
                spawn(lambda name: got.update({name: c.call(lone, "POST", *requests[name])}), name) for name in requests
            ]:
                thread.join()
        links.heal()
        first.join()
        c.green()
        if not got:
            continue
        left = c.sql(other, f"SELECT count(*) FROM {index} WHERE shop = 1 AND keep", freshness="latest")
        say("_count of the marked:", brief(got["count"]))
        say("SELECT * of one:", brief(got["star"]))
        say(
            "the sweep:",
            got["sweep"][0],
            got["sweep"][0] and got["sweep"][1].get("deleted", got["sweep"][1]),
            "deleted. Marked documents left:",
            brief(left),
        )
        if got["count"][0] == 200 and got["count"][1]["count"] != 90:
            wrong.append(f"_count with freshness=latest gave {got['count'][1]['count']} in place of 90")
        if got["star"][0] == 200 and got["star"][1]["rows"] == [[1]]:
            wrong.append("SELECT * lacked the field of an acknowledged write")
        if left[0] == 200 and left[1]["rows"] != [[90]]:
            wrong.append(
                f"_delete_by_query deleted {90 - left[1]['rows'][0][0]} acknowledged documents that did not match"
            )
            break
if not staged:
    print("no marks were acknowledged")
    sys.exit(2)
print("BUG: " + "; ".join(sorted(set(wrong), reverse=True)) if wrong else "ok")
sys.exit(bool(wrong))
