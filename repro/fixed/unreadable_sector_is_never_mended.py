"""One unreadable sector in one replica's segment is never noticed, fails GETs for good, and ends the node's checks of its files.

Promised (O9, O3, O4, W7; docs/operating/failures.md): a damaged file is found and its replica is rebuilt from a peer, a node whose disk fails
hands its leads on, and the cluster recovers by itself.

What happens: segments are mapped, so a read error arrives as SIGBUS, which Java turns into InternalError. That is neither an
IOException nor a RuntimeException, and nothing takes it for a fault of the disk.
- The leader keeps its lead and health stays green. Each GET that needs the sector is resent for 20 s and gets 503, though two sound
  replicas have the document.
- The scrubber meets the sector within seconds, and is never scheduled again. So a byte that flips later, in another index of that
  node, is not found either.
- With `write`: an update that needs the sector closes the replica. Each try to open it then ends its thread, a dozen times a second.
  It counts as intact and "not open yet", so it is never rebuilt, and health stays yellow, across restarts too.
- With `alone`: the same for an only replica of four shards. accept-data-loss refuses, so not even the three sound shards come back (O24).
  It advises to stop the node, and the group would then start empty.
- With `log`: the sector is in a replica's log, and its node restarts. That is a plain IOException, which is tried again for ever.

The cluster lies on an ext4 whose device is served by this script, so that reads of one block of 4 KB really fail with EIO.
Needs root, /dev/fuse and loop devices. With `control` the block stays readable.
"""

import ctypes
import fcntl
import glob
import mmap
import random
import sys
from typing import Any

from lib import promise_lab

promise_lab.enter()
import os  # noqa: E402
import struct  # noqa: E402
import subprocess  # noqa: E402
import time  # noqa: E402

import lib  # noqa: E402
from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say  # noqa: E402

CONTROL, BLOCK, SIZE, DOCS = "control" in sys.argv, 4096, 3 << 30, 4000
sh, home = promise_lab.sh, f"{SCRATCH}/sector-{PORT}"
bad = mmap.mmap(-1, 8)  # where the unreadable block is, or 0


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
        elif op == 15 and 0 < struct.unpack("Q", bad)[0] in range(at, at + size):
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


def spoil_sector(path: str, number: Any = None) -> None:
    """One block, by default the middle one, leaves the page cache, as it does once the data outgrows memory, and then cannot be read."""
    number, f, page = (
        number or os.path.getsize(path) // BLOCK // 2,
        os.open(path, os.O_RDWR | os.O_DIRECT),
        mmap.mmap(-1, BLOCK),
    )
    os.preadv(f, [page], number * BLOCK)
    os.pwrite(f, page, number * BLOCK)
    if not CONTROL:
        bad[:] = struct.pack("Q", BLOCK * struct.unpack("I", fcntl.ioctl(f, 1, struct.pack("I", number)))[0])
    os.close(f)


def segments(c: Cluster, n: Any) -> Any:
    return sorted(glob.glob(c.nodes[n]["data"] + "/groups/*/shards/shard-0/*.cfs"), key=os.path.getsize)


def leader_of(c: Cluster) -> Any:
    return next(
        int(row["node"][1:])
        for row in c.call(0, "GET", "/_cat/shards?format=json")[1]
        if row["index"] == "orders" and row["prirep"] == "p"
    )


def stage(c: Cluster) -> Any:
    draw = random.Random(1)
    docs = [{"n": i, "k": "%064x" % draw.getrandbits(256)} for i in range(DOCS)]
    for index, count in (("orders", DOCS), ("other", 100)):
        c.create(index, 1, {"n": "long", "k": "keyword"})
        c.load(index, count, docs.__getitem__)
    c.green()
    end = time.time() + 120
    while any(len(glob.glob(node["data"] + "/groups/*/shards/checkpoint")) < 2 for node in c.nodes):
        if time.time() > end:
            unstaged("no checkpoint")
        time.sleep(1)
    leader = leader_of(c)
    asked, (small, *_, large) = (leader + 1) % 3, segments(c, leader)
    spoil_sector(large)
    say(f"one sector of a segment of orders is {'sound' if CONTROL else 'unreadable'} on n{leader}, its leader")
    time.sleep(30)
    with open(small, "r+b") as f:
        f.seek(2000)
        byte = f.read(1)[0]
        f.seek(2000)
        f.write(bytes([byte ^ 1]))
    flipped, inode = time.time(), os.stat(small).st_ino
    say("a byte has flipped in a segment of the other index, on the same node")
    wrong = []
    for i in range(DOCS):
        status, reply = c.call(asked, "GET", f"/orders/_doc/{i}")
        if status == 200 and reply["_source"] != docs[i]:
            return [f"document {i} has changed"]
        if status != 200:
            say(f"GET {i}:", brief((status, reply)))
            time.sleep(30)
            status, reply = c.call(asked, "GET", f"/orders/_doc/{i}")
            health = c.call(asked, "GET", "/_cluster/health")[1]["status"]
            say(f"GET {i}:", brief((status, reply)), "| health:", health)
            if status != 200:
                wrong.append(f"a GET has failed for 70 s beside two sound replicas, and health is {health}")
            break
    for n in range(3):
        say(f"SQL on n{n}:", brief(reply := c.sql(n, "SELECT count(*), max(_source) IS NULL FROM orders")))
        wrong += [f"a query on n{n} failed"] * (reply[0] != 200)

    def is_there() -> Any:
        return os.path.exists(small) and os.stat(small).st_ino == inode

    while is_there() and time.time() < flipped + 75:
        time.sleep(1)
    return wrong + [f"the flipped byte has not been found in {time.time() - flipped:.0f} s"] * is_there()


