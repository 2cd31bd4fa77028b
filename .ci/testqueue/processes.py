"""Runs one job, and follows all its processes, nodes that have left their parent included, by a mark in their environment."""

import os
import re
import signal
import subprocess
import time
import uuid
from contextlib import suppress
from pathlib import Path

from .job import Cost, Job

MARK = "CUTLINE_TEST_JOB"
TICKS_A_SECOND, PAGE_BYTES = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")


class Run:
    def __init__(self, job: Job, cores: list[int], port: int | None, logs: Path) -> None:
        self.job, self.port, self.mark = job, port, uuid.uuid4().hex
        self.log = logs / (re.sub(r"\W+", "_", job.name) + ".log")
        self.began, self.seconds, self.peak_bytes, self.timed_out = time.monotonic(), 0.0, 0, False
        self.ticks_by_pid: dict[int, int] = {}
        environment = os.environ | {MARK: self.mark} | ({"PORT": str(port)} if port else {})
        with self.log.open("w") as sink:
            self.process = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *job.command],
                cwd=job.folder,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=sink,
                stderr=subprocess.STDOUT,
            )

    def sample(self, pids: list[int]) -> None:
        pages = 0
        for pid in pids:
            with suppress(OSError):
                stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                self.ticks_by_pid[pid] = int(stat[11]) + int(stat[12])
                pages += int(stat[21])
        self.peak_bytes = max(self.peak_bytes, pages * PAGE_BYTES)
        self.seconds = time.monotonic() - self.began

    def time_out(self) -> None:
        """Has a JVM print its threads into the log first."""
        self.timed_out = True
        self.process.send_signal(signal.SIGQUIT)
        time.sleep(2)
        self.end()

    def end(self) -> None:
        for pid in pids_by_mark().get(self.mark, []):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.process.kill()
        self.process.wait()

    def cost(self) -> Cost:
        busy_seconds = sum(self.ticks_by_pid.values()) / TICKS_A_SECOND
        return Cost(self.seconds, busy_seconds / max(self.seconds, 1), self.peak_bytes / 2**30)


def pids_by_mark() -> dict[str, list[int]]:
    found: dict[str, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            if mark := re.search(MARK.encode() + rb"=(\w+)", Path(f"/proc/{name}/environ").read_bytes()):
                found.setdefault(mark[1].decode(), []).append(int(name))
    return found
