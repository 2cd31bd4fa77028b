"""docs/operating/security.md: once a change to a user is acknowledged it holds, and a connection whose user is deleted or has a new password keeps no
rights. But an HTTP request is judged only when its headers come, and its body may trickle for as long as the client likes. So a revoked
login can still set the password, make a new admin or delete an index, and an old SQL connection still sees the user's queries."""
import base64, ssl, sys
from lib import *

keys, ADMIN = f"{SCRATCH}/keys-{PORT}", ("admin", "first password")
shutil.rmtree(keys, ignore_errors=True)
os.environ.update(CUTLINE_PASSWORD=ADMIN[1], CUTLINE_SECURITY=f"{keys}/localhost")
subprocess.run([f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost"], check=True, stdout=subprocess.DEVNULL)
tls = ssl.create_default_context(cafile=f"{keys}/ca.pem")

def begin(login, method, path):
    """Sends the headers, and a blank as the start of the body."""
    h = http.client.HTTPSConnection(c.nodes[0]["http"], context=tls, timeout=60)
    h.putrequest(method, path); h.putheader("Transfer-Encoding", "chunked")
    h.putheader("Authorization", "Basic " + base64.b64encode(":".join(login).encode()).decode())
    h.endheaders(); h.send(b"1\r\n \r\n"); return h

def finish(h, body=None):
    text = json.dumps(body or {}).encode()
    try:
        h.send(b"%x\r\n%s\r\n0\r\n\r\n" % (len(text), text)); r = h.getresponse(); return r.status, r.read().decode()
    except (OSError, http.client.HTTPException) as e: return 0, repr(e)

def call(login, method, path, body=None): return finish(begin(login, method, path), body)
def must(reply, status=200):
    if reply[0] != status: print("could not stage:", reply); sys.exit(2)

class Login(Pg):
    def __init__(self, user, password):
        import hashlib, hmac
        s = c.socket(0, "sql"); s.sendall(struct.pack("!II", 8, 80877103)); s.recv(1)
        self.s = tls.wrap_socket(s, server_hostname="localhost"); self.f = self.s.makefile("rb")
        body = struct.pack("!I", 196608) + f"user\0{user}\0\0".encode(); self.s.sendall(struct.pack("!I", len(body) + 4) + body)
        step = lambda: self.f.read(struct.unpack("!I", self.f.read(5)[1:])[0] - 4)[4:].decode()
        step(); first = "n=,r=abcdefgh"; self.send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first.encode())
        challenge = step(); f = dict(p.split("=", 1) for p in challenge.split(",")); last = "c=biws,r=" + f["r"]
        key = hmac.digest(hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(f["s"]), int(f["i"])), b"Client Key", "sha256")
        sign = hmac.digest(hashlib.sha256(key).digest(), f"{first},{challenge},{last}".encode(), "sha256")
        self.send(b"p", f"{last},p=".encode() + base64.b64encode(bytes(a ^ b for a, b in zip(key, sign)))); self.read()

bugs = []
def case(name, broken, seen):
    say("BAD " if broken else "fine", name, "|", seen)
    if broken: bugs.append(name)

with Cluster(1, "512m") as c:
    must(call(ADMIN, "PUT", "/orders", {"mappings": {"properties": {"k": {"type": "keyword"}}}}))
    ana, bob = ("ana", "leaked password"), ("bob", "bob's password")
    must(call(ADMIN, "PUT", "/_security/user/ana", {"password": ana[1], "rights": {"orders": "read"}}))
    must(call(ADMIN, "PUT", "/_security/user/bob", {"password": bob[1], "rights": {"*": "admin"}}))
    old_sql = Login(*ana)
    password, user = begin(ana, "PUT", "/_security/_password"), begin(bob, "PUT", "/_security/user/eve")
    write, delete = begin(bob, "PUT", "/orders/_doc/1"), begin(bob, "DELETE", "/orders")
    time.sleep(2)
    must(call(ADMIN, "PUT", "/_security/user/ana", {"password": "a fresh password"}))
    must(call(ADMIN, "DELETE", "/_security/user/bob"))
    must(call(ana, "GET", "/"), 401); must(call(bob, "GET", "/"), 401)
    say("ana has a new password and bob is deleted; both old logins get 401")
    time.sleep(3)

    fresh = Login("ana", "a fresh password"); fresh.first_page("SELECT 'a private constant' FROM (VALUES (1), (2)) v", 1)
    seen = old_sql.query("SELECT query FROM pg_stat_activity")
    case("a connection with the old password reads the user's new queries", "private constant" in str(seen), seen)
    r = finish(password, {"password": "taken over again"})
    after = call(("ana", "taken over again"), "GET", "/orders/_count")
    case("the old password sets a new one", after[0] == 200, f"{r[0]}, and then _count with it {after[0]}")
    r = finish(user, {"password": "eve's password", "rights": {"*": "admin"}})
    after = call(("eve", "eve's password"), "GET", "/_security/user")
    case("a deleted admin makes a new admin", after[0] == 200, f"{r[0]}, and then the list of users as eve {after[0]}")
    r = finish(write, {"k": "x"})
    case("a deleted user writes", call(ADMIN, "GET", "/orders/_doc/1")[0] == 200, r[0])
    r = finish(delete)
    case("a deleted user deletes an index", call(ADMIN, "GET", "/orders")[0] == 404, r[0])
shutil.rmtree(keys, ignore_errors=True)
print("BUG: " + "; ".join(bugs) if bugs else "ok"); sys.exit(1 if bugs else 0)
