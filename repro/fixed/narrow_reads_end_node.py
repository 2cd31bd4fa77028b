"""Promise 9: no flood ends a node. 3,000 clients GET one document of 250 KB, just too small to be charged, while its leader is paused for a
few seconds. Another node dies just before it wakes. Each client may be answered or refused.
With the argument `control` the document has 300 KB, and is charged."""
import collections, resource, sys
from lib import *

CLIENTS, BYTES = 3000, 300_000 if "control" in sys.argv else 250_000
resource.setrlimit(resource.RLIMIT_NOFILE, (2 * CLIENTS, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))

def ask(n):
    s = c.socket(n); s.settimeout(40)
    s.sendall(b"GET /books/_doc/1 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
    return s

def status(s):
    try:
        with s, s.makefile("rb") as reply: return reply.read()[9:12].decode()
    except OSError: return "none"

with Cluster(4, os.environ.get("HEAP", "400m")) as c:
    c.create("books", 1, {"n": "long"}, replicas=0); c.green()
    assert c.call(0, "PUT", "/books/_doc/1", {"n": 1, "text": "x" * BYTES})[0] == 201
    leader = int(c.call(0, "GET", "/_cat/shards?format=json")[1][0]["node"][1:])
    *asked, dead = [n for n in range(4) if n != leader]
    for n in asked * 100: c.call(n, "GET", "/books/_doc/1")
    c.signal(leader, "STOP")
    clients = [ask(asked[k % 2]) for k in range(CLIENTS)]
    time.sleep(2.2)
    c.signal(dead, "KILL"); c.signal(leader, "CONT")
    say("answers:", dict(collections.Counter(map(status, clients))))
    time.sleep(2)
    ended = [n for n in (leader, *asked) if not c.alive(n)]
    for n in ended: say(f"n{n}:", [line.strip() for line in open(c.nodes[n]["data"] + ".log") if "OutOfMemory" in line][:1])
if ended:
    print(f"BUG: nodes {ended} ended, where n{leader} led"); sys.exit(1)
print("ok")
