"""Promise 9: no node exits under a flood. Each of thousands of connections stops where the node holds something for it that is charged to
nothing. The arguments choose among the shapes, each of which gets a node of its own."""
import resource, sys
from lib import *

CLIENTS = 7000
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]; resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
if most < 2 * CLIENTS + 500:
    print("could not stage: too few file descriptors"); sys.exit(2)

HEADERS = b"".join(b"x-%03d-%s: %s\r\n" % (i, b"n" * 12, b"v" * 17) for i in range(195))
def http(request):
    def begin(c):
        s = c.socket(0); s.sendall(request); return s
    return begin

def unsynced(c):
    """The rows wait for a Sync that never comes."""
    p = Pg(c, 0); p.send(b"P", b"\0SELECT repeat('x', 58000)\0\0\0"); p.send(b"B", b"\0\0" + b"\0" * 6); p.send(b"E", b"\0" * 5); return p

def greeting(c):
    s = c.socket(0, "sql"); s.settimeout(20)
    body = struct.pack("!I", 196608) + b"user\0cutline\0" + b"".join(b"_pq_.%x\0\0" % i for i in range(980)) + b"\0"
    s.sendall(struct.pack("!I", len(body) + 4) + body); s.recv(1); return s

SHAPES = {
    "head": http(b"POST /_sql?" + b"x" * 4000 + b" HTTP/1.1\r\n" + HEADERS),
    "body": http(b"POST /_sql HTTP/1.1\r\nContent-Length: 9\r\n" + HEADERS + b"\r\n{"),
    "refused": http(b"POST /_nothing/" + b"x/" * 2000 + b" HTTP/1.1\r\nContent-Length: 9\r\n" + HEADERS + b"\r\n{"),
    "gzip": http(b"POST /_sql HTTP/1.1\r\nContent-Length: 99\r\nContent-Encoding: gzip\r\n\r\n\x1f"),
    "unsynced": unsynced,
    "greeting": greeting,
}
ended = []
for shape in sys.argv[1:] or SHAPES:
    with Cluster(1, "256m", "-Dcutline.cores=2") as c:
        clients = []
        for _ in range(CLIENTS):
            try: clients.append(SHAPES[shape](c))
            except OSError:
                if not c.alive(0): break
        end = time.time() + 8
        while c.alive(0) and time.time() < end: time.sleep(.2)
        reply = c.sql(0, "SELECT 1", timeout=20)
        say(f"{shape}: {len(clients)} clients, and then", brief(reply))
        if reply[0] == 0: ended.append(shape)
        del clients
print(f"BUG: the node ended, or answered no more: {ended}" if ended else "ok"); sys.exit(bool(ended))
