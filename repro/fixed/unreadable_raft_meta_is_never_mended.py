"""An unreadable sector is damage: the replica is rebuilt from a peer (O9, O3), and the overrides keep what is sound of an only one (O24).
Here the sector is that of `raft-meta`, which Ratis reads itself. The replica counts as intact and not yet open, for ever.
By default it is an only replica, and accept-data-loss is refused. With `metadata` it is a single node's metadata, and accept-metadata-loss is refused.
With `peers` it is one replica of three, and is never rebuilt. Needs root, /dev/fuse and loop devices. With `control` the sector stays readable."""

import ctypes
import fcntl
import glob
import mmap
import sys
from typing import Any

from lib import promise_lab

promise_lab.enter()
import os  # noqa: E402
import struct  # noqa: E402
import time  # noqa: E402

import lib  # noqa: E402
from lib import PORT, SCRATCH, Cluster, brief, say  # noqa: E402

CONTROL, BLOCK, SIZE, DOCS = "control" in sys.argv, 4096, 3 << 30, 4000
sh, home = promise_lab.sh, f"{SCRATCH}/sector-{PORT}"
bad = mmap.mmap(-1, SIZE // BLOCK)  # 1 for each block that is unreadable


def serve_disk(fuse: Any, image: Any) -> None:
    """FUSE for one file, which is the image but for the bad block."""
    while True:
        request = os.read(fuse, (1 << 20) + 8192)
        _, op, unique = struct.unpack_from("IIQ", request)
        body, error, out = request[40:], 0, b""
        if op in (15, 16):
            _, at, size = struct.unpack_from("QQI", body)
        if op in (2, 36, 42):
            continue
        elif op == 26:
            out = struct.pack("IIIIHHI", 7, 22, 0, 1 << 5, 16, 12, 1 << 17)
        elif op == 3:
            out = struct.pack(
                "QII6Q10I", 3600, 0, 0, 1, SIZE, SIZE // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, BLOCK, 0
            )
        elif op == 14:
            out = struct.pack("QII", 0, 1, 0)
        elif op == 15 and any(bad[at // BLOCK : (at + size - 1) // BLOCK + 1]):
            error = 5
        elif op == 15:
            out = os.pread(image, size, at)
        elif op == 16:
            out = struct.pack("II", os.pwrite(image, body[40 : 40 + size], at), 0)
        elif op not in (18, 20, 25):
            error = 38
        os.write(fuse, struct.pack("IiQ", 16 + len(out), -error, unique) + out)


def mount_disk() -> None:
    os.makedirs(home, exist_ok=True)
    sh(
        f"ip link set lo up; mount -t tmpfs none {home}; cd {home}; mkdir disk; touch device; truncate -s {SIZE} image;"
        f"mkfs.ext4 -q -m 0 -b {BLOCK} -J size=16 -E lazy_itable_init=0 image"
    )
    fuse = os.open("/dev/fuse", os.O_RDWR)
    if ctypes.CDLL(None).mount(
        b"disk", f"{home}/device".encode(), b"fuse", 0, f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode()
    ):
        unstaged("no FUSE")
    if not os.fork():
        try:
            serve_disk(fuse, os.open(f"{home}/image", os.O_RDWR))
        finally:
            os._exit(0)
    os.close(fuse)
    sh(f"mount -o loop {home}/device {home}/disk")
    lib.SCRATCH = f"{home}/disk"


def unstaged(why: Any) -> None:
    print("could not stage it:", why)
    sys.exit(2)


def spoil_sector(path: str, number: int) -> None:
    """One block leaves the page cache, as it does once the data outgrows memory, and then cannot be read."""
    size = os.path.getsize(path)
    f = os.open(path, os.O_RDWR | os.O_DIRECT)
    os.fsync(f)
    if (number + 1) * BLOCK <= size:
        page = mmap.mmap(-1, BLOCK)
        os.preadv(f, [page], number * BLOCK)
        os.pwrite(f, page, number * BLOCK)
    else:
        os.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED)
    bad[struct.unpack("I", fcntl.ioctl(f, 1, struct.pack("I", number)))[0]] = int(not CONTROL)
    os.close(f)


def stage(c: Cluster) -> str:
    last = len(c.nodes) - 1
    c.create("orders", 1, {"n": "long"}, replicas=last)
    c.load("orders", DOCS, lambda i: {"n": i})
    c.green()
    c.stop(last, "TERM")
    log = "raft" if "metadata" in sys.argv else "log"
    (path,) = glob.glob(c.nodes[last]["data"] + f"/groups/*/{log}/*/current/raft-meta")
    spoil_sector(path, 0)
    c.start(last)
    override = "/_cluster/_accept_metadata_loss" if "metadata" in sys.argv else "/orders/_accept_data_loss"
    end = time.time() + (180 if last else 45)
    while time.time() < end:
        time.sleep(10)
        health = c.call(0, "GET", "/_cluster/health")[1]
        if health["status"] == "green":
            return "" if c.call(0, "GET", "/orders/_count")[1]["count"] == DOCS else "documents are gone"
        if not last:
            say(override, brief(c.call(0, "POST", override), 300))
    say(health["problems"], brief(c.call(0, "GET", "/orders/_count")))
    return f"health stays {health['status']}, and " + ("nothing is rebuilt" if last else "the override is refused")


mount_disk()
try:
    with Cluster(3 if "peers" in sys.argv else 1, "400m") as cluster:
        wrong = stage(cluster)
finally:
    sh(f"umount {home}/disk; umount {home}/device", False)
print(f"BUG: {wrong}" if wrong else "ok")
sys.exit(1 if wrong else 0)
