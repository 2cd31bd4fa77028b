"""salvage_without_its_notes_applies_a_refused_write.py [control]: two flaws in an only replica revive a refused write.

Version 10 of a document is acknowledged, and version 8 gets 409. The log's entry of the first is damaged, and the notes
of refusals are lost. After `accept-data-loss` the document may be gone, but must not be the refused one.
With `control` the notes are left.
"""

import shutil
import sys
import time
from pathlib import Path

from lib import Cluster, brief, say
from lib.verdict import end, must

with Cluster(1, "512m") as c:
    c.create("t", 1, {}, replicas=0)
    writes = [("first", 1, 201), ("fed", 10, 201), ("fed", 8, 409), ("last", 1, 201)]
    for key, version, status in writes:
        path = f"/t/_doc/{key}?version={version}&version_type=external"
        if c.call(0, "PUT", path, {"mark": f"{key}-{version}-"})[0] != status:
            end("could not stage: a write had another outcome", 2)
    c.stop(0)
    groups = Path(c.nodes[0]["data"], "groups")
    (log,) = [file for file in groups.glob("**/log_inprogress_*") if b"fed-10-" in file.read_bytes()]
    log.write_bytes(log.read_bytes().replace(b"fed-10-", b"FED-10-"))
    if "control" not in sys.argv:
        for notes in groups.glob("*/refusals"):
            shutil.rmtree(notes)
    c.start(0)
    for _ in range(30):
        if (accepted := c.call(0, "POST", "/t/_accept_data_loss", timeout=120))[0] == 200:
            break
        time.sleep(1)
    must("the loss", accepted)
    found = c.call(0, "GET", "/t/_doc/fed")
    say("the document:", brief(found))

if found[0] == 200 and found[1]["_version"] == 8:
    end("BUG: a write that got 409 has been applied", 1)
elif found[0] != 404:
    end("could not stage: a checkpoint had saved the document, or it cannot be read", 2)
end("ok", 0)
