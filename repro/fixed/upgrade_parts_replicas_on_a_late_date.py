"""An update during an upgrade leaves replicas with different values of a late date, for good (P1, Q56, U1).

On the earlier release, two documents have an hour that New York had twice, and `at` is mapped after them, with
`ignore_malformed`. One node of three is upgraded, and another field of one document is updated. Then the upgrade is
finished. Every node must give the same rows at one cut. With `control` the update comes after the upgrade.
PREVIOUS may name a built checkout of that release, 5ab525a0.
"""

import os
import subprocess
import sys
import time

from lib import PORT, PRODUCT, brief, say
from lib.by_hand import Nodes
from lib.history import built
from lib.verdict import end, must

EARLIER = os.environ.get("PREVIOUS") or built("5ab525a0")
IS_CONTROL = "control" in sys.argv


def run(n: int, build: str) -> None:
    port, data = PORT + 3 * n, f"{c.dir}/n{n}"
    seeds = ",".join(f"127.0.0.1:{PORT + 3 * seed + 2}" for seed in range(3))
    ports = [f"--sql-port={port}", f"--http-port={port + 1}", f"--transport-port={port + 2}"]
    command = [f"{build}/bin/cutline", "node", f"--name=n{n}", f"--data={data}", *ports, f"--seeds={seeds}"]
    with open(f"{data}.log", "a") as log:
        process = subprocess.Popen(command, env=c.env, stdout=log, stderr=subprocess.STDOUT)
    c.nodes[n : n + 1] = [{"name": f"n{n}", "pid": process.pid, "http": f"127.0.0.1:{port + 1}", "data": data}]


def upgrade(n: int) -> None:
    c.stop(n, "TERM")
    run(n, PRODUCT)
    c.listening(n)
    c.green(n, 120)


def update() -> None:
    must("update", c.call(1, "POST", "/t/_update/b?refresh=wait_for", {"doc": {"n": 1}}))


with Nodes(range(3), heap="600m") as c:
    for node in range(3):
        run(node, EARLIER)
    c.found()
    c.create("t", 1, {"n": "long"})
    c.green()
    must("documents", c.bulk(1, "t", [(key, {"at": "2024-11-03T01:30[America/New_York]"}) for key in "ab"]))
    field = {"type": "date", "ignore_malformed": True}
    must("late field", c.call(1, "PUT", "/t/_mapping", {"properties": {"at": field}}))
    upgrade(0)
    if not IS_CONTROL:
        update()
    upgrade(1)
    upgrade(2)
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    if IS_CONTROL:
        update()
    time.sleep(10)
    must("cut", c.call(0, "PUT", "/_cuts/one", {"indices": ["t"]}))
    answers = set()
    for node in (0, 1, 2, 0, 1, 2):
        reply = c.sql(
            node, "SELECT _id, at FROM t ORDER BY _id", cut="one", settings={"cutline.ignore_malformed": "on"}
        )
        say(f"n{node}", brief(reply))
        if reply[0] != 200:
            end("could not stage: a query failed", 2)
        answers.add(str(reply[1]["rows"]))

if len(answers) > 1:
    end(f"BUG: after the upgrade, one cut has two answers: {' and '.join(sorted(answers))}", 1)
end("ok", 0)
