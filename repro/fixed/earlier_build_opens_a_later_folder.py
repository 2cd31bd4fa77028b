"""O25, U2: a build whose protocol is earlier shares no cluster with this one, and leaves its folders untouched.

It takes the commit that is named, by default ba9da66c. Each build's node is given the other's as its seed.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import lib
from lib import PORT, PRODUCT, Cluster
from lib.history import built
from lib.verdict import end

EARLIER = built(sys.argv[1] if sys.argv[1:] else "ba9da66c")
SMALL = os.environ | {"CUTLINE_HEAP": "400m"}


def node(build: str, name: str, data: str) -> list[str]:
    ports = [f"--sql-port={PORT + 3}", f"--http-port={PORT + 4}", f"--transport-port={PORT + 5}"]
    return [f"{build}/bin/cutline", "node", f"--name={name}", f"--data={data}", f"--seeds=127.0.0.1:{PORT + 2}", *ports]


def must_be_refused(guest: str) -> None:
    """This build says why, whether it is the host or the guest. A host as old as c8af770 logs nothing."""
    said, deadline = Path(c.dir, "guest.log"), time.time() + 60
    log, command = said if guest == PRODUCT else Path(c.dir, "n0.log"), node(guest, "guest", f"{c.dir}/guest")
    with said.open("w") as out, subprocess.Popen(command, env=SMALL, stdout=out, stderr=out) as process:
        while "speaks version" not in log.read_text() and time.time() < deadline:
            time.sleep(0.5)
        process.kill()
    if "speaks version" not in log.read_text() or c.call(0, "GET", "/_cat/nodes?h=name")[1] != "n0\n":
        end(f"BUG: a node of {guest} was not refused, or the log does not say why", 1)


def contents() -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in Path(c.nodes[0]["data"]).rglob("*") if path.is_file()}


with Cluster(1, "400m") as c:
    must_be_refused(EARLIER)
    c.stop(0)
    before = contents()
    ended = subprocess.run(node(EARLIER, "n0", c.nodes[0]["data"]), env=SMALL, capture_output=True, timeout=120)
    if ended.returncode != 1 or b"format" not in ended.stderr or contents() != before:
        end(f"BUG: the earlier build did not leave a later folder alone: {ended.stderr!r}", 1)

lib.PRODUCT = EARLIER
with Cluster(1, "400m") as c:
    must_be_refused(PRODUCT)
end("ok", 0)
