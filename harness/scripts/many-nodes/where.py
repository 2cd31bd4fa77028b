#!/usr/bin/env python3
"""Says where the time went in one window of a watched run: where.py DIR..., which hold what `step.sh SETTINGS window` left on each server.

The first part is from the machines' own counters, and the second from the queries' timelines (docs/operating/monitoring.md).
"""

import collections
import dataclasses
import gzip
import json
import math
import pathlib
import statistics
import sys
from collections.abc import Iterable
from typing import Any

# A timeline has no SQL, so Harborline's queries are known by their columns.
KINDS = {
    "TEXT/BIGINT/TIMESTAMPTZ/TEXT": "latest",
    "TEXT/BIGINT/NUMERIC": "spend",
    "TEXT/NUMERIC": "top",
    "TEXT/TEXT/TEXT/DOUBLE": "buyer",
    "BIGINT/NUMERIC": "search",
    "BIGINT": "idle",
}
LARGE_INDEX = "orders"
PHASES = ("queue", "plan", "before", "orders", "after", "between", "merge")
LEAST_CORES_SHOWN = 0.02


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * share) - 1] if ordered else math.nan


def mean(values: Iterable[float]) -> float:
    return statistics.fmean(list(values) or [math.nan])


def lines(path: pathlib.Path) -> list[str]:
    return gzip.decompress(path.read_bytes()).decode().splitlines()


class Machine:
    """Its rates between its first sample in the window and its last."""

    def __init__(self, folder: pathlib.Path, samples: list[dict[str, Any]]) -> None:
        self.name = (folder / "name").read_text().strip()
        self.first, self.last = samples[0], samples[-1]
        self.seconds = self.last["time"] - self.first["time"]
        self.pauses_ms = [int(micros) / 1000 for micros in (folder / "pauses").read_text().split()]
        self.least_available = min(sample["memory"]["MemAvailable"] for sample in samples)

    def rates(self, group: str) -> dict[str, float]:
        return {
            name: (total - self.first[group].get(name, 0)) / self.seconds for name, total in self.last[group].items()
        }

    def busy(self) -> float:
        cores = self.rates("cpu")
        return 1 - (cores["idle"] + cores["iowait"] + cores["steal"]) / sum(cores.values())


def summed(machines: list[Machine], group: str) -> collections.Counter:
    total: collections.Counter = collections.Counter()
    for machine in machines:
        total.update(machine.rates(group))
    return total


def listed(rates: collections.Counter, unit: float = 1, least: float = LEAST_CORES_SHOWN) -> str:
    return ", ".join(f"{name} {rate / unit:.2f}" for name, rate in rates.most_common() if rate / unit >= least)


def print_machines(machines: list[Machine]) -> None:
    count = len(machines)
    cores = summed(machines, "cpu")
    busy = [machine.busy() for machine in machines]
    by_busy = sorted(machines, key=Machine.busy, reverse=True)
    pauses = [pause for machine in machines for pause in machine.pauses_ms]
    disk = summed(machines, "disk")
    print(f"{count} machines, {mean(machine.seconds for machine in machines):.0f} s")
    print(f"  cores in all: {listed(cores)}")
    print(f"  by process: {listed(summed(machines, 'processes'), least=LEAST_CORES_SHOWN * count / 2)}")
    print(
        f"  busy: median {percentile(busy, 0.5):.0%}, p90 {percentile(busy, 0.9):.0%}, most "
        + ", ".join(f"{each.busy():.0%} ({each.name}, stolen {each.rates('cpu')['steal']:.2f})" for each in by_busy[:3])
    )
    print(f"  share of the time in which some thread waited for: {listed(summed(machines, 'stalled'), count, 0)}")
    print(
        f"  a disk: busy {disk['busy_ms'] / 1000 / count:.0%}, {disk['reads'] / count:.0f} reads/s of {disk['read'] / 1e6 / count:.1f} MB,"
        f" {disk['writes'] / count:.0f} writes/s of {disk['written'] / 1e6 / count:.1f} MB"
    )
    print(f"  a machine sends, MB/s: {listed(summed(machines, 'sent'), 1e6 * count)}")
    print(f"  and thousand packets/s: {listed(summed(machines, 'packets'), 1e3 * count)}")
    print(
        f"  a JVM stands still {sum(pauses) / 1000 / sum(machine.seconds for machine in machines):.2%} of the time:"
        f" {len(pauses)} pauses, p90 {percentile(pauses, 0.9):.0f} ms, most {percentile(pauses, 1):.0f}"
    )
    print(f"  least memory available: {min(machine.least_available for machine in machines) >> 10} MiB")
    print("  the nodes' threads: cores running, cores' worth waiting for one, and wakes a second on a node")
    waiting, wakes = summed(machines, "runnable"), summed(machines, "wakes")
    for name, running in summed(machines, "running").most_common():
        if running >= LEAST_CORES_SHOWN * count / 4:
            print(f"    {name:16} {running:7.2f} {waiting[name]:7.2f} {wakes[name] / count:7.0f}")


