"""wide_indices_stop_all_queries.py [control | unasked]: the first flush of many wide indices stops a node's queries.

Sixty indices have 900 fields and one document each, and a snapshot is taken. Meanwhile an index of one document
gets two queries a second: one of a column that has been read before, and one of a column that has not.
Each must be answered within 5 s. With `unasked` there is no snapshot, and the node flushes when it sees fit.
With `control` the sixty indices have nine fields.
"""

import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import PORT, SCRATCH, Cluster, brief, say, spawn
from lib.verdict import end, must

ROOT = f"{SCRATCH}/snapshots-{PORT}"
INDICES = 60
FIELDS = 9 if "control" in sys.argv else 900
SECONDS = 400 if "unasked" in sys.argv else 60
answers: list[tuple[str, int, float]] = []


def make(name: str, fields: int) -> None:
    c.create(name, 1, {f"f{n}": "keyword" for n in range(fields)}, replicas=0)
    if c.call(0, "PUT", f"/{name}/_doc/1", {"f0": "a"})[0] != 201:
        end("could not stage: a write failed", 2)


def ask(kind: str, column: int) -> None:
    began = time.time()
    status = c.sql(0, f"SELECT f{column} FROM small", timeout=20)[0]
    answers.append((kind, status, time.time() - began))


def snapshot() -> None:
    say("snapshot:", brief(c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}, timeout=300), 80))


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
with Cluster(1, "2g", f"-Dcutline.snapshot_root={ROOT}") as c:
    make("small", SECONDS + 1)
    must("first query", c.sql(0, "SELECT f0 FROM small", freshness="latest"))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: make(f"logs-{n}", FIELDS), range(INDICES)))
    must("repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    if "unasked" not in sys.argv:
        spawn(snapshot)
    threads = []
    for second in range(1, SECONDS + 1):
        threads += [spawn(ask, "known", 0), spawn(ask, "new", second)]
        time.sleep(1)
        if sum(took > 5 for _, _, took in answers) >= 20:
            break
    for thread in threads:
        thread.join()
    say("health is", c.call(0, "GET", "/_cluster/health")[1]["status"])
shutil.rmtree(ROOT, ignore_errors=True)

bad = [(kind, status) for kind, status, took in answers if status != 200 or took > 5]
for kind, status in sorted(set(bad)):
    say(bad.count((kind, status)), f"queries of a {kind} column were late or failed, with status {status}")
longest = max(took for _, _, took in answers)
say(f"the slowest took {longest:.1f} s")
if bad:
    end(f"BUG: {len(bad)} of {len(answers)} queries of one document failed or took over 5 s, up to {longest:.0f} s", 1)
end("ok", 0)
