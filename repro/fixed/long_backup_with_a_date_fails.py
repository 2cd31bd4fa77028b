"""A backup that takes over ten minutes fails at its end, if an index has a field of dates (O11).

An index of 30 MB is backed up over a slow link, so that the copy takes ten and a half minutes. Nothing else happens.
With `deleted` the copy is short, and the index is deleted meanwhile, as the former one is after a reload by alias.
With `control` the field is a keyword.
"""

import contextlib
import shutil
import socket
import subprocess
import sys
import time

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn
from lib.verdict import end

FOLDER = f"{SCRATCH}/backup-{PORT}"
IS_DELETED = "deleted" in sys.argv
SLOW_SECONDS = 40 if IS_DELETED else 625
BYTES_A_SECOND = 30_000


def pass_on(source: socket.socket, sink: socket.socket, slow_until: float) -> None:
    passed = 0
    with contextlib.suppress(OSError):
        while data := source.recv(8192):
            sink.sendall(data)
            passed += len(data)
            if IS_DELETED and passed - len(data) < 500_000 <= passed:
                say("delete", c.call(0, "DELETE", "/t"))
            if time.time() < slow_until:
                time.sleep(len(data) / BYTES_A_SECOND)
        sink.shutdown(socket.SHUT_WR)


def link(listener: socket.socket) -> None:
    while True:
        client, node = listener.accept()[0], c.socket(0, "sql")
        spawn(pass_on, client, node, 0)
        spawn(pass_on, node, client, time.time() + SLOW_SECONDS)


shutil.rmtree(FOLDER, ignore_errors=True)
with Cluster(1, "600m") as c:
    c.create("t", 1, {"at": "keyword" if "control" in sys.argv else "date", "note": "text"}, replicas=0)
    c.load("t", 1000 if IS_DELETED else 30_000, lambda i: {"at": "2024-01-01", "note": f"{i:010}" * 100})
    spawn(link, socket.create_server(("127.0.0.1", PORT + 9)))
    addresses = ["--http", c.nodes[0]["http"], "--sql", f"127.0.0.1:{PORT + 9}"]
    say("the backup begins")
    command = [f"{PRODUCT}/bin/cutline", "backup", FOLDER, "t", *addresses]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    said = (done.stdout + done.stderr).strip()
    say("backup exits with", done.returncode, said)
shutil.rmtree(FOLDER, ignore_errors=True)

if done.returncode:
    end(f"BUG: a backup fails after it has copied every document: {' '.join(said.split())}", 1)
end("ok", 0)
