"""Lists the jobs: Maven's checks, the JUnit classes and the reproductions."""

import os
import re
import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from .job import ROOT, Cost, Job

POM = {"": "http://maven.apache.org/POM/4.0.0"}
SUREFIRE_TAKES = re.compile(r"Test.*|.*(Test|Tests|TestCase)")

# Classes that take too long for one job, and into how many each is dealt. Their tests must not depend on one another.
PARTS = {
    "BenchTest": 2,
    "CatchingPlantedBugsTest": 6,
    "CutSimulationTest": 4,
    "FaultCheckTest": 4,
    "NoCollapseTest": 2,
    "RandomPlansTest": 2,
    "RecoverySimulationTest": 3,
    "StoredFormatsTest": 3,
}
FAULT_CHECKS = {"FaultCheckTest", "ReshapeFaultsTest", "CatchingPlantedBugsTest"}
# A fault check, and a time limit that the product meets with half a second to spare.
SCRIPTS_THAT_RUN_ALONE = {"rolling_upgrade.py", "sigterm_on_hung_disk_outlasts_limit.py"}

UNKNOWN_UNIT, UNKNOWN_WITH_NODES = Cost(8, 2, 1.5), Cost(100, 2, 5)
SHORT_SECONDS, BATCH_SECONDS = 10, 45


@dataclass(frozen=True)
class TestClass:
    module: str
    name: str

    @property
    def simple_name(self) -> str:
        return self.name.rpartition(".")[2]

    @property
    def key(self) -> str:
        return f"{self.module}/{self.name.removeprefix('io.cutline.').removeprefix(self.module + '.')}"


def test_classes() -> list[TestClass]:
    """Those that Maven would run."""
    found = []
    for sources in sorted(ROOT.glob("*/src/test/java")):
        for file in sorted(sources.rglob("*.java")):
            if SUREFIRE_TAKES.fullmatch(file.stem):
                found.append(TestClass(sources.parts[-4], ".".join(file.relative_to(sources).with_suffix("").parts)))
    return found


class Catalog:
    def __init__(self, costs: dict[str, Cost], work: Path) -> None:
        self.costs, self.work = costs, work
        self.launcher = self.script("build for the launcher", "CUTLINE_NO_BUILD= bin/cutline build")

    def script(self, name: str, script: str) -> Job:
        return Job(name, ["bash", "-eo", "pipefail", "-c", script], self.costs.get(name, Cost(200, 3, 3)))

    def checks(self) -> Job:
        """In a copy, since the other jobs are using the tree's classes."""
        return self.script(
            "Error Prone and the formatter",
            f"mkdir {self.work}/checks && tar -c .mvn pom.xml */pom.xml */src | tar -x -C {self.work}/checks"
            f" && cd {self.work}/checks && mvn -B -q -T4 -DskipTests verify",
        )

    def junit(self, classes: list[TestClass]) -> list[Job]:
        jobs, batches = [], dict[str, list[list[TestClass]]]()
        for each in classes:
            parts = PARTS.get(each.simple_name, 1)
            if each.module == "acceptance" or parts > 1 or self.unit_cost(each).seconds > SHORT_SECONDS:
                jobs += [self.part_of(each, part, parts) for part in range(parts)]
                continue
            of_module = batches.setdefault(each.module, [[]])
            if sum(self.unit_cost(other).seconds for other in of_module[-1]) > BATCH_SECONDS:
                of_module.append([])
            of_module[-1].append(each)
        return jobs + [self.batch_of(batch) for of_module in batches.values() for batch in of_module]

    def unit_cost(self, each: TestClass) -> Cost:
        return self.costs.get(each.key, UNKNOWN_UNIT)

    def part_of(self, each: TestClass, part: int, parts: int) -> Job:
        name = each.key if parts == 1 else f"{each.key} {part + 1} of {parts}"
        has_nodes = each.module == "acceptance"
        cost = self.costs.get(name, UNKNOWN_WITH_NODES if has_nodes else self.unit_cost(each))
        job = self.jvm(name, [each], cost, part, parts)
        job.alone, job.starts_nodes = each.simple_name in FAULT_CHECKS, has_nodes
        job.after = [self.launcher] if has_nodes else []
        return job

    def batch_of(self, classes: list[TestClass]) -> Job:
        costs = [self.unit_cost(each) for each in classes]
        cost = Cost(sum(c.seconds for c in costs), max(c.busy_cores for c in costs), max(c.gigabytes for c in costs))
        job = self.jvm(f"{classes[0].key} and {len(classes) - 1} more", classes, cost, 0, 1)
        job.batch = {each.name: each.key for each in classes}
        return job

    def jvm(self, name: str, classes: list[TestClass], cost: Cost, part: int, parts: int) -> Job:
        module = ROOT / classes[0].module
        results = self.work / (re.sub(r"\W+", "_", name) + ".results")
        path = [module / "target/test-classes", module / "target/classes", *libraries(module)]
        path += [ROOT / "testjob/target/classes", *(j for j in libraries(ROOT / "testjob") if "-launcher-" in j.name)]
        command = [f"{os.environ['JAVA_HOME']}/bin/java", *surefire_flags(), "-cp", ":".join(map(str, path))]
        command += ["io.cutline.testjob.TestJob", str(results), str(part), str(parts), *(each.name for each in classes)]
        return Job(name, command, cost, folder=module, results=results)

    def reproductions(self) -> list[Job]:
        """The guards, and a tenth of the fixed ones, which the day of the last commit chooses."""
        day = int(output_of("git", "log", "-1", "--format=%ct")) // 86400
        cases = output_of("repro/run_all", "--list", "--state", "guard").splitlines()
        cases += output_of("repro/run_all", "--list", "--state", "fixed", "--tenth", str(day % 10)).splitlines()
        return [self.reproduction(case) for case in dict.fromkeys(cases)]

    def reproduction(self, case: str) -> Job:
        name, script = f"repro/{case}", case.split()[0]
        command = ["repro/run_all", "-j", "1", "-o", str(self.work / "repro"), "--case", case]
        job = Job(name, command, self.costs.get(name, UNKNOWN_WITH_NODES), starts_nodes=True, takes_ports=True)
        job.alone, job.after = script in SCRIPTS_THAT_RUN_ALONE, [self.launcher]
        return job


def libraries(module: Path) -> list[Path]:
    return [Path(jar) for jar in (module / "target/classpath.txt").read_text().split(":")]


def surefire_flags() -> list[str]:
    """The JVM's flags in pom.xml, so that a test runs alike here and under Maven."""
    (settings,) = ElementTree.parse(ROOT / "pom.xml").iterfind(".//configuration[argLine]", POM)
    flags = ["-ea", *shlex.split(settings.findtext("argLine", "", POM))]
    for each in settings.iterfind("systemPropertyVariables/*", POM):
        value = (each.text or "").replace("${maven.multiModuleProjectDirectory}", str(ROOT))
        flags.append(f"-D{each.tag.partition('}')[2]}={value}")
    return flags


def output_of(*command: str) -> str:
    return subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout
