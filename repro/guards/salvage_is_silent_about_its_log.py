"""`cutline salvage` warns, and exits with 1, if it cannot print every document. One byte is flipped in a log entry that no commit has yet.

It is an entry in the middle, or with `last` the one that has the last write. With `control` nothing is damaged, and it must not warn.
"""

import subprocess
import sys
from pathlib import Path

from lib import PRODUCT, Cluster, say
from lib.verdict import end

with Cluster(1, "400m") as c:
    c.create("t", 1, {"k": "keyword"}, replicas=0)
    for i in range(5):
        if c.call(0, "PUT", f"/t/_doc/{i}", {"k": f"marker-{i}"})[0] != 201:
            end("could not stage: a write", 2)
    c.stop(0)
    (shards,) = Path(c.nodes[0]["data"]).glob("groups/*/shards")
    (log,) = shards.parent.rglob("log_inprogress_*")
    if "control" not in sys.argv:
        data = bytearray(log.read_bytes())
        data[data.index(b"marker-4" if "last" in sys.argv else b"marker-2")] ^= 32
        log.write_bytes(data)
    # As it would be named in forgotten/.
    replica = shards.parent.rename(f"{shards.parent}-1")
    command = [f"{PRODUCT}/bin/cutline", "salvage", str(replica)]
    run = subprocess.run(command, capture_output=True, text=True, check=False)

printed, warned = run.stdout.count('"create"'), "damaged" in run.stderr
say(f"{printed} of 5 documents.", run.stderr)
if printed < 5 and not warned:
    end(f"BUG: salvage printed {printed} of 5 documents, and no warning", 1)
if printed < 5 and run.returncode != 1:
    end(f"BUG: salvage printed {printed} of 5 documents, and exited with {run.returncode}", 1)
if (warned or run.returncode != 0) and "control" in sys.argv:
    end("BUG: salvage warns of a sound replica", 1)
if len(run.stdout.splitlines()) != 2 * printed:
    end("BUG: the bulk has other lines than its documents'", 1)
end("ok", 0)
