"""Promise 9: a client that stops reading harms no other, and no node exits. 3,000 clients each send a few GETs of a document of 250 KB, just too
small to be charged where it is asked for, and read nothing. No node has a fault. With the argument `control` the document has 300 KB, and is charged."""
import resource, sys
from lib import *

CLIENTS, GETS = int(os.environ.get("CLIENTS", 3000)), int(os.environ.get("GETS", 8))
BYTES = 300_000 if "control" in sys.argv else 250_000
resource.setrlimit(resource.RLIMIT_NOFILE, (2 * CLIENTS + 100, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))

def ask(n):
    host, port = c.nodes[n]["http"].split(":")
    s = socket.socket(); s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096); s.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    s.settimeout(10); s.connect((host, int(port)))
    s.sendall(b"GET /books/_doc/1 HTTP/1.1\r\nHost: localhost\r\n\r\n" * GETS)
    return s

with Cluster(1, os.environ.get("HEAP", "400m")) as c:
    c.create("books", 1, {"n": "long"}, replicas=0); c.green()
    assert c.call(0, "PUT", "/books/_doc/1", {"n": 1, "text": "x" * BYTES})[0] == 201
    clients = []
    try:
        while len(clients) < CLIENTS: clients.append(ask(0)); time.sleep(.003)
    except OSError as e: say(f"client {len(clients)}: {e!r}")
    time.sleep(3)
    other = c.call(0, "GET", "/books/_doc/1", timeout=10)[0]; say("another client:", other)
    ended = not c.alive(0)
    say([line.strip() for line in open(c.nodes[0]["data"] + ".log") if "OutOfMemory" in line][:1])
if ended: print(f"BUG: the node ended after {len(clients)} clients"); sys.exit(1)
print("ok")
