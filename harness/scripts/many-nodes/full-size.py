#!/usr/bin/env python3
"""Sums up a run of `step.sh SETTINGS drive`: full-size.py DIR, which is the client's results."""

import collections
import pathlib
import re
import sys
from typing import Any

RESULTS = pathlib.Path(sys.argv[1])
SHARES = {"latest": 30, "spend": 25, "top": 15, "buyer": 15, "search": 8, "threeway": 5, "idle": 1.9}
TICKS_PER_SECOND = 100
EVENTS = [
    (int(time), text)
    for time, _, text in (line.partition(" ") for line in (RESULTS / "events").read_text().splitlines())
]


def tables(name: str) -> Any:
    """Each server's file of that name, as rows of numbers."""
    return [
        [[int(cell) for cell in line.split()] for line in path.read_text().splitlines()]
        for path in sorted(RESULTS.glob("servers/*/" + name))
    ]


def snapshot(name: str) -> Any:
    """Each metric's values, one for each node."""
    values = collections.defaultdict(list)
    for path in sorted(RESULTS.glob(f"metrics/{name}/*")):
        for line in path.read_text().splitlines():
            metric, _, value = line.rpartition(" ")
            values[metric].append(float(value))
    return values


def growth(name: str, prefix: str) -> Any:
    before, after = (
        sum(sum(values) for metric, values in snapshot(name + end).items() if metric.startswith(prefix))
        for end in ("-before", "-after")
    )
    return after - before


def cpu_seconds(name: str) -> float:
    """Older builds count in nanoseconds."""
    return growth(name, "process_cpu_seconds") + growth(name, "process_cpu_time_ns") / 1e9


def seconds(name: str) -> Any:
    before, after = (float((RESULTS / "metrics" / (name + end + ".time")).read_text()) for end in ("-before", "-after"))
    return after - before


def cores(start: float, end: float, column: Any) -> Any:
    """How many were busy on each server."""
    windows = [[row for row in rows if start <= row[0] <= end] for rows in tables("cpu")]
    return [
        (rows[-1][column] - rows[0][column]) / TICKS_PER_SECOND / (rows[-1][0] - rows[0][0])
        for rows in windows
        if len(rows) > 1
    ]


def print_busy_cores() -> None:
    print("\nBusy cores while a rate was offered: the nodes', the machines', and the busiest machine's")
    for time, text in EVENTS:
        if offer := re.match(r"Offering (.*): (\d+) s of warm-up, then (\d+) s", text):
            start = time + int(offer[2])
            nodes, machines = (cores(start, start + int(offer[3]), column) for column in (4, 1))
            print("  %-40s %6.1f %6.1f %5.1f" % (offer[1], sum(nodes), sum(machines), max(machines, default=0)))


def print_kinds() -> None:
    quiet = cpu_seconds("quiet") / seconds("quiet")
    counts = {found[1]: int(found[2]) for _, text in EVENTS if (found := re.match(r"(\w+): (\d+) queries", text))}
    print(
        f"\nEach kind alone, with no writes. The nodes used {quiet:.1f} cores with nothing to do, which 'net' leaves out"
    )
    print("  %-9s %8s %8s %8s %16s %12s" % ("", "queries", "CPU-ms", "net", "by numbers", "declined"))
    mix = 0
    for kind, share in SHARES.items():
        if kind not in counts:
            continue
        used = cpu_seconds(kind) * 1e3 / counts[kind]
        net = used - quiet * 1000 * seconds(kind) / counts[kind]
        mix += net * share / sum(SHARES.values())
        print(
            "  %-9s %8d %8.0f %8.0f %16.0f %12.0f"
            % (
                kind,
                counts[kind],
                used,
                net,
                *(growth(kind, "cutline_joins_" + how) for how in ("by_numbers", "declined")),
            )
        )
    print("  %-9s %26.0f" % ("the mix", mix))


def print_space() -> None:
    print("\nMB on a node after the search: the mean and the most")
    for metric, values in snapshot("search-after").items():
        if (
            metric.startswith(("cutline_memory_bytes", "cutline_dictionaries", "jvm_memory_used_bytes", "jvm_gc_live"))
            and max(values) > 50e6
        ):
            print("  %-70s %7.0f %7.0f" % (metric, sum(values) / len(values) / 1e6, max(values) / 1e6))
    space = [[row for row in rows if len(row) == 4] for rows in tables("space")]
    if space:
        print(
            "MiB on any machine: data at the end %d, and at most %d; the least free %d; resident at most %d"
            % (
                max(rows[-1][1] for rows in space),
                max(row[1] for rows in space for row in rows),
                min(row[2] for rows in space for row in rows),
                max(row[3] for rows in space for row in rows) / 1024,
            )
        )


def main() -> None:
    processors = collections.Counter(path.read_text().strip() for path in RESULTS.glob("servers/*/processor"))
    for processor, count in processors.most_common():
        print("%d x %s" % (count, processor))
    for time, text in EVENTS:
        print("%5d s  %s" % (time - EVENTS[0][0], text))
    print_busy_cores()
    if (RESULTS / "metrics/idle-after.time").exists():
        print_kinds()
    print_space()


main()
