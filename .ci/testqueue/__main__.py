import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from . import gate
from .catalog import Catalog, test_classes
from .job import ROOT, Job, read_costs, write_costs
from .report import Report
from .scheduler import Scheduler

parser = argparse.ArgumentParser(prog="bin/test --queue", description="Runs every test as one queue of jobs.")
parser.add_argument(
    "--since", metavar="COMMIT", help="the quick gate: unit tests, and the acceptance tests of what changed"
)
parser.add_argument("--only", metavar="REGEX", default="", help="only the classes and scripts whose names have this")
parser.add_argument("--record", action="store_true", help="write what each job cost to .ci/job-costs.txt")


def with_prerequisites(jobs: list[Job]) -> list[Job]:
    return list(dict.fromkeys(each for job in jobs for each in [*with_prerequisites(job.after), job]))


def main() -> bool:
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended"))
    os.environ.update(CUTLINE_NO_TRAINING="1", CUTLINE_NO_BUILD="1", PRODUCT=str(ROOT))
    os.environ.pop("EARLIER", None)  # Each script builds the earlier commit that it needs.
    build = (
        "mvn -B -q -T4 -Dquick -DskipTests package dependency:build-classpath -Dmdep.outputFile=target/classpath.txt"
    )
    if subprocess.run(build.split(), cwd=ROOT).returncode != 0:
        return False

    work, costs = Path(tempfile.mkdtemp(prefix="cutline-tests-")), read_costs()
    catalog = Catalog(costs, work)
    classes = gate.choose(test_classes(), args.since) if args.since else test_classes()
    others = [catalog.checks(), *([] if args.since else catalog.reproductions())]
    jobs = catalog.junit([each for each in classes if re.search(args.only, each.key)])
    jobs += [job for job in others if re.search(args.only, job.name)]

    report = Report()
    print(f"{len(jobs)} jobs, whose logs are in {work}")
    Scheduler(with_prerequisites(jobs), work).run(report.add)
    if args.record:
        write_costs(costs | report.costs)
    is_well = report.close()
    if is_well:
        shutil.rmtree(work)
    return is_well


sys.exit(0 if main() else 1)
