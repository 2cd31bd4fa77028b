#!/usr/bin/env python3
"""Times whole snapshots, restores and named cuts beside the benchmark's load, and compares the joins meanwhile with those in between.

The cluster must be running with cutline.snapshot_root, and be loaded by `bench --load-only`. Other options go to `bench`.
"""

import argparse
import csv
import json
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple

from checks.time_named_cuts import QUERIES

CUTLINE = Path(__file__).resolve().parents[2] / "bin/cutline"
SNAPSHOT = "/_snapshot/timing/whole"
WAIT = "?wait_for_completion=true"
QUIET_SECONDS = 8
SLOW_MS = 250


class Phase(NamedTuple):
    kind: str
    start: float
    end: float
    megabytes: float


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.notes = ["First and last seconds at each named cut:"]

    def send(self, method: str, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            f"http://{self.nodes[0]['http']}{path}", data, {"Content-Type": "application/json"}, method=method
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return json.load(answer)

    def one_round(self, snapshots: int) -> list[Phase]:
        """The megabytes are the mean of the nodes'."""
        times = [time.time()]
        time.sleep(QUIET_SECONDS)
        times.append(time.time())
        for number in range(snapshots):
            self.send("PUT", f"{SNAPSHOT}{number}{WAIT}", {"incremental": False})
        times.append(time.time())
        renaming = {"rename_pattern": "(.+)", "rename_replacement": "restored_$1"}
        indices = self.send("POST", f"{SNAPSHOT}0/_restore{WAIT}", renaming)["snapshot"]["indices"]
        times.append(time.time())
        stats = self.send("GET", f"{SNAPSHOT}0/_status")["snapshots"][0]["stats"]
        for index in indices:
            self.send("DELETE", f"/{index}")
        self.send("DELETE", f"{SNAPSHOT}*")
        times.append(time.time())
        sent = stats["total"]["size_in_bytes"] / 1e6 / len(self.nodes)
        sizes = {"quiet": 0, "snapshot": snapshots * sent, "restore": sent * min(3, len(self.nodes)), "delete": 0}
        return [Phase(kind, times[i], times[i + 1], size) for i, (kind, size) in enumerate(sizes.items())]

    def round_of_a_cut(self) -> list[Phase]:
        """Names a cut, leaves it alone, and then reads it without a pause."""
        times = [time.time()]
        self.send("PUT", "/_cuts/timing", {"indices": ["orders", "suppliers"]})
        time.sleep(QUIET_SECONDS)
        times.append(time.time())
        first: dict[str, Any] = {}
        seconds: dict[str, list[float]] = {}
        while time.time() < times[1] + QUIET_SECONDS:
            for name, query in QUERIES.items():
                began = time.time()
                rows = self.send("POST", "/_sql", {"query": query, "cut": "timing"})["rows"]
                seconds.setdefault(name, []).append(time.time() - began)
                assert first.setdefault(name, rows) == rows, name
        times.append(time.time())
        self.send("DELETE", "/_cuts/timing")
        self.notes.append("; ".join(f"{name} {took[0]:.2f}, {took[-1]:.2f}" for name, took in seconds.items()))
        return [Phase("cut kept", times[0], times[1], 0), Phase("cut read", times[1], times[2], 0)]


def report(phases: list[Phase], samples: Path, origin: float) -> None:
    with samples.open() as file:
        joins = [row for row in csv.DictReader(file) if row["kind"] != "bulk"]
    for kind in dict.fromkeys(phase.kind for phase in phases):
        own = [phase for phase in phases if phase.kind == kind]
        during = [
            row
            for row in joins
            if any(phase.start <= origin + float(row["planned_ms"]) / 1000 < phase.end for phase in own)
        ]
        took = sorted(float(row["took_ms"]) for row in during) or [float("nan")]
        seconds = sum(phase.end - phase.start for phase in own)
        print(
            f"{kind:8} {len(own)} times, {seconds:5.1f} s, {sum(phase.megabytes for phase in own) / seconds:4.0f} MB/s a node;"
            f" {len(during):5} joins, {sum(row['ok'] != 'true' for row in during)} failed,"
            f" p50 {took[len(took) // 2]:.1f} ms, p99 {took[len(took) * 99 // 100]:.1f} ms"
        )


def report_slow_seconds(phases: list[Phase], samples: Path, origin: float) -> None:
    with samples.open() as file:
        times = [float(row["planned_ms"]) / 1000 for row in csv.DictReader(file) if float(row["took_ms"]) > SLOW_MS]
    slow = Counter(int(origin + at) for at in times if at >= 0)
    for second, count in sorted(slow.most_common(6)):
        kind = next(
            (
                f"{second - phase.start:.0f} s into {phase.kind}"
                for phase in phases
                if phase.start <= second < phase.end
            ),
            "outside",
        )
        print(f"{datetime.fromtimestamp(second, UTC):%H:%M:%S}, {kind}: {count} requests over {SLOW_MS} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--repository", type=json.loads, default={"type": "fs", "settings": {"location": "timing"}})
    parser.add_argument("--warmup", type=int, default=60)
    parser.add_argument("--duration", type=int, default=90)
    parser.add_argument("--snapshots", type=int, default=3, help="how many in a row, to stand for a larger one")
    options, others = parser.parse_known_args()
    cluster = Cluster(options.folder)
    cluster.send("PUT", "/_snapshot/timing", options.repository)
    start = int(time.time()) + 20
    origin = start + options.warmup
    with tempfile.TemporaryDirectory() as scratch:
        samples = Path(scratch, "samples.csv")
        command = [
            str(CUTLINE),
            "bench",
            f"--cluster={options.folder}",
            "--skip-load",
            f"--samples={samples}",
            f"--json={scratch}/bench.json",
        ]
        command += [f"--start-at={datetime.fromtimestamp(start, UTC):%Y-%m-%dT%H:%M:%SZ}"]
        command += [f"--warmup={options.warmup}", f"--duration={options.duration}", *others]
        phases: list[Phase] = []
        with subprocess.Popen(command):
            time.sleep(origin - time.time())
            longest = 0.0
            while (began := time.time()) < origin + options.duration - longest:
                phases += cluster.one_round(options.snapshots) + cluster.round_of_a_cut()
                longest = max(longest, time.time() - began)
        print(*cluster.notes, sep="\n")
        report(phases, samples, origin)
        report_slow_seconds(phases, samples, origin)


if __name__ == "__main__":
    main()
