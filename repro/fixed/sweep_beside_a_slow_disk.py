"""W17, Q22, M1: a node with a slow disk takes a new dynamic field for one that no document has, at a cut that holds such documents.

A node stores the metadata before it goes by it, but takes cuts at once. In between, its `_search` and `_count` miss every document that
has a new field, even with freshness=latest, and its `_delete_by_query` of the documents that lack the field deletes those that have it.

Here two clients mark documents with `"keep": true`. One's bulk brings the field, and is held until every node knows it. The other's finds it
mapped, and is acknowledged at once. That client then sweeps what it has not marked, and loses the documents that it has marked.
A refusal is fine. Each sync of one node takes 300 ms. The gap is then 400 ms, so only some attempts hit it.
With the argument `control` no disk is slow. Needs gcc.
"""

import os
import subprocess
import sys
from typing import Any

from lib import PORT, SCRATCH, Cluster, brief, say, spawn

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
static int late(const char *name, int fd) {
  char flag[4096]; snprintf(flag, sizeof flag, "%s%d", FLAG, getpid());
  if (!access(flag, F_OK)) usleep(300000);
  return ((int (*)(int)) dlsym(RTLD_NEXT, name))(fd);
}
int fsync(int fd) { return late("fsync", fd); }
int fdatasync(int fd) { return late("fdatasync", fd); }"""
FLAG, LIBRARY, KEPT = f"{SCRATCH}/slow-disk-{PORT}-", f"{SCRATCH}/slow-disk-{PORT}.so", {"term": {"keep": True}}
subprocess.run(
    ["gcc", "-shared", "-fPIC", "-w", f'-DFLAG="{FLAG}"', "-xc", "-", "-o", LIBRARY], input=SHIM.encode(), check=True
)
os.environ["LD_PRELOAD"] = LIBRARY


def mark(c: Cluster, n: Any, index: str, ids: Any) -> Any:
    return c.call(
        n, "POST", f"/{index}/_bulk", "".join(f'{{"update":{{"_id":"{i}"}}}}\n{{"doc":{{"keep":true}}}}\n' for i in ids)
    )


def until_mapped(c: Cluster, n: Any, index: str, field: Any, writer: Any) -> Any:
    while writer.is_alive() and field not in str(c.call(n, "GET", f"/{index}/_mapping")):
        pass
    return writer


def count(c: Cluster, n: Any, index: str) -> Any:
    return c.call(
        n, "POST", f"/{index}/_count?freshness=latest", {"query": {"bool": {"filter": [{"term": {"shop": 1}}, KEPT]}}}
    )


def sweep(c: Cluster, n: Any, index: str, shop: Any) -> Any:
    return c.call(
        n,
        "POST",
        f"/{index}/_delete_by_query",
        {"query": {"bool": {"filter": {"term": {"shop": shop}}, "must_not": KEPT}}},
    )


wrong, staged = [], 0
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    for attempt in range(15):
        index, counts = f"items{attempt}", []
        if c.call(0, "PUT", f"/{index}", {"mappings": {"dynamic": True}})[0] != 200:
            print("could not create an index")
            sys.exit(2)
        c.load(index, 200, lambda i: {"shop": i // 100})
        c.green()
        busy = {row["name"] for row in c.call(0, "GET", "/_cat/nodes?format=json")[1] if row["cut_assembler"] == "true"}
        busy |= {
            row["node"]
            for row in c.call(0, "GET", "/_cat/shards?format=json")[1]
            if row["index"] == index and row["prirep"] == "p"
        }
        slow = next(n for n in range(3) if f"n{n}" not in busy)
        other = (slow + 1) % 3
        flag = FLAG + str(c.nodes[slow]["pid"])
        count(c, slow, index)
        sweep(c, slow, index, 7)
        if "control" not in sys.argv:
            open(flag, "w").close()
        first = until_mapped(c, other, index, "keep", spawn(mark, c, other, index, range(100)))  # shop 0's client
        status, reply = mark(c, other, index, range(100, 190))  # shop 1's keeps 90 of its 100
        if status == 200 and not reply["errors"]:
            counting = spawn(lambda: counts.append(count(c, slow, index)))
            swept = sweep(c, slow, index, 1)
            counting.join()
            staged += 1
            say(
                "90 marks were acknowledged. _count of them:",
                brief(counts[0], 14),
                "; the sweep:",
                swept[0],
                swept[0] and swept[1].get("deleted", swept[1]),
                "deleted",
            )
        if os.path.exists(flag):
            os.remove(flag)
        first.join()
        left = c.sql(other, f"SELECT count(*) FROM {index} WHERE shop = 1 AND keep", freshness="latest")
        say("marked documents left:", brief(left))
        if counts and counts[0][0] == 200 and counts[0][1]["count"] != 90:
            wrong.append(f"_count with freshness=latest gave {counts[0][1]['count']} in place of 90")
        if counts and left[0] == 200 and left[1]["rows"] != [[90]]:
            wrong.append(
                f"_delete_by_query deleted {90 - left[1]['rows'][0][0]} acknowledged documents that did not match"
            )
            break
        c.call(0, "DELETE", f"/{index}")
if not staged:
    print("no marks were acknowledged")
    sys.exit(2)
print("BUG: " + "; ".join(sorted(set(wrong))) if wrong else "ok")
sys.exit(bool(wrong))
