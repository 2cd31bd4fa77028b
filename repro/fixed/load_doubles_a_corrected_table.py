"""O49, docs/guides/loading.md: an edited copy of a loaded file is refused. These have other figures, and are loaded on top of their first edition.

With the argument `control` the tables have at most 1,000 rows, and the figure is called `rate`.
"""

import itertools
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end

control = "control" in sys.argv
SIDE, ROWS = (10, 1_000) if control else (28, 10_000)
FILE = Path(f"{SCRATCH}/table-{PORT}.csv")
PANEL = itertools.product(range(1, SIDE + 1), repeat=3)
TABLES = {
    "panel": ("store,product,day,amount", [f"store{s},product{p},2024-01-{d:02}" for s, p, d in PANEL]),
    "codes": ("zip,amount", [f"{n:05}" for n in range(ROWS)]),
    "wages": ("name,rate" if control else "name,rate_per_hour", [f"worker{n}" for n in range(100)]),
}


def load(http: str, index: str, header: str, keys: Iterable[str], cents: int) -> int:
    FILE.write_text(header + "\n" + "".join(f"{key},{n % 90 + 10}.{cents}\n" for n, key in enumerate(keys)))
    command = [f"{PRODUCT}/bin/cutline", "load", "--http", http, "--shards", "1", index, str(FILE)]
    return subprocess.run(command, capture_output=True, check=False).returncode


doubled: list[str] = []
with Cluster(1, "1g") as c:
    for name, (header, keys) in TABLES.items():
        if load(c.nodes[0]["http"], name, header, keys, 25):
            end("could not stage: the first load failed", 2)
        time.sleep(1)
        code = load(c.nodes[0]["http"], name, header, keys, 75)
        count = c.call(0, "GET", f"/{name}/_count")[1]["count"]
        say(f"{name}: the corrected copy of {len(keys)} rows exits with {code}, and the index has {count}")
        if count != len(keys):
            doubled.append(name)
FILE.unlink()
end(*(("BUG: rows count twice: " + ", ".join(doubled), 1) if doubled else ("ok", 0)))
