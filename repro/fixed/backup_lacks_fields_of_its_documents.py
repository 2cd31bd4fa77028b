"""docs/operating/snapshots.md, O11 and Q22: a backup is of one cut, and keeps documents and mappings. A search is exact, or an error.

`backup` reads the mapping some time before it takes its cut. A field that is mapped in between, as a feed does by itself in a dynamic
index, is in the backup's documents and not in its mapping. `restore` says "equal to the backup", and marks the index `always_dynamic`.
So the field is no column, and a search takes it that no document has it: `term` and `exists` answer 200 with no hit, and a
`_delete_by_query` of the documents that lack the field deletes those that have it.

With the argument `control` the same writer runs, and all its fields are mapped beforehand."""

import subprocess
import sys
import threading
from typing import Any

from lib import PRODUCT, Cluster, brief, say, spawn
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]
FIELDS = 900


def tool(c: Cluster, *args: Any) -> Any:
    r = subprocess.run(
        [f"{PRODUCT}/bin/cutline", *args, "--http", c.nodes[0]["http"], "--sql", c.nodes[0]["sql"]],
        capture_output=True,
        text=True,
    )
    say(args[0], "ends with", r.returncode, (r.stdout + r.stderr).strip().splitlines()[-1][:160])
    return r.returncode


with Cluster(1, "1g") as c:
    fields = {f"f{i}": {"type": "long"} for i in range(FIELDS if CONTROL else 1)}
    must(
        "create",
        c.call(
            0,
            "PUT",
            "/events",
            {"settings": {"number_of_shards": 24}, "mappings": {"dynamic": True, "properties": fields}},
        ),
    )
    done = threading.Event()

    def feed() -> None:
        for i in range(FIELDS):
            c.call(0, "PUT", f"/events/_doc/{i}", {f"f{i}": 7})
            if done.wait(
                2 if i % 60 == 59 else 0.1
            ):  # The pauses let the backup past latest_query_beside_new_fields.py.
                return

    writer = spawn(feed)
    failed = tool(c, "backup", f"{c.dir}/backup", "events")
    done.set()
    writer.join()
    if failed:
        end("BUG: the backup failed, though its node was well", 1)
    must("delete", c.call(0, "DELETE", "/events"))
    if tool(c, "restore", f"{c.dir}/backup"):
        end("BUG: the backup cannot be restored", 1)
    ids = sorted(int(row[0]) for row in c.sql(0, "SELECT _id FROM events", freshness="latest")[1]["rows"])
    if not 2 < len(ids) < FIELDS:
        end(f"could not stage: the backup has {len(ids)} documents", 2)
    missed = []
    for i in ids:
        s, r = c.call(0, "POST", "/events/_count?freshness=latest", {"query": {"term": {f"f{i}": 7}}})
        if s != 200 or r["count"] != 1:
            missed.append(i)
            say(
                f"document {i} is",
                c.call(0, "GET", f"/events/_doc/{i}")[1]["_source"],
                f"| term f{i}=7:",
                brief((s, r), 40),
                "| SQL:",
                brief(c.sql(0, f"SELECT f{i} FROM events"), 110),
            )
    if missed:
        i = missed[-1]
        reply = c.call(
            0, "POST", "/events/_delete_by_query", {"query": {"bool": {"must_not": {"exists": {"field": f"f{i}"}}}}}
        )
        say(
            f"deleting those of the {len(ids)} that lack f{i} deletes",
            reply[1].get("deleted"),
            "and GET of the one that has it gives",
            c.call(0, "GET", f"/events/_doc/{i}")[0],
        )
end(
    f"BUG: the restored index lacks the fields of {len(missed)} of its documents, and searches miss those"
    if missed
    else "ok",
    1 if missed else 0,
)
