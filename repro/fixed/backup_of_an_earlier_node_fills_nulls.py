"""A backup keeps mappings, and a restore gives the same rows (O11, O51, U4). This build's `backup` of a node that still
runs fd08bf64 has format 4, but a mapping without `empty_takes_null_value`. After the restore, each `""` that was NULL is
the field's `null_value`.

With `control` that makes the backup.
"""

import subprocess
import sys
from typing import Any

import lib
from lib import PRODUCT, Cluster, say
from lib.history import built
from lib.verdict import end, must

EARLIER = built("fd08bf64")
MAPPING = {"properties": {"n": {"type": "long", "null_value": -1}}}


def run(build: str, verb: str) -> None:
    command = [f"{build}/bin/cutline", verb, f"{c.dir}/backup", "t", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True)
    say(verb, done.returncode, done.stdout.strip())
    if done.returncode:
        end(f"could not stage: {done.stderr}", 2)


def figures() -> Any:
    return c.sql(0, "SELECT count(n), sum(n), min(n) FROM t", freshness="latest")[1]["rows"]


lib.PRODUCT = EARLIER
with Cluster(1, "400m") as c:
    must("the index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": MAPPING}))
    c.load("t", 100, lambda i: {"n": "" if i % 2 else 5})
    run(EARLIER if "control" in sys.argv else PRODUCT, "backup")
    c.stop(0, "TERM")
    lib.PRODUCT = PRODUCT
    c.start(0)
    c.green()
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    before = figures()
    must("the deletion", c.call(0, "DELETE", "/t"))
    run(PRODUCT, "restore")
    after = figures()

if after != before:
    end(f"BUG: count, sum and min were {before}, and are {after} after the restore", 1)
end("ok", 0)
