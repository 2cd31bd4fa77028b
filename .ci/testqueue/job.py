"""What a job is, and what one is expected to cost."""

from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COSTS = ROOT / ".ci/job-costs.txt"
HEADING = "# seconds, busy cores, peak GB, job. Written by `bin/test --queue --record`. A job that is missing here runs too.\n"


@dataclass(frozen=True)
class Cost:
    seconds: float
    busy_cores: float
    gigabytes: float


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    cost: Cost
    folder: Path = ROOT
    # It judges how long a cluster takes, so no other job may share its cores.
    alone: bool = False
    # It starts nodes, whose need of CPU comes in bursts.
    starts_nodes: bool = False
    takes_ports: bool = False
    after: list["Job"] = field(default_factory=list)
    # Where a TestJob leaves its outcomes. Any other job has one, its exit code.
    results: Path | None = None
    # For several short classes in one JVM, the name under which each one's cost is kept.
    batch: dict[str, str] = field(default_factory=dict)


def read_costs() -> dict[str, Cost]:
    rows = (line.split(None, 3) for line in COSTS.read_text().splitlines() if not line.startswith("#"))
    return {name: Cost(float(seconds), float(cores), float(gigabytes)) for seconds, cores, gigabytes, name in rows}


def write_costs(costs: dict[str, Cost]) -> None:
    rows = (f"{c.seconds:5.0f} {c.busy_cores:4.1f} {c.gigabytes:4.1f} {name}\n" for name, c in sorted(costs.items()))
    COSTS.write_text(HEADING + "".join(rows))
