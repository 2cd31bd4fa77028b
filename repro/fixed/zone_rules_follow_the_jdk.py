"""P1, Q18 (K18): a node's answers do not depend on its JDK's time zone rules. One node runs on a JDK whose rules have Paris and Lagos the other way round.
With `control` it runs on the usual JDK."""

import os
import pathlib
import shutil
import subprocess
import sys
import tempfile

from lib import PRODUCT, SCRATCH, Cluster
from lib.verdict import end

usual = subprocess.check_output(["bash", "-c", '. bin/jdk.sh; find_jdk; echo "$JAVA_HOME"'], cwd=PRODUCT, text=True)
with tempfile.TemporaryDirectory(dir=SCRATCH) as other:
    shutil.copytree(
        usual.strip(), other, dirs_exist_ok=True, ignore=shutil.ignore_patterns("jmods", "src.zip", "legal")
    )
    if "control" not in sys.argv:
        rules = pathlib.Path(other, "lib/tzdb.dat")
        parts = rules.read_bytes().split(b"Europe/Paris")
        rules.write_bytes(b"Africa/Lagos".join(part.replace(b"Africa/Lagos", b"Europe/Paris") for part in parts))
    os.environ["JAVA_HOME"] = other
    with Cluster(1, "400m") as c:
        status, reply = c.sql(
            0, "SELECT extract(hour FROM timestamptz '2024-07-01 12:00Z' AT TIME ZONE 'Europe/Paris')::int"
        )

if status != 200:
    end(f"could not stage: {reply}", 2)
end(*(("ok", 0) if reply["rows"] == [[14]] else (f"BUG: noon in Greenwich is {reply['rows']} in Paris", 1)))
