"""A group whose volume is rolled back in place turns its index red, though no cut has held the lost writes (bug 128). An only replica takes writes
through its own node, loses power, and starts on its volume as it was before them. Needs root, nftables and iproute2.

By default the index's other shard is down meanwhile, so it gets no cuts. With `late` the replica and one peer are cut off from the metadata, and that
peer is heard only after the replica has opened again. With `control` the volume stays as it is, and nothing may turn red."""

import sys
import time

from lib.promise_lab import Lab, enter, say, sh
from lib.verdict import end

enter()
late, control = "late" in sys.argv, "control" in sys.argv
lab = Lab(4 if late else 3, "500m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1")
lab.found()
lab.green()
lab.create("t", 1 if late else 2, {"k": "long"}, number_of_replicas=0)
lab.fill("t", [(i, {"k": i}) for i in range(20)])
lab.green()
(holder,) = lab.placement()["t", 0]
ids = range(20)
disk = f"{lab.mem}/disk{holder}"
if late:
    # The first three nodes vote on the metadata, and two of them must stay together.
    away = 3 if holder != 3 else 2
    lab.split([holder, away], lab.others(holder, away))
else:
    (away,) = lab.placement()["t", 1]
    if away == holder:
        end("could not stage: both shards are on one node", 2)
    lab.kill(away)
time.sleep(6)
sh(f"fsfreeze -f {disk}; cp --sparse=always {disk}.img {disk}.old; fsfreeze -u {disk}")


def is_written(i: int) -> bool:
    try:
        return bool(lab.call(holder, "PUT", f"/t/_doc/{i}", {"k": -1}, timeout=2)[0] == 200)
    except OSError:
        return False


written = next((i for i in ids if is_written(i)), None)
if written is None:
    end("could not stage: no write was acknowledged", 2)
lab.power_off(holder)
if not control:
    sh(f"umount {disk} && mv {disk}.old {disk}.img && mount -o loop {disk}.img {disk}")
other = lab.others(holder, away)[0]
if late:
    lab.heal()
    lab.split([away], lab.others(away))
else:
    lab.start(away)
lab.start(holder)
lab.listening(holder)
if late:
    say("before the witness is back:", lab.call(other, "GET", f"/t/_doc/{written}", timeout=100))
    lab.heal()
    time.sleep(10)
health = lab.call(other, "GET", "/_cluster/health?wait_for_status=green&timeout=40s", timeout=100)[1]
status, reply = lab.call(other, "GET", f"/t/_doc/{written}")
say(health["status"], health["problems"], status, reply)
if status == 200 and reply["_source"] != {"k": -1}:
    end("BUG: the index serves a document without its acknowledged update", 1)
if status != 200 and (control or "accept-data-loss t" not in str(health["problems"])):
    end("BUG: the index is closed for no reason, or health names no way on", 1)
end("ok", 0)
