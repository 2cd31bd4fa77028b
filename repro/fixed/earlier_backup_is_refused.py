"""This build restores the earlier one's backups (U4), and a backup keeps mappings (O11, O51). fd08bf64 takes `split_queries_on_whitespace` in a dynamic template, and
keeps that template's text in the mapping. This build refuses the option. So it restores neither the earlier build's backup of that index, nor its own from after
the upgrade. With `control` the option is false."""

import subprocess
import sys

import lib
from lib import PRODUCT, Cluster, say
from lib.history import built
from lib.verdict import end, must

EARLIER = built("fd08bf64")
KEYWORD = {"type": "keyword", "split_queries_on_whitespace": "control" not in sys.argv}
MAPPING = {"dynamic": True, "dynamic_templates": [{"strings": {"match_mapping_type": "string", "mapping": KEYWORD}}]}


def succeeds(verb: str, folder: str) -> bool:
    command = [f"{lib.PRODUCT}/bin/cutline", verb, f"{c.dir}/{folder}", "t", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True)
    say(verb, folder, done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode == 0


lib.PRODUCT = EARLIER
refused = []
with Cluster(1, "400m") as c:
    must("the index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": MAPPING}))
    c.load("t", 100, lambda i: {"name": f"n{i}"})
    backed_up = succeeds("backup", "before")
    c.stop(0, "TERM")
    lib.PRODUCT = PRODUCT
    c.start(0)
    c.green()
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    if not (backed_up and succeeds("backup", "after")):
        end("could not stage: a backup", 2)
    for folder in "before", "after":
        c.call(0, "DELETE", "/t")
        if not succeeds("restore", folder):
            refused.append(folder)
        say(c.call(0, "GET", "/t/_count")[1])
end(*((f"BUG: the backup from {' and '.join(refused)} the upgrade cannot be restored", 1) if refused else ("ok", 0)))
