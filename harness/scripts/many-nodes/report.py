#!/usr/bin/env python3
"""Sums up a run of step.sh: report.py DIR..., where the folders hold, at any depth, each machine's results.

A request that was in a victim's own hands while it was down is counted apart. A failed one is infinitely slow.
"""

import collections
import csv
import math
import pathlib
import sys
from typing import Any

ROOTS = [pathlib.Path(root) for root in sys.argv[1:]]


def found(name: str) -> list:
    return [path for root in ROOTS for path in sorted(root.rglob(name))]


def rows(path: Any) -> list:
    return [line.split() for line in path.read_text().splitlines()] if path.exists() else []


def percentile(values: list, share: float) -> Any:
    return sorted(values)[math.ceil(len(values) * share) - 1] if values else math.nan


class Server:
    def __init__(self, folder: Any) -> None:
        self.name = (folder / "name").read_text().strip()
        self.processor = " ".join((folder / "processor").read_text().split())
        self.ticks = [[int(cell) for cell in row] for row in rows(folder / "cpu") if len(row) == 7]
        self.changes = [float(at) for _, at in rows(folder / "faults")]
        self.outages = list(zip(self.changes[::2], self.changes[1::2] + [math.inf], strict=False))

    def percent(self, start: float, end: float, column: Any) -> Any:
        """Of the machine's time. A node that restarts counts from nothing again."""
        inside = [row for row in self.ticks if start <= row[0] <= end]
        used = sum(max(0, after[column] - before[column]) for before, after in zip(inside, inside[1:], strict=False))
        return 100 * used / (inside[-1][3] - inside[0][3]) if len(inside) > 1 else None


def cpu(servers: list, start: float, end: float) -> str:
    cells = []
    for label, column in (("machine", 1), ("process", 4), ("of it the kernel", 6), ("stolen", 2), ("on disk", 5)):
        shares = [
            (share, server.name) for server in servers if (share := server.percent(start, end, column)) is not None
        ]
        if shares:
            cells.append(
                "{} median {:.0f}% p90 {:.0f}% most {:.0f}% ({})".format(
                    label, percentile(shares, 0.5)[0], percentile(shares, 0.9)[0], *max(shares)
                )
            )
    return "; ".join(cells)


def latencies(samples: list) -> str:
    took = [sample["took"] if sample["ok"] == "true" else math.inf for sample in samples]
    return "%6d, p50 %4.0f p99 %5.0f p99.9 %5.0f max %5.0f ms, %d failed" % (
        len(took),
        *(percentile(took, share) for share in (0.5, 0.99, 0.999, 1)),
        took.count(math.inf),
    )


def read_samples(client: Any, origin: float, servers: list) -> Any:
    outages = {server.name: server.outages for server in servers}
    coordinators = (client / "coordinators").read_text().split()
    with open(client / "samples.csv") as file:
        samples: list[dict] = list(csv.DictReader(file))
    for sample in samples:
        sample["at"] = origin + float(sample["planned_ms"]) / 1000
        sample["took"] = float(sample["took_ms"])
        sample["host"] = coordinators[int(sample["node"])] if sample["node"] != "-1" else None
        own = outages.get(sample["host"], [])
        sample["caught"] = any(
            sample["at"] + sample["took"] / 1000 >= start and sample["at"] <= end for start, end in own
        )
    return samples


def print_phase(name: str, start: float, end: float, samples: Any, servers: list) -> None:
    inside = [sample for sample in samples if start <= sample["at"] < end]
    joins = [sample for sample in inside if sample["kind"] != "bulk" and not sample["caught"]]
    bulks = [sample for sample in inside if sample["kind"] == "bulk" and not sample["caught"]]
    ages = [float(join["cut_age_ms"]) for join in joins if join["ok"] == "true"]
    victims = [server.name for server in servers if any(start <= at < end for at in server.changes)]
    print("%s, %d s%s" % (name, end - start, ": " + " ".join(victims) if victims else ""))
    print(
        "  joins %s; %d more were on a victim"
        % (latencies(joins), sum(sample["caught"] and sample["kind"] != "bulk" for sample in inside))
    )
    fresh = {server.name for server in servers if any(at < end for _, at in server.outages)}
    if name == "return":
        print(
            "  of those, on the other coordinators: " + latencies([join for join in joins if join["host"] not in fresh])
        )
    print(
        "  bulks {}; {:.0f} writes/s saved".format(
            latencies(bulks), sum(int(bulk["count"]) for bulk in bulks) / (end - start)
        )
    )
    print(
        "  cut age p50 {:.0f} p99 {:.0f} max {:.0f} ms".format(
            *tuple(percentile(ages, share) for share in (0.5, 0.99, 1))
        )
    )
    print("  " + cpu(servers, start, end))


def main() -> None:
    servers = [Server(path.parent) for path in found("cpu")]
    client = found("events")[0].parent
    events = rows(client / "events")
    for processor, count in collections.Counter(server.processor for server in servers).most_common():
        print("%d x %s" % (count, processor))
    for event in events:
        if event[1:2] != ["timed"]:
            print("%4d s  %s" % (int(event[0]) - int(events[0][0]), " ".join(event[1:])))
    timed = [event for event in events if event[1:2] == ["timed"]][-1]
    origin, healthy, turn = (int(cell) for cell in timed[2:5])
    samples = read_samples(client, origin, servers)
    began = samples[0]["at"]
    for loaded in (int(event[0]) for event in events if event[1:2] == ["loaded"]):
        print("before the first request, %d s\n  %s" % (began - loaded, cpu(servers, loaded, began)))
    if origin - began >= 1:
        print_phase("warm-up", began, origin, samples, servers)
    # A query that is planned in the last second before a fault may still be running when it comes.
    faults_from = origin + healthy - 1
    print_phase("healthy", origin, faults_from, samples, servers)
    for number, fault in enumerate(timed[5:]):
        print_phase(fault, faults_from + number * turn, faults_from + (number + 1) * turn, samples, servers)
    print(
        *(
            line
            for line in (client / "bench.txt").read_text().splitlines()
            if line.startswith(("Checked", "RESULT", "VOID", "WRONG"))
        ),
        sep="\n",
    )


main()
