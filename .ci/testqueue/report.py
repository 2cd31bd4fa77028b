"""Tells how each job ended, and sums up."""

import time
from collections import Counter
from dataclasses import replace

from .job import Cost
from .processes import Run

LOG_LINES, LINE_CHARACTERS = 150, 600


class Report:
    def __init__(self) -> None:
        self.began, self.counts = time.monotonic(), Counter[str]()
        self.notes: dict[str, list[str]] = {"skipped": [], "failed": []}
        self.costs: dict[str, Cost] = {}

    def add(self, run: Run) -> None:
        rows, cost = outcomes_of(run), run.cost()
        for outcome, name, detail in rows:
            self.counts[outcome] += 1
            if outcome in self.notes:
                self.notes[outcome].append(f"{outcome}: {name}: {detail}"[:LINE_CHARACTERS])
        failed = any(outcome == "failed" for outcome, _, _ in rows)
        minutes, seconds = divmod(int(time.monotonic() - self.began), 60)
        verdict = "FAILED" if failed else "ok"
        print(
            f"{minutes:2}:{seconds:02} {verdict:6} {cost.seconds:4.0f} s {cost.busy_cores:4.1f} cores  {run.job.name}"
        )
        if failed:
            print(f"    the end of {run.log}:")
            for line in run.log.read_text(errors="replace").splitlines()[-LOG_LINES:]:
                print("    " + line[:LINE_CHARACTERS])
        elif run.job.batch:
            took = {name: float(detail) for outcome, name, detail in rows if outcome == "seconds"}
            self.costs |= {key: replace(cost, seconds=took.get(name, 0)) for name, key in run.job.batch.items()}
        else:
            self.costs[run.job.name] = cost

    def close(self) -> bool:
        """Says whether all is well."""
        print(*self.notes["skipped"], *self.notes["failed"], sep="\n")
        print(f"{self.counts['passed']} passed, {self.counts['failed']} failed, {self.counts['skipped']} skipped")
        return self.counts["failed"] == 0 and self.counts["passed"] > 0


def outcomes_of(run: Run) -> list[list[str]]:
    job, code = run.job, run.process.returncode
    if code != 0 or (job.results and not job.results.exists()):
        last = (run.log.read_text(errors="replace").strip().splitlines() or [""])[-1]
        return [["failed", job.name, "timed out" if run.timed_out else f"ended with exit code {code}: {last}"]]
    if job.results:
        return [line.split("\t", 2) for line in job.results.read_text().split("\n") if line]
    return [["passed", job.name, ""]]
