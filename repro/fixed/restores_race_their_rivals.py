"""O31, O32: a restore checks the metadata on its own node, and the entry that creates its indices checks nothing again.

`alias`: two snapshots of one index are restored at once, under two names. Each finds the alias free, so both get it. It then counts every row
twice, and is no table. One after the other, the second lists it as `not_restored`.

`delete`: a snapshot is restored while a job deletes it. Both get 200, and the index stays red without its files. One after the other, either the
deletion or the restore is refused. With `control` the second request waits for the first one's answer.
"""

import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lib import PORT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

ROOT = f"{SCRATCH}/snapshots-{PORT}"
COUNT = 1000
ROUNDS = 12
Reply = tuple[int, Any]


def race(first: tuple[Any, ...], second: tuple[Any, ...], delay: float) -> list[Reply]:
    with ThreadPoolExecutor(1 if "control" in sys.argv else 2) as pool:
        earlier = pool.submit(c.call, 0, *first)
        time.sleep(delay)
        later = pool.submit(c.call, 1, *second)
    return [earlier.result(), later.result()]


def restore(snapshot: str, name: str) -> tuple[Any, ...]:
    body = {"rename_pattern": ".+", "rename_replacement": name, "partial": True}
    return "POST", f"/_snapshot/r/{snapshot}/_restore", body


def share_an_alias() -> str:
    for _ in range(ROUNDS):
        replies = race(restore("s0", "monday"), restore("s1", "tuesday"), 0)
        c.green()
        count = c.call(0, "GET", "/orders/_count")[1].get("count")
        say([brief(reply) for reply in replies], "and the alias counts", count)
        if count == 2 * COUNT:
            say(brief(c.sql(0, "SELECT count(*) FROM orders")))
            return f"both restores got the alias, which counts {count} of {COUNT}"
        for name in "monday", "tuesday":
            c.call(0, "DELETE", f"/{name}")
    return ""


def lose_the_files() -> str:
    for n in range(ROUNDS):
        replies = race(restore(f"s{n}", "back"), ("DELETE", f"/_snapshot/r/s{n}?purge"), 0.002 * n)
        say([brief(reply) for reply in replies])
        if replies[0][0] == 200:
            health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=150s", timeout=180)[1]
            if health["status"] == "red" and replies[1][0] == 200:
                return f"the restore and the deletion both got 200: {health['problems'][0]}"
            c.call(0, "DELETE", "/back")
    return ""


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
with Cluster(3, "400m", f"-Dcutline.snapshot_root={ROOT}") as c:
    c.create("orders-1", 1, {"n": "long"})
    c.load("orders-1", COUNT, lambda i: {"n": i})
    must("the alias", c.call(0, "PUT", "/orders-1/_alias/orders"))
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    for number in range(ROUNDS):
        if c.call(0, "PUT", f"/_snapshot/r/s{number}?wait_for_completion", {"incremental": False})[0] != 200:
            end("could not stage: a snapshot", 2)
    must("the loss", c.call(0, "DELETE", "/orders-1"))
    harm = lose_the_files() if "delete" in sys.argv else share_an_alias()
shutil.rmtree(ROOT)
end(*((f"BUG: {harm}", 1) if harm else ("ok", 0)))
