"""Half an hour of Harborline's full load on six nodes, with kills, pauses, partitions and a drain.

    soak.py --node-cores 0-23 --generator-cores 24-31

It needs 32 quiet cores, 80 GB of memory and 15 GB of disk. Options that it does not know go to `bin/cutline bench`,
which offers the load, deals the faults and replays every answer. This adds the drain, and samples the nodes from
outside. It says BUG if

- an answer is wrong or was not replayed, or an index does not hold what was written;
- a query or a bulk to a sound node fails, or less than 95% of the load is served;
- writes or cuts stop for 5 s, or over 1% of the answers have a cut older than 1.5 s;
- a node ends by itself, or the drain does not finish in a third of the run;
- memory, threads, files or disk are not level: their median in the last quarter of the run is over a quarter above
  that in the second.
"""

import argparse
import http.client
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, say, spawn

FAULTS = ["kill", "pause", "partition"]
WARM_UP, GROWTH, LEAST_SERVED = 30, 1.25, 0.95
RESUME_MS, FRESH_MS = 5000, 1500
FOLDER = os.path.abspath(f"{SCRATCH}/soak-{PORT}")
REPORT = Path(f"{FOLDER}.json")


@dataclass(order=True)
class Node:
    name: str
    pid: str
    data: str
    http: str

    def usage(self) -> dict[str, int]:
        status = dict(line.split(":", 1) for line in Path(f"/proc/{self.pid}/status").read_text().splitlines())
        disk = subprocess.run(["du", "-sm", self.data], capture_output=True, text=True).stdout
        return {
            "memory_mb": int(status["RssAnon"].split()[0]) // 1024,
            "threads": int(status["Threads"]),
            "files": len(os.listdir(f"/proc/{self.pid}/fd")),
            "disk_mb": int(disk.split()[0]),
        }


def nodes() -> list[Node]:
    """Those that run now. With partitions, bench writes no cluster.json."""
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
        except OSError:
            continue
        flags = dict(word[2:].split("=", 1) for word in words if word.startswith("--") and "=" in word)
        if words[0].endswith("java") and flags.get("data", "").startswith(FOLDER + "/"):
            found.append(Node(flags["name"], pid, flags["data"], "127.0.0.1:" + flags["http-port"]))
    return sorted(found)


def replicas_of(name: str) -> int | None:
    for node in nodes():
        connection = http.client.HTTPConnection(node.http, timeout=3)
        try:
            connection.request("GET", "/_cat/nodes?format=json")
            return next(int(row["copies"]) for row in json.load(connection.getresponse()) if row["name"] == name)
        except (OSError, http.client.HTTPException, TypeError, ValueError):
            pass
        finally:
            connection.close()
    return None


def admin(verb: str, name: str) -> bool:
    command = [f"{PRODUCT}/bin/cutline", "admin", verb, name, "--http"]
    taken = any(subprocess.run([*command, node.http], capture_output=True).returncode == 0 for node in nodes())
    say(verb, name, "" if taken else "was taken by no node")
    return taken


