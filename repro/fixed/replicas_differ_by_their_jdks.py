"""P1, Q18: replicas agree on a date that fd08bf64 stored, whichever JDK each had then.

One node writes on a JDK whose rules have Paris and Lagos the other way round, and has the usual one after the upgrade.
Each node is asked in turn while another is paused, so that every replica answers.
"""

import os
import pathlib
import shutil
import subprocess
import tempfile
import time
from typing import Any

import lib
from lib import PRODUCT, SCRATCH, Cluster, say
from lib.history import built
from lib.verdict import end, must


def answers() -> list[Any]:
    found = []
    for node in range(3):
        must("a cut", c.sql(node, "SELECT count(*) FROM t", freshness="latest"))
        paused = (node + 1) % 3
        c.signal(paused, "STOP")
        found += [c.sql(node, "SELECT at FROM t")[1].get("rows", "refused") for _ in range(20)]
        c.signal(paused, "CONT")
        c.green()
    distinct = sorted({str(rows) for rows in found})
    say(distinct)
    return distinct


usual = subprocess.check_output(["bash", "-c", '. bin/jdk.sh; find_jdk; echo "$JAVA_HOME"'], cwd=PRODUCT, text=True)
lib.PRODUCT = built("fd08bf64")
with tempfile.TemporaryDirectory(dir=SCRATCH) as other, Cluster(3, "400m") as c:
    shutil.copytree(
        usual.strip(), other, dirs_exist_ok=True, ignore=shutil.ignore_patterns("jmods", "src.zip", "legal")
    )
    rules = pathlib.Path(other, "lib/tzdb.dat")
    parts = rules.read_bytes().split(b"Europe/Paris")
    rules.write_bytes(b"Africa/Lagos".join(part.replace(b"Africa/Lagos", b"Europe/Paris") for part in parts))
    c.stop(2, "TERM")
    c.env["JAVA_HOME"] = other
    c.start(2)
    c.env["JAVA_HOME"] = os.environ.get("JAVA_HOME", usual.strip())
    c.green()
    c.create("t", 1, {"at": "date"})
    c.load("t", 1, lambda _: {"at": "2024-07-01T12:00[Europe/Paris]"})
    c.cmd("stop")
    lib.PRODUCT = PRODUCT
    c.cmd("start")
    c.green()
    before = answers()
    if len(before) != 2:
        end("could not stage: the replicas agree already", 2)
    if "refused" not in before:
        end(f"BUG: before finish-upgrade the replicas read {before}", 1)
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    deadline = time.time() + 60
    while len(after := answers()) > 1 and time.time() < deadline:
        time.sleep(2)

end(*(("ok", 0) if after == ["[['2024-07-01T10:00:00Z']]"] else (f"BUG: the replicas read {after}", 1)))
