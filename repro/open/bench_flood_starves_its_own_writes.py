"""The stalls in floods of joins: `bin/cutline bench` reports that no write was acknowledged, when it has itself sent none in time.

The generator gets one core, and offers 4,000 joins a second over 8,000 connections beside 5,000 writes. The nodes have the other
cores. Meanwhile this script writes a document through each node ten times a second, from a process of its own. It is a bug if all of
those are acknowledged within 2 s, and the benchmark still exits with 0 and blames the cluster with a stall of its writes.
It is right if the benchmark keeps its writes going, or if it voids a run in which it could not offer the load.

    control    the same with 100 joins a second over 100 connections
"""

import os
import re
import subprocess
import sys
import threading
import time
from typing import Any

from lib import PRODUCT, Cluster, say, spawn

cores = sorted(os.sched_getaffinity(0))
if len(cores) < 3:
    print("could not stage: it needs three cores")
    sys.exit(2)
os.sched_setaffinity(0, cores[1:])
rate, connections = (100, 100) if "control" in sys.argv else (4000, 8000)

with Cluster(3, "2g") as c:

    def bench(on: Any, *words: Any) -> Any:
        command = [
            "taskset",
            "-c",
            ",".join(map(str, on)),
            f"{PRODUCT}/bin/cutline",
            "bench",
            "--cluster",
            c.dir,
            "--json",
            f"{c.dir}/bench.json",
            "--check-seconds",
            "0",
            *map(str, words),
        ]
        return subprocess.run(
            command, capture_output=True, text=True, env=dict(os.environ, CUTLINE_TOOL_OPTS="-Xmx2g"), timeout=170
        )

    if bench(
        cores,
        "--order-shards",
        240,
        "--seed",
        1,
        "--join-rate",
        150,
        "--write-rate",
        2000,
        "--connections",
        60,
        "--warmup",
        0,
        "--duration",
        20,
    ).returncode:
        print("could not stage: the load failed")
        sys.exit(2)
    c.create("own", 1, {"v": "long"})
    times: list[Any] = []
    done = threading.Event()

    def write(n: int) -> None:
        while not done.wait(0.1):
            began = time.time()
            status, _ = c.call(n, "PUT", f"/own/_doc/{n}", {"v": 1})
            times.append(time.time() - began if status in (200, 201) else 99)

    writers = [spawn(write, n) for n in range(3)]
    try:
        run = bench(
            cores[:1],
            "--skip-load",
            "--seed",
            2,
            "--join-rate",
            rate,
            "--write-rate",
            5000,
            "--connections",
            connections,
            "--warmup",
            2,
            "--duration",
            3,
        )
    except subprocess.TimeoutExpired:
        print("could not stage: the benchmark did not end")
        sys.exit(2)
    done.set()
    [w.join() for w in writers]
result = dict(re.findall(r"(\w+)=(\S+)", run.stdout[run.stdout.rfind("RESULT") :]))
text = f"the benchmark exits with {run.returncode} and reports {result.get('writes_per_s')} writes a second with a p99 of {result.get('bulk_p99_ms')} ms, while the slowest of {len(times)} other writes took {max(times):.2f} s"
say(text, *(" ".join(line.split()) for line in run.stdout.splitlines() if line.startswith("sent late by")))
if max(times) > 2:
    print("could not stage: the cluster itself was slow")
    sys.exit(2)
if run.returncode == 0 and "VOID" not in run.stdout and float(result["bulk_p99_ms"]) > 4000:
    print("BUG:", text)
    sys.exit(1)
print("ok")
