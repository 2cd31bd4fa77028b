#!/usr/bin/env python3
"""Prints what this machine has done so far, as a line of JSON every few seconds, while a file exists: machine.py PID_FILE [once].

Every number is a running total, but for those of `memory`. The threads are those of the process that the file names, by kind.
"""

import collections
import contextlib
import json
import pathlib
import re
import sys
import time

PERIOD_SECONDS = 4
PROC = pathlib.Path("/proc")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
SECTOR_BYTES = 512


def table(path: pathlib.Path) -> list[list[str]]:
    """Empty if the file is gone, as a thread's may be at any moment."""
    try:
        return [line.split() for line in path.read_text().splitlines()]
    except OSError:
        return []


class Totals:
    """Sums by name over things that come and go, each of which has a running total of its own."""

    def __init__(self) -> None:
        self.sums: dict[str, float] = collections.defaultdict(float)
        self.last: dict[str, float] = {}

    def add(self, name: str, member: str, total: float) -> None:
        self.sums[name] += max(0, total - self.last.get(member, 0))
        self.last[member] = total

    def rounded(self) -> dict[str, float]:
        return {name: round(total, 2) for name, total in self.sums.items() if total >= 0.01}


def command_and_seconds(folder: pathlib.Path) -> tuple[str, float]:
    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
    cells = rest.split()
    return re.sub(r"(?<=@group).*|\d+", "", name), (int(cells[11]) + int(cells[12])) / TICKS_PER_SECOND


def disks() -> dict[str, int]:
    whole = [row for row in table(PROC / "diskstats") if re.fullmatch(r"[svx]+d[a-z]+|nvme\d+n\d+", row[2])]
    columns = {
        "reads": (3, 1),
        "read": (5, SECTOR_BYTES),
        "writes": (7, 1),
        "written": (9, SECTOR_BYTES),
        "busy_ms": (12, 1),
    }
    return {name: sum(int(row[column]) for row in whole) * unit for name, (column, unit) in columns.items()}


def counters() -> dict[str, object]:
    return {
        "time": round(time.time(), 2),
        "cpu": {
            state: int(ticks) / TICKS_PER_SECOND
            for state, ticks in zip(CPU_STATES, table(PROC / "stat")[0][1:], strict=False)
        },
        "stalled": {
            resource: int(rows[0][-1].partition("=")[2]) / 1e6
            for resource in ("cpu", "io", "memory")
            if (rows := table(PROC / "pressure" / resource))
        },
        "disk": disks(),
        "sent": {row[0].rstrip(":"): int(row[9]) for row in table(PROC / "net/dev")[2:] if len(row) > 10},
        "packets": {row[0].rstrip(":"): int(row[10]) for row in table(PROC / "net/dev")[2:] if len(row) > 10},
        "memory": {
            row[0][:-1]: int(row[1]) for row in table(PROC / "meminfo") if row[0] in ("MemAvailable:", "Cached:")
        },
    }


def main() -> None:
    pid_file = pathlib.Path(sys.argv[1])
    processes, running, runnable, wakes = Totals(), Totals(), Totals(), Totals()
    while pid_file.exists():
        pid = "".join(cell for row in table(pid_file) for cell in row)
        for process in PROC.glob("[0-9]*"):
            with contextlib.suppress(OSError):
                name, seconds = command_and_seconds(process)
                processes.add("node" if process.name == pid else name, process.name, seconds)
        for thread in (PROC / pid).glob("task/*"):
            with contextlib.suppress(OSError):
                name, seconds = command_and_seconds(thread)
                running.add(name, thread.name, seconds)
                for row in table(thread / "schedstat"):
                    runnable.add(name, thread.name, int(row[1]) / 1e9)
                    wakes.add(name, thread.name, int(row[2]))
        totals = {"processes": processes, "running": running, "runnable": runnable, "wakes": wakes}
        print(json.dumps(counters() | {name: each.rounded() for name, each in totals.items()}), flush=True)
        if sys.argv[2:] == ["once"]:
            break
        time.sleep(PERIOD_SECONDS)


main()
