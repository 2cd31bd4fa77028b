"""Chooses the quick gate's classes: every unit test, and the acceptance tests of the modules that changed."""

import re

from .catalog import TestClass, output_of

QUERIES = r"sql\.|memory\.|BigJoinsTest|LateFieldsTest"
CLIENTS = r"clients\.|fuzz\."
FAULTS = r"upkeep\.|FaultCheckTest|CausalChainTest"
ACCEPTANCE_OF = {
    **dict.fromkeys(("core", "joinindex", "plan", "exec", "sql"), QUERIES),
    **dict.fromkeys(("server", "snapshot", "tools"), CLIENTS),
    **dict.fromkeys(("metadata", "net", "raft", "cluster", "cut"), FAULTS),
    "shard": f"{QUERIES}|upkeep",
    "harness": r"BenchTest|DemoTest|FaultCheckTest",
    "planted": r"CatchingPlantedBugsTest|CausalChainTest",
}


def choose(classes: list[TestClass], base: str) -> list[TestClass]:
    changed = (
        output_of("git", "diff", "--name-only", base) + output_of("git", "ls-files", "-o", "--exclude-standard")
    ).split()
    # A module that is not listed gets them all.
    modules = {file.split("/")[0] for file in changed if "/src/main/" in file}
    patterns = [ACCEPTANCE_OF.get(module, "") for module in modules]
    return [
        each
        for each in classes
        if each.module != "acceptance"
        or any(re.match(f"acceptance/({pattern})", each.key) for pattern in patterns)
        or any(file.endswith(f"/{each.simple_name}.java") for file in changed)
    ]
