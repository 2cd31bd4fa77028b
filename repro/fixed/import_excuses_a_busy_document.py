"""O50: `import` exits with 0, and names nothing, though a document that writers keep updating lacks a field in the copy.

A writer sets `n` of one document every second on both sides. One more update of it, which sets `paid`, reaches only the source.
The source is a stand-in for OpenSearch. With the argument `control` the writer goes on with another document after that.
"""

import itertools
import subprocess
import sys
import threading
from typing import Any

from lib import Cluster, say, spawn
from lib.stand_in_source import live, prepare_import
from lib.verdict import end

numbers = itertools.count()
done = threading.Event()


def write_source(name: str, doc: dict[str, int]) -> None:
    old: Any = next((hit for hit in live if hit["_id"] == name), {"_version": 0, "_source": {}})
    new = {"_id": name, "_version": old["_version"] + 1, "_seq_no": next(numbers), "_source": old["_source"] | doc}
    live[:] = [*(hit for hit in live if hit is not old), new]


def keep_writing(name: str) -> None:
    for n in itertools.count(1):
        if done.wait(1):
            return
        write_source(name, {"n": n})
        c.call(0, "POST", f"/orders/_update/{name}", {"doc": {"n": n}})


for number in range(100):
    write_source(str(number), {"n": 0, "paid": 0})
with Cluster(1, "512m") as c:
    command = prepare_import(c.nodes[0]["http"])
    for new in ("busy", "other"):
        write_source(new, {"n": 0})
        c.call(0, "PUT", f"/orders/_doc/{new}", {"n": 0})
    write_source("busy", {"paid": 1})
    spawn(keep_writing, "other" if "control" in sys.argv else "busy")
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    done.set()
    copied = c.call(0, "GET", "/orders/_doc/busy")[1]["_source"]
    say(f"exit code {run.returncode}:", run.stdout, run.stderr)
    original = next(hit["_source"] for hit in live if hit["_id"] == "busy")
    say(f"the source has {original}, and the copy {copied}")
if run.returncode == 0 and "paid" not in copied and "busy" not in run.stderr:
    end("BUG: the import succeeded in silence with a document that lacks a field", 1)
end("ok", 0)