@dataclasses.dataclass
class Call:
    """In milliseconds."""

    scan: int
    index: str
    node: str
    sent: float
    took: float
    on_node: float
    with_core: float
    size: int

    @staticmethod
    def parse(word: str) -> "Call":
        scan, index, _, node, *micros, size = word.split(",")
        sent, took, on_node, with_core = (int(cell) / 1000 for cell in micros)
        return Call(int(scan), index, node, sent, took, on_node, with_core, int(size))

    def end(self) -> float:
        return self.sent + self.took


class Query:
    """Its phases add up to its time. `before` and `after` are the other indices' scans, on either side of the first of orders."""

    def __init__(self, line: str) -> None:
        words = line.partition(" QueryTimeline - ")[2].split()
        head = dict(word.split("=") for word in words if "=" in word)
        calls = [Call.parse(word) for word in words if "=" not in word]
        admitted, planned, self.took, self.cpu = (
            int(head[name]) / 1000 for name in ("admitted", "planned", "ended", "cpu")
        )
        self.kind = "threeway" if any(call.index == "buyers" for call in calls) else KINDS.get(head["columns"], "other")
        self.calls = int(head["calls"])
        self.scans: list[tuple[str, list[Call]]] = []
        self.phases = dict.fromkeys(PHASES, 0.0) | {"queue": admitted, "plan": planned - admitted}
        reached, side = planned, "before"
        for number in sorted({call.scan for call in calls}):
            scan = sorted((call for call in calls if call.scan == number), key=Call.end)
            if scan[-1].end() <= planned:
                continue
            phase = "orders" if scan[0].index == LARGE_INDEX else side
            side = "after" if phase == "orders" else side
            self.scans.append((phase, scan))
            start = max(reached, min(call.sent for call in scan))
            self.phases["between"] += start - reached
            reached = max(start, scan[-1].end())
            self.phases[phase] += reached - start
        self.phases["merge"] = self.took - reached


def print_phases(name: str, queries: list[Query]) -> None:
    took = [query.took for query in queries]
    print(
        f"  {name:12}{len(queries):6}{percentile(took, 0.5):7.1f}{percentile(took, 0.99):8.1f}{mean(took):8.1f} |"
        + "".join(f"{mean(query.phases[phase] for query in queries):8.1f}" for phase in PHASES)
        + f" |{mean(len(query.scans) for query in queries):6.1f}{mean(query.calls for query in queries):6.1f}"
        + f"{mean(query.cpu for query in queries):7.1f}"
        + f"{mean(sum(call.with_core for _, scan in query.scans for call in scan) for query in queries):8.1f}"
    )


def parts(calls: list[Call]) -> str:
    return (
        f"{mean(call.with_core for call in calls):7.2f}{mean(call.on_node - call.with_core for call in calls):7.2f}"
        f"{mean(call.took - call.on_node for call in calls):7.2f}"
    )


