"""Clients whose small bulks take a while to arrive are refused as if they were a flood.

Promised (promise 9): only what is beyond capacity is refused. Here 800 clients begin within 2 s. Each sends the head and ten bytes
of a bulk of one document, and the rest 2 s later. Four busy loops share the cores.
"""

import socket
import subprocess
import time

from lib import Cluster, say, spawn
from lib.verdict import end

CLIENTS, SECONDS = 800, 2


def send_slowly(cluster: Cluster, number: int, statuses: list[bytes]) -> None:
    body = b'{"index":{"_id":"%d"}}\n{"n":1}\n' % number
    head = b"POST /t/_bulk HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-ndjson\r\n"
    with cluster.socket(0) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(60)
        connection.sendall(head + b"Content-Length: %d\r\n\r\n" % len(body) + body[:10])
        time.sleep(SECONDS)
        connection.sendall(body[10:])
        statuses.append(connection.recv(4096)[9:12])


def refused_of_a_round(cluster: Cluster) -> int:
    statuses: list[bytes] = []
    began, clients = time.time(), []
    for number in range(CLIENTS):
        time.sleep(max(0, began + number / CLIENTS * SECONDS - time.time()))
        clients.append(spawn(send_slowly, cluster, number, statuses))
    for client in clients:
        client.join()
    say(f"{statuses.count(b'200')} of {CLIENTS} bulks were taken")
    return CLIENTS - statuses.count(b"200")


with Cluster(1, "1g") as c:
    c.create("t", 1, {"n": "long"}, replicas=0)
    for i in range(1000):
        c.bulk(0, "t", [(i, {"n": 1})])
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(4)]
    try:
        refused = sum(refused_of_a_round(c) for _ in range(3))
    finally:
        for loop in loops:
            loop.kill()
end(f"BUG: {refused} slowly sent bulks were refused" if refused else "ok", int(refused > 0))
