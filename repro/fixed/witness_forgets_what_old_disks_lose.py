"""A loss is noticed while a witness of the write still runs (O58; bug 367). Its client wrote through a node that never stops.

    voters     two of the metadata's voters are rolled back, with only replicas. The third was down, so the index had no cuts
    sole       in a cluster of two, the only voter of the metadata is rolled back, with an only replica
    paused     an only replica is rolled back, and opens while the sender is paused
    stopped    the same, but the sender is stopped by SIGTERM and starts again

In the last two no cut holds the writes, and the metadata's leader hears of none. Needs root, nftables and iproute2."""

import sys
import time

from lib import volumes
from lib.promise_lab import Lab, enter, say
from lib.verdict import end

enter()
case = sys.argv[1]
lab = Lab({"sole": 2, "voters": 4}.get(case, 5), "500m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1")
sender = lab.count - 1
flags = {n: ["--no-data"] * (n == sender or case == "voters" and n > 2) for n in lab.nodes}
for n in lab.nodes:
    lab.flags = flags[n]
    lab.start(n)
lab.flags = []
lab.found()
shards = 3 if case == "voters" else 1
lab.create("t", shards, {"k": "long"}, number_of_replicas=0, number_of_groups=shards)
lab.green()
homes = {i: lab.placement()["t", lab.call(0, "PUT", f"/t/_doc/{i}", {"k": 0})[1]["_shard"]] for i in range(20)}
old = [0, 1] if case == "voters" else list(homes[0])
ids = [i for i, home in homes.items() if home <= set(old)]
if case == "voters":
    lab.kill(2)
    time.sleep(10)
volumes.snapshot(lab, *old)
if case in ("paused", "stopped"):
    lab.split([*old, sender], lab.others(*old, sender))
    time.sleep(4)
if any(lab.call(sender, "PUT", f"/t/_doc/{i}", {"k": 1})[0] != 200 for i in ids):
    end("could not stage: a write failed", 2)
time.sleep(2)
volumes.roll_back(lab, *old)
if case == "paused":
    lab.signal(sender, "STOP")
if case == "stopped":
    process = lab.process.pop(sender)
    process.terminate()
    process.wait()
lab.heal()
for n in lab.nodes:
    if n not in lab.process:
        lab.flags = flags[n]
        lab.start(n)
lab.listening(old[0])
if case == "paused":
    status, reply = lab.call(old[0], "GET", f"/t/_doc/{ids[0]}")
    say("while the witness is paused:", status, reply)
    if status == 200 and reply["_source"]["k"] != 1:
        end("BUG: a GET lacks an acknowledged write while its witness is silent (410)", 1)
    lab.signal(sender, "CONT")
    time.sleep(8)
for _ in range(90):
    status, health = lab.call(sender, "GET", "/_cluster/health")
    if status == 200 and (health["status"] != "red" or "lost writes" in str(health["problems"])):
        break
    time.sleep(1)
time.sleep(5)
health = lab.call(sender, "GET", "/_cluster/health")[1]
status, reply = lab.call(sender, "GET", f"/t/_doc/{ids[0]}")
say(health["status"], health["problems"], status, reply)
if status == 200 and reply["_source"]["k"] != 1:
    end(f"BUG: health is {health['status']}, and the index lacks {len(ids)} acknowledged writes", 1)
end("ok", 0)
