"""A 2xx write is never lost, an only replica does not open on a copy of its disk, and a node that was replaced exits when it wakes (W1, O23, O36). n3 advertises
a host name, holds a shard without replicas, and hangs. The name is pointed at a new machine, which starts n3 on a copy of the disk, and serves at once.
Then the old process wakes. The metadata cannot tell the two apart, so it renews the leases of both, and the old one never exits: long after its first
lease would have lapsed it still acknowledges writes that the cluster does not have. With `control` the old process is killed, and not paused."""

import shutil
import sys
import time
from pathlib import Path

from lib import PORT, SCRATCH, say
from lib.by_hand import Nodes
from lib.verdict import end

hosts = Path(SCRATCH, f"hosts-{PORT}")


def launch_n3(folder: str, address: str) -> None:
    hosts.write_text(f"127.0.0.1 localhost\n{address} n3.test\n")
    old = c.nodes[3:]
    c.launch("n3", folder, slot=3, flags=(f"--bind={address}", "--advertise=n3.test"))
    c.nodes[3]["http"] = f"{address}:{PORT + 10}"
    c.nodes += old


with Nodes(seeds=(0, 1, 2)) as c:
    c.env["CUTLINE_JAVA_OPTS"] = f"-Djdk.net.hosts.file={hosts} -Dsun.net.inetaddr.ttl=1 " + c.env.get(
        "CUTLINE_JAVA_OPTS", ""
    )
    hosts.write_text("127.0.0.1 localhost\n")
    for n in range(3):
        c.launch(f"n{n}")
    launch_n3("n3", "127.0.0.2")
    c.found()
    c.create("t", 4, {"k": "long"}, replicas=0)
    c.green()
    shards = [int(row["shard"]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1] if row["node"] == "n3"]
    ids = [i for i in range(100) if c.call(3, "PUT", f"/t/_doc/{i}", {"k": 0})[1].get("_shard") in shards][:10]
    if not ids:
        end("could not stage: n3 holds no document", 2)
    c.signal(3, "KILL" if "control" in sys.argv else "STOP")
    time.sleep(8)
    shutil.copytree(c.nodes[3]["data"], f"{c.dir}/copy")
    launch_n3("copy", "127.0.0.3")
    OLD = 4
    c.listening(3)
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=40s")[1]
    say("with the replacement, health is", health["status"])
    if "accept-data-loss" in str(health["problems"]):
        c.call(0, "POST", "/t/_accept_data_loss", timeout=120)
    c.green()
    if "control" not in sys.argv:
        c.signal(OLD, "CONT")
    woke, saved = time.time(), {}
    for i in ids:
        if c.call(3 if "control" in sys.argv else OLD, "PUT", f"/t/_doc/{i}", {"k": 1}, timeout=8)[0] == 200:
            saved[i] = round(time.time() - woke)
        time.sleep(9 if c.alive(OLD) else 0)
    say(
        "acknowledged, by the second:",
        saved,
        "The old process runs:",
        c.alive(OLD),
        "Health:",
        c.call(0, "GET", "/_cluster/health")[1]["status"],
    )
    if c.alive(OLD):
        c.stop(OLD)
    found = {i: c.call(0, "GET", f"/t/_doc/{i}", timeout=25) for i in saved}
    lost = [i for i, (status, reply) in found.items() if status != 200 or reply["_source"]["k"] != 1]
end(
    *(
        (
            f"BUG: {len(lost)} of {len(saved)} acknowledged writes are gone, the last from {saved[lost[-1]]} s after the old process woke",
            1,
        )
        if lost
        else ("ok", 0)
    )
)
