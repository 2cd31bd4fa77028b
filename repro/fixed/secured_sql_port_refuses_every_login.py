"""The first user can log in to the SQL port of a secured cluster, as a backup does (S2, O11; bug 373)."""

import subprocess
import tempfile

from lib import PRODUCT, SCRATCH
from lib.secured import Secured
from lib.verdict import end

with tempfile.TemporaryDirectory(dir=SCRATCH) as root, Secured() as cluster:
    cluster.create("t", 1, {"k": "long"}, 0)
    command = [f"{PRODUCT}/bin/cutline", "backup", f"{root}/backup", "t", "--http", cluster.nodes[0]["http"]]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
end(f"BUG: {run.stderr.strip()}" if run.returncode else "ok", bool(run.returncode))
