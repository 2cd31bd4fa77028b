"""An only replica does not open on a copy of its disk that lacks writes (W1, O23; the rest of bug 128). A node's whole volume is cloned, so every inode is the
same. The node is cut off, acknowledges writes and dies, and starts on the clone at the same address. With `in-place` the volume itself is rolled back, which
is outside the fault model: a node that reaches nobody has no witness. With `control` it starts on the original. Needs root, nftables and iproute2."""

import sys

from lib.promise_lab import Lab, enter, say, sh
from lib.verdict import end

enter()
lab = Lab(3, "500m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1")
lab.found()
lab.create("t", 1, {"k": "long"}, number_of_replicas=0)
lab.fill("t", [(0, {"k": 0})])
lab.green()
(holder,) = lab.placement()["t", 0]
other = lab.others(holder)[0]
disk = f"{lab.mem}/disk{holder}"
lab.split([holder], lab.others(holder))
sh(f"fsfreeze -f {disk}; cp --sparse=always {disk}.img {disk}.clone; fsfreeze -u {disk}")
if any(lab.call(holder, "PUT", f"/t/_doc/{i}", {"k": i})[0] != 201 for i in range(1, 8)):
    end("could not stage: a write failed", 2)
lab.power_off(holder)
if "in-place" in sys.argv:
    sh(f"umount {disk} && mv {disk}.clone {disk}.img && mount -o loop {disk}.img {disk}")
elif "control" not in sys.argv:
    sh(f"umount {disk} && mount -o loop {disk}.clone {disk}")
lab.heal()
lab.start(holder)
lab.listening(holder)
health = lab.call(other, "GET", "/_cluster/health?wait_for_status=green&timeout=80s", timeout=100)[1]
status, reply = lab.call(other, "GET", "/t/_count")
say(health["status"], health["problems"], status, reply)
if status == 200 and reply["count"] != 8:
    end(f"BUG: the index serves {reply['count']} of 8 acknowledged documents", 1)
if status != 200 and ("control" in sys.argv or "accept-data-loss t" not in str(health["problems"])):
    end("BUG: the index is closed for no reason, or health names no way on", 1)
end("ok", 0)
