"""docs/operating/failures.md and O22: nodes that `accept-metadata-loss` gave up join the new history only if they lose nothing by it. Otherwise they
keep their files and wait for `rejoin`. A replica that may be the only copy of some writes is never deleted.

A node judges what a replica holds by its log alone, since it looks for the checkpoint in the wrong folder. A replica that was filled with
files, as by a restore or a move, has no write in its log until the next one comes, and so passes for empty. Here such a node is away while
both overrides are run. It returns with the only copy of the index, joins at once with no `rejoin`, and health is green with no document.

With the argument `control` the restored index has taken one more write, and the node waits."""

import glob
import json
import os
import shutil
import subprocess
import sys
import time

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]
ROOT = f"{SCRATCH}/snapshots-{PORT}"
shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
with Cluster(3, "400m", f"-Dcutline.snapshot_root={ROOT}") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.load("t", 1000, lambda i: {"k": i})
    must("register", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}}))
    must("snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}))
    must("delete", c.call(0, "DELETE", "/t"))
    must("restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", {}))
    must("delete the snapshot", c.call(0, "DELETE", "/_snapshot/r/s?purge"))
    if CONTROL:
        must("write", c.bulk(0, "t", [(0, {"k": 0})]))
    c.green()
    time.sleep(3)
    holder = int(c.call(0, "GET", "/_cat/shards?format=json")[1][0]["node"][1:])
    survivor, other = (holder + 1) % 3, (holder + 2) % 3
    c.stop(holder)
    c.stop(other)
    time.sleep(12)
    must("accept-metadata-loss", c.call(survivor, "POST", "/_cluster/_accept_metadata_loss", timeout=150))
    time.sleep(5)
    must("accept-data-loss", c.call(survivor, "POST", "/t/_accept_data_loss", timeout=150))
    starter = subprocess.Popen(
        [f"{PRODUCT}/bin/cutline", "cluster", "start-node", f"n{holder}", "--dir", c.dir],
        env=c.env,
        stdout=subprocess.DEVNULL,
    )
    deadline, log = time.time() + 100, ""
    while time.time() < deadline and "drops nothing" not in log and "admin rejoin" not in log:
        time.sleep(1)
        log = open(f"{c.dir}/n{holder}.log").read()
    time.sleep(10)
    starter.kill()
    starter.wait()
    c.nodes = json.load(open(f"{c.dir}/cluster.json"))["nodes"]
    health = c.call(survivor, "GET", "/_cluster/health")[1]
    say(
        "health:",
        health["status"],
        health["number_of_nodes"],
        "nodes",
        health.get("problems"),
        "| count:",
        brief(c.call(survivor, "GET", "/t/_count"), 14),
    )
    say("in forgotten/:", len(glob.glob(f"{c.nodes[holder]['data']}/forgotten/*")), "replicas")
shutil.rmtree(ROOT)
if health["number_of_nodes"] > 1:
    end("BUG: the node with the only copy of 1,000 documents has joined a history that lacks them, with no rejoin", 1)
end(*(("ok", 0) if "rejoin" in str(health) else ("could not stage: the node did not return", 2)))