def print_scans(name: str, scans: list[list[Call]]) -> None:
    if not scans:
        return
    ends = [[call.end() - min(other.sent for other in scan) for call in scan] for scan in scans]
    calls = [call for scan in scans for call in scan]
    print(
        f"  {name:20}{len(scans):6}{mean(map(len, scans)):6.1f} |"
        + "".join(f"{percentile((percentile(each, share) for each in ends), 0.5):7.1f}" for share in (0.5, 0.9, 1))
        + f"{percentile((each[-1] for each in ends), 0.99):8.1f} |{parts(calls)} |{parts([scan[-1] for scan in scans])} |"
        + f"{mean(call.size for call in calls):8.0f}"
    )


def print_last_nodes(scans: list[list[Call]], machines: list[Machine]) -> None:
    """A node's slowness is its time with a core, over the median of the same scan's requests."""
    last = collections.Counter(scan[-1].node for scan in scans)
    slowness = collections.defaultdict(list)
    for scan in scans:
        usual = max(0.001, percentile((call.with_core for call in scan), 0.5))
        for call in scan:
            slowness[call.node].append(call.with_core / usual)
    busy = {machine.name: machine.busy() for machine in machines}
    print("Who was last in a scan of orders: its share of the scans, its slowness, and how busy it was")
    for node, count in last.most_common(6):
        print(
            f"  {node:12}{count / len(scans):6.1%}{percentile(slowness[node], 0.5):6.2f}{busy.get(node, math.nan):6.0%}"
        )
    medians = [percentile(each, 0.5) for each in slowness.values()]
    print(
        "  slowness of all: "
        + ", ".join(
            f"{name} {percentile(medians, share):.2f}" for name, share in (("p10", 0.1), ("p90", 0.9), ("most", 1))
        )
    )


def scans_of(queries: list[Query], phase: str) -> list[list[Call]]:
    return [scan for query in queries for its_phase, scan in query.scans if its_phase == phase]


def print_queries(queries: list[Query], machines: list[Machine]) -> None:
    queries.sort(key=lambda query: query.took)
    count = len(queries)
    slowest = queries[count * 99 // 100 :]
    groups = {"all": queries, "typical": queries[count * 45 // 100 : count * 55 // 100 + 1], "slowest 1%": slowest}
    groups |= {
        kind: [query for query in queries if query.kind == kind] for kind in sorted({query.kind for query in queries})
    }
    print(
        "Queries in the engine, in ms. After the bar: the mean of each phase. Then scans, requests, and ms with a core: own and workers'"
    )
    print(f"  {'':12}{'count':>6}{'p50':>7}{'p99':>8}{'mean':>8} |" + "".join(f"{phase:>8}" for phase in PHASES))
    for name, some in groups.items():
        print_phases(name, some)
    print(f"  the slowest 1% are: {dict(collections.Counter(query.kind for query in slowest).most_common())}")
    print("Scans: count, requests | ms until half, 90% and the last had answered (medians), and p99 of the last")
    print(
        "  | a request's ms with a core, waiting on its node, and on the way | the same for the last | bytes of a reply"
    )
    for name, some in groups.items():
        for phase in ("before", "orders", "after"):
            print_scans(f"{name} {phase}", scans_of(some, phase))
    print_last_nodes([scan for scan in scans_of(queries, "orders") if len(scan) > 1], machines)


def main() -> None:
    folders = [path.parent for root in sys.argv[1:] for path in sorted(pathlib.Path(root).rglob("machine.gz"))]
    samples = {folder: [json.loads(line) for line in lines(folder / "machine.gz")] for folder in folders}
    machines = [Machine(folder, some) for folder, some in samples.items() if len(some) > 1]
    print_machines(machines)
    queries = [Query(line) for folder in folders for line in lines(folder / "timelines.gz")]
    if queries:
        print_queries(queries, machines)


main()
