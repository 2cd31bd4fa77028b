"""Times writes of one document: on idle nodes, beside a node that stalls, and beside the benchmark's load. See journal/gates.md.

Each of three clients sends its next write 5 ms after the last was answered. Beside a stalling node, only writes to shards that it does not lead count.
"""

import argparse
import http.client
import json
import subprocess
import threading
import time
from collections.abc import Callable

from lib import PRODUCT, Cluster, spawn

Sample = tuple[float, int]


def write_until(cluster: Cluster, node: int, done: threading.Event, samples: list[Sample]) -> None:
    connection = http.client.HTTPConnection(cluster.nodes[node]["http"], timeout=60)
    while not done.wait(0.005):
        began = time.monotonic()
        connection.request("POST", "/timed/_doc", b'{"k": 1}', {"Content-Type": "application/json"})
        reply = json.loads(connection.getresponse().read())
        # A write that fails counts as infinitely slow.
        samples.append((1000 * (time.monotonic() - began), reply["_shard"]) if "_shard" in reply else (1e9, -1))


def read_until(cluster: Cluster, done: threading.Event, ages: list[float]) -> None:
    while not done.wait(0.037):
        status, answer = cluster.sql(0, "SELECT k FROM timed LIMIT 1")
        ages.append(answer["cut"]["age_ms"] if status == 200 else 1e9)


def shards_led_by(cluster: Cluster, node: int) -> set[int]:
    rows = cluster.call(0, "GET", "/_cat/shards/timed?format=json")[1]
    return {int(row["shard"]) for row in rows if row["prirep"] == "p" and row["node"] == f"n{node}"}


def percentiles(values: list[float]) -> str:
    values = sorted(values)
    return "/".join(f"{values[int(len(values) * share)]:.1f}" for share in (0.5, 0.9, 0.99, 0.999))


def measure(cluster: Cluster, name: str, meanwhile: Callable[[], object], stalling: int | None = None) -> None:
    done = threading.Event()
    samples: list[Sample] = []
    ages: list[float] = []
    left_out = set() if stalling is None else shards_led_by(cluster, stalling)
    nodes = [node for node in range(len(cluster.nodes)) if node != stalling]
    threads = [spawn(write_until, cluster, nodes[n % len(nodes)], done, samples) for n in range(3)]
    threads.append(spawn(read_until, cluster, done, ages))
    meanwhile()
    done.set()
    for thread in threads:
        thread.join()
    took = [millis for millis, shard in samples if shard not in left_out]
    print(
        f"{name}: {len(took)} writes, p50/p90/p99/p99.9 {percentiles(took)} ms, cut age {percentiles(ages)}", flush=True
    )


def stall(cluster: Cluster, node: int, seconds: float) -> None:
    """Stops it for 50 ms in every 117, which is too short to cost it its leads."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        cluster.signal(node, "STOP")
        time.sleep(0.05)
        cluster.signal(node, "CONT")
        time.sleep(0.067)


def beside_the_benchmark(cluster: Cluster, seconds: int, options: list[str]) -> None:
    """Measures from the end of its warm-up."""
    command = [
        f"{PRODUCT}/bin/cutline",
        "bench",
        "--cluster",
        cluster.dir,
        "--warmup",
        "20",
        "--duration",
        str(seconds),
    ]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        assert bench.stdout
        for line in bench.stdout:
            if "of warm-up" in line:
                break
        time.sleep(20)
        measure(cluster, "beside the benchmark", lambda: time.sleep(seconds - 1))
        print(bench.stdout.read().strip().splitlines()[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Any other options are the benchmark's.")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--heap", default="3g")
    parser.add_argument("--seconds", type=int, default=15)
    args, options = parser.parse_known_args()
    with Cluster(args.nodes, args.heap) as cluster:
        cluster.create("timed", 12, {"k": "long"})
        cluster.green()
        beside_the_benchmark(cluster, 2 * args.seconds, options)
        measure(cluster, "idle", lambda: time.sleep(args.seconds))
        rows = cluster.call(0, "GET", "/_cat/nodes?format=json")[1]
        last = max(int(row["name"][1:]) for row in rows if row["cut_assembler"] != "true")
        measure(cluster, "beside a stalling node", lambda: stall(cluster, last, args.seconds), last)


if __name__ == "__main__":
    main()
