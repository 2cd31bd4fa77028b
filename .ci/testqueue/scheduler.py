"""Starts jobs longest first, as cores, memory and ports allow.

The cores are parted into bays of four. A job stays in one bay, which it shares with others while their charges fit.
"""

import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .job import Job
from .processes import Run, pids_by_mark

BAY_CORES = 4
# A job is charged its mean of busy cores times the first, and at least the second.
UNIT_CHARGE, NODES_CHARGE = (1.0, 1.0), (1.2, 1.3)
USABLE_MEMORY = 0.8
# Between those that JUnit's clusters take for themselves: 12200 to 12999 in one JVM, and 20000 up as processes.
FIRST_PORT, LAST_PORT, PORTS_A_JOB = int(os.environ.get("PORT", 13_000)), 19_999, 400
LIMIT_SECONDS = 25 * 60


@dataclass(eq=False)
class Bay:
    cores: list[int]
    runs: list[Run] = field(default_factory=list)

    def charge(self, job: Job) -> float:
        factor, least = NODES_CHARGE if job.starts_nodes else UNIT_CHARGE
        return len(self.cores) if job.alone else min(len(self.cores), max(least, factor * job.cost.busy_cores))

    def room(self) -> float:
        return len(self.cores) - sum(self.charge(run.job) for run in self.runs)

    def seconds_left(self) -> float:
        return max((run.job.cost.seconds - run.seconds for run in self.runs), default=0)


class Scheduler:
    def __init__(self, jobs: list[Job], logs: Path) -> None:
        cores = sorted(os.sched_getaffinity(0))
        count = max(1, len(cores) // BAY_CORES)
        self.bays = [Bay(cores[len(cores) * i // count : len(cores) * (i + 1) // count]) for i in range(count)]
        self.gigabytes = USABLE_MEMORY * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
        self.logs, self.ended = logs, set[Job]()
        awaited = {other for job in jobs for other in job.after}
        self.waiting = sorted(jobs, key=lambda job: (job not in awaited, not self.fills_a_bay(job), -job.cost.seconds))

    def fills_a_bay(self, job: Job) -> bool:
        """Such jobs go first, one after another in a bay. Among small ones, each would wait for a bay to be drained."""
        return self.bays[0].charge(job) > len(self.bays[0].cores) - 1

    def runs(self) -> list[Run]:
        return [run for bay in self.bays for run in bay.runs]

    def run(self, on_end: Callable[[Run], None]) -> None:
        try:
            while self.waiting or self.runs():
                self.start_what_fits()
                time.sleep(0.5)
                for run in self.reap():
                    on_end(run)
        finally:
            for run in self.runs():
                run.end()

    def start_what_fits(self) -> None:
        """The first job that finds no room keeps the bay that is free soonest from being filled again, so it is not starved."""
        kept: Bay | None = None
        for job in [job for job in self.waiting if self.ended.issuperset(job.after)]:
            ports = set(range(FIRST_PORT, LAST_PORT + 2 - PORTS_A_JOB, PORTS_A_JOB)) - {run.port for run in self.runs()}
            gigabytes = sum(run.job.cost.gigabytes for run in self.runs()) + job.cost.gigabytes
            if self.runs() and (gigabytes > self.gigabytes or (job.takes_ports and not ports)):
                continue
            bays = [bay for bay in self.bays if bay.charge(job) <= bay.room() + 0.01]
            bays = [bay for bay in bays if bay is not kept or job.cost.seconds <= bay.seconds_left()]
            if bays:
                bay = min(bays, key=Bay.room) if len(self.waiting) > len(self.bays) else max(bays, key=Bay.room)
                bay.runs.append(Run(job, bay.cores, min(ports) if job.takes_ports else None, self.logs))
                self.waiting.remove(job)
            elif kept is None:
                kept = min(self.bays, key=Bay.seconds_left)

    def reap(self) -> Iterator[Run]:
        pids = pids_by_mark()
        for bay in self.bays:
            for run in list(bay.runs):
                run.sample(pids.get(run.mark, []))
                if run.seconds > LIMIT_SECONDS:
                    run.time_out()
                if run.process.poll() is not None:
                    run.end()
                    bay.runs.remove(run)
                    self.ended.add(run.job)
                    yield run
