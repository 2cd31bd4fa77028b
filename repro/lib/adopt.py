"""`cutline admin adopt`, as an operator runs it."""

import subprocess

from lib import PRODUCT, Cluster, say


def adopt(c: Cluster, n: int, *args: str) -> subprocess.CompletedProcess[str]:
    command = [f"{PRODUCT}/bin/cutline", "admin", "adopt", "--http", c.nodes[n]["http"], *args]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    say("adopt", *args, "exits with", run.returncode, (run.stdout + run.stderr).strip()[:700])
    return run


def sources(c: Cluster, n: int, name: str) -> list[str]:
    """The NAME-UUID of each index of that name that can be adopted, oldest first."""
    return [line.split()[0] for line in adopt(c, n).stdout.splitlines() if line.startswith(name + "-")]


def rows(c: Cluster, n: int, index: str) -> list[list[object]] | None:
    """None if it cannot be read."""
    status, reply = c.sql(n, f"SELECT _id, _seq_no, * FROM {index} ORDER BY 1", freshness="latest")
    return reply["rows"] if status == 200 else None