def stage_write(c: Cluster, alone: Any) -> Any:
    draw = random.Random(1)
    docs = [{"n": i, "k": "%064x" % draw.getrandbits(256)} for i in range(DOCS)]
    c.call(
        0,
        "PUT",
        "/orders",
        {
            "settings": {"number_of_shards": 4, "number_of_groups": 1, "number_of_replicas": 0 if alone else 2},
            "mappings": {"properties": {"n": {"type": "long"}, "k": {"type": "keyword"}}},
        },
    )
    c.load("orders", DOCS, docs.__getitem__)
    c.green()
    leader = leader_of(c)
    asked, end = (leader + 1) % 3, time.time() + 120
    while not glob.glob(c.nodes[leader]["data"] + "/groups/*/shards/checkpoint"):
        if time.time() > end:
            unstaged("no checkpoint")
        time.sleep(1)
    spoil_sector(segments(c, leader)[-1])
    say(f"one sector of shard 0 is {'sound' if CONTROL else 'unreadable'} on n{leader}")
    c.call(
        asked,
        "POST",
        "/orders/_bulk",
        "".join(f'{{"update":{{"_id":"{i}"}}}}\n{{"doc":{{"n":-1}}}}\n' for i in range(DOCS)),
    )
    time.sleep(10)
    if alone:
        done = subprocess.run(
            [f"{PRODUCT}/bin/cutline", "admin", "accept-data-loss", "orders", "--http", c.nodes[asked]["http"]],
            capture_output=True,
            text=True,
        )
        say("accept-data-loss:", done.returncode, (done.stdout + done.stderr).strip())
    health = c.call(asked, "GET", "/_cluster/health?wait_for_status=green&timeout=30s")[1]
    end = time.time() + (0 if alone else 150)
    while health["status"] != "green" and time.time() < end:
        time.sleep(2)
        health = c.call(asked, "GET", "/_cluster/health")[1]
    status, reply = c.call(asked, "GET", "/orders/_count")
    say(health["status"], health["problems"], brief((status, reply)))
    if status != 200 or reply["count"] < (DOCS * 2 // 3 if alone else DOCS):
        return ["the documents of the sound shards cannot be read"]
    return [f"health is still {health['status']} after 3 minutes"] * (health["status"] != "green")


def stage_log(c: Cluster) -> Any:
    c.create("orders", 1, {"n": "long"})
    c.load("orders", DOCS, lambda i: {"n": i})
    c.green()
    c.stop(2, "TERM")
    spoil_sector(max(glob.glob(c.nodes[2]["data"] + "/groups/*/log/*/current/log_*"), key=os.path.getsize), 10)
    c.start(2)
    end = time.time() + 180
    time.sleep(5)
    health = c.call(0, "GET", "/_cluster/health")[1]
    while health["status"] != "green" and time.time() < end:
        time.sleep(2)
        health = c.call(0, "GET", "/_cluster/health")[1]
    say(health["status"], health["problems"])
    return [f"health is still {health['status']} after 3 minutes"] * (health["status"] != "green")


mount_disk()
try:
    with Cluster(3, "512m") as c:
        wrong = (
            stage_write(c, "alone" in sys.argv)
            if {"write", "alone"} & set(sys.argv)
            else stage_log(c)
            if "log" in sys.argv
            else stage(c)
        )
finally:
    sh(f"cp {home}/disk/*/n*.log {SCRATCH}; umount {home}/disk; umount {home}/device", False)
print("BUG: " + "; ".join(wrong) if wrong else "ok")
sys.exit(1 if wrong else 0)
