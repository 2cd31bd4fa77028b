"""new_replicas_outvote_the_right_one.py [control]: replicas that differ become voters before they are compared.

09c368c4 refuses 30 documents with `Japan Standard Time`, and takes 30 others that are created under the same ids. The
cluster is upgraded, and the upgrade is finished. Three new nodes join, and the three old ones are drained. After a
minute every document must be as it was acknowledged. With `control` the refused documents have a zone that every build
refuses. EARLIER may name a built checkout of 09c368c4.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

from lib import PORT, PRODUCT, say
from lib.by_hand import Nodes
from lib.history import built
from lib.verdict import end, must

ZONE = "Nowhere" if "control" in sys.argv else "Japan Standard Time"
EARLIER = built()


def run(n: int, build: str) -> None:
    port, data = PORT + 3 * n, f"{c.dir}/n{n}"
    seeds = ",".join(f"127.0.0.1:{PORT + 3 * seed + 2}" for seed in range(3))
    ports = [f"--sql-port={port}", f"--http-port={port + 1}", f"--transport-port={port + 2}"]
    command = [f"{build}/bin/cutline", "node", f"--name=n{n}", f"--data={data}", *ports, f"--seeds={seeds}"]
    with open(f"{data}.log", "a") as log:
        process = subprocess.Popen(command, env=c.env, stdout=log, stderr=subprocess.STDOUT)
    c.nodes[n : n + 1] = [{"name": f"n{n}", "pid": process.pid, "http": f"127.0.0.1:{port + 1}", "data": data}]


def create(zone: str, status: int) -> None:
    source = json.dumps({"at": f"2024-01-15 10:00 {zone}"})
    reply = c.call(1, "POST", "/t/_bulk", "".join(f'{{"create":{{"_id":"{i}"}}}}\n{source}\n' for i in range(30)))[1]
    if any(item["create"]["status"] != status for item in reply["items"]):
        end(f"could not stage: not all documents with {zone} got {status}", 2)


def lost(n: int) -> int:
    replies = [c.call(n, "GET", f"/t/_doc/{i}") for i in range(30)]
    if any(status not in (200, 404) for status, _ in replies):
        end("could not stage: a GET failed", 2)
    return sum(status == 404 or not reply["_source"]["at"].endswith("UTC") for status, reply in replies)


def holders() -> list[str]:
    status, rows = c.call(3, "GET", "/_cat/shards?format=json")
    return sorted({str(row["node"]) for row in rows}) if status == 200 else []


with Nodes(range(3), heap="600m") as c:
    for n in range(3):
        run(n, EARLIER)
    c.found()
    field = {"type": "date", "format": "yyyy-MM-dd HH:mm [z][zzzz]"}
    settings = {"number_of_shards": 3, "number_of_groups": 3}
    must("create", c.call(1, "PUT", "/t", {"settings": settings, "mappings": {"properties": {"at": field}}}))
    c.green()
    create(ZONE, 400)
    create("UTC", 201)
    for n in range(3):
        c.stop(n, "TERM")
    for n in range(3):
        run(n, PRODUCT)
    c.listening(0, 1, 2)
    c.green()
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    if lost(0):
        end("could not stage: documents were lost in the upgrade", 2)
    for n in range(3, 6):
        run(n, PRODUCT)
    c.listening(3, 4, 5)
    for n in range(3):
        subprocess.run([f"{PRODUCT}/bin/cutline", "admin", "drain", f"n{n}", "--http", c.nodes[0]["http"]], check=True)
    for _ in range(240):
        if holders() == ["n3", "n4", "n5"]:
            break
        time.sleep(1)
    say("the replicas are on", holders())
    c.bulk(3, "t", [(f"later{i}", {"at": "2024-01-15 10:00 UTC"}) for i in range(30)])
    time.sleep(45)
    health, gone = c.call(3, "GET", "/_cluster/health")[1], lost(3)
    found = [n for n in range(6) if "differ from those of most" in Path(c.dir, f"n{n}.log").read_text()]
    kept = [str(path.relative_to(c.dir)) for path in Path(c.dir).glob("n*/forgotten/*")]
    say(f"health is {health['status']} with {health['problems']}; found to differ: {found}; set aside: {kept}")
    say(c.call(3, "GET", "/t/_doc/0")[1])
end(f"BUG: {gone} of 30 acknowledged documents have been replaced by refused ones" if gone else "ok", 1 if gone else 0)