class Watch:
    """What goes on beside the timed part of bench. Make it as the warm-up begins."""

    def __init__(self, seconds: int) -> None:
        self.seconds = seconds
        self.began = time.monotonic() + WARM_UP
        self.names = [node.name for node in nodes()]
        self.samples: list[tuple[float, dict[str, int]]] = []
        self.absences: list[tuple[float, str]] = []
        self.drained = False
        spawn(self.sample)
        spawn(self.drain)

    def now(self) -> float:
        return time.monotonic() - self.began

    def sample(self) -> None:
        while (second := self.now()) < self.seconds:
            running = {node.name: node for node in nodes()}
            self.absences += [(self.now(), name) for name in self.names if name not in running]
            try:
                each = [running[name].usage() for name in self.names]
                sums = {what: sum(one[what] for one in each) for what in each[0]}
                self.samples.append((second, sums))
                say(f"second {second:.0f}:", sums, "memory of each:", [one["memory_mb"] for one in each])
            except (OSError, KeyError, IndexError):
                say(f"second {second:.0f}: a node is down")
            time.sleep(self.seconds / 90)

    def drain(self) -> None:
        """Of nine faults it starts after the fourth, and lets the later ones strike it."""
        time.sleep(0.4 * self.seconds - self.now())
        deadline, name = self.now() + self.seconds / 3, self.names[-1]
        if not admin("drain", name):
            return
        while replicas_of(name) != 0:
            if self.now() > deadline:
                return
            time.sleep(1)
        say(name, "is drained")
        self.drained = admin("undrain", name)

    def median(self, what: str, quarter: int) -> float:
        values = [sums[what] for second, sums in self.samples if 4 * second // self.seconds == quarter - 1]
        return statistics.median(values or [float("nan")])

    def problems(self, outages: list[dict[str, Any]]) -> Iterator[str]:
        if not self.drained:
            yield "the drain did not finish"
        # The two programs' clocks start a moment apart, and a node takes a moment to start.
        kills = [(self.names[o["node"]], o["from"] / 1e9 - 2, o["back"] / 1e9 + 10) for o in outages if is_kill(o)]
        for second, name in self.absences:
            if not any(name == victim and start <= second <= end for victim, start, end in kills):
                yield f"{name} had ended by itself at second {second:.0f}"
                break
        for what in self.samples[0][1]:
            before, after = self.median(what, 2), self.median(what, 4)
            most = max(sums[what] for _, sums in self.samples)
            say(f"{what}: {before:.0f} in the second quarter, {after:.0f} in the last, {most} at most")
            if not after <= GROWTH * before:
                yield f"{what} is not level"


def is_kill(outage: dict[str, Any]) -> bool:
    return outage["kind"].lower() == "kill"


def problems_in(report: dict[str, Any]) -> Iterator[str]:
    """The report's figures leave out only the requests that a node had while it was killed, paused or cut off."""
    timed, verdict, setup = report["timed"], report["verdict"], report["setup"]
    for what, figure, most in [
        ("wrong answers or totals", len(verdict["wrong"]), 0),
        ("answers that were not replayed", verdict["answers"] - sum(verdict["checked_by_kind"].values()), 0),
        ("failed queries to sound nodes", timed["failed_joins"], 0),
        ("slowest bulk to a sound node, ms (a failure is infinite)", timed["bulks"]["max"], RESUME_MS),
        ("longest stall of writes, ms", timed["write_stall_millis"], RESUME_MS),
        ("oldest cut, ms", timed["cut_age"]["max"], RESUME_MS),
        ("p99 of the cuts' age, ms", timed["cut_age"]["p99"], FRESH_MS),
    ]:
        line = f"{what}: {float(figure):.0f}, of at most {most}"
        say(line)
        if not float(figure) <= most:
            yield line
    for what, served, offered in [
        ("joins", timed["joins_per_second"], setup["join_rate"]["steady"]),
        ("writes", timed["writes_per_second"], setup["write_rate"]["steady"]),
    ]:
        line = f"{what} a second: {served:.0f} of {offered:.0f}"
        say(line)
        if served < LEAST_SERVED * offered:
            yield line


def run(seconds: int, rounds: int, fault_seconds: int, more: list[str]) -> Iterator[str]:
    shutil.rmtree(FOLDER, ignore_errors=True)
    REPORT.unlink(missing_ok=True)
    command = [f"{PRODUCT}/bin/cutline", "bench", f"--dir={FOLDER}", f"--base-port={PORT}", "--progress"]
    command += [f"--warmup={WARM_UP}", f"--duration={seconds}", "--check-all", "--check-writes"]
    command += ["--fault=" + ",".join(FAULTS * rounds), f"--fault-seconds={fault_seconds}"]
    command += [f"--json={REPORT}", f"--samples={FOLDER}.csv", *more]
    watch = None
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        for line in bench.stdout or []:
            say(line.rstrip())
            if line.startswith("Offering"):
                watch = Watch(seconds)
    if bench.returncode != 0:
        yield f"bench exited with {bench.returncode}"
    if watch and REPORT.exists():
        report = json.loads(REPORT.read_text())
        yield from problems_in(report)
        yield from watch.problems(report["outages"])
    else:
        yield "there is no report to judge"


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--rounds", type=int, default=3, help="how often each of the three faults is dealt")
    parser.add_argument("--fault-seconds", type=int, default=40)
    options, more = parser.parse_known_args()
    problems = list(run(options.seconds, options.rounds, options.fault_seconds, more))
    print("BUG: " + "; ".join(problems) if problems else "ok")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
