"""Clients that ask for a page of `_tombstones` and stop reading end a node: the page is kept for each, and is not charged to the pool.

They come one after another, so the cores are not short. In the control each reads its page."""

import socket
import sys
import time

from lib import Cluster, say
from lib.verdict import end, must

CLIENTS = 700
REQUEST = b"GET /t/_tombstones/0?from_seq_no=0 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"

with Cluster(1, "512m", "-Dcutline.cores=2 -XX:ActiveProcessorCount=2") as c:
    c.create("t", 1, {"v": "long"}, replicas=0)
    must("gc_deletes", c.call(0, "PUT", "/t/_settings", {"gc_deletes": "1d"}))
    ids = [f"https://example.org/{i}/".ljust(500, "x") for i in range(2500)]
    must("deletes", c.call(0, "POST", "/t/_bulk", "".join(f'{{"delete":{{"_id":"{i}"}}}}\n' for i in ids)))
    host, port = c.nodes[0]["http"].split(":")
    clients: list[socket.socket] = []
    try:
        while len(clients) < CLIENTS:
            client = socket.socket()
            # As on an ordinary network. Loopback's huge segments would let the kernel take the whole page.
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            client.settimeout(90)
            client.connect((host, int(port)))
            client.sendall(REQUEST)
            if not client.recv(12):
                break
            while "control" in sys.argv and client.recv(1 << 20):
                pass
            clients.append(client)
    except OSError as error:
        say(repr(error))
    time.sleep(3)
    status = c.call(0, "PUT", "/t/_doc/1", {"v": 1}, timeout=30)[0]
    say(len(clients), "clients were answered. A write then got", status)
    alive = c.alive(0)
if not alive or status != 201:
    end(f"BUG: after {len(clients)} unread pages the node has {'stalled' if alive else 'ended'}", 1)
end("ok", 0)
